# Running the tests without false failures

## Problem

Some tests failed now and then. All ran beside 23 other clusters, under real timeouts for starvation and failover. The tests of a module
share a testbed, so a fault or a crash of one could also fail the next. The suite took 693 s on 32 cores for 8,332 s of tests,
because its longest module (480 s) started last, and 254 seeds of the simulator (402 s) ran in one process.

## Decision

- The modules in `TIMING_MODULES`, and two single tests, assert an upper limit of real time, or need a worker to hold its rate. They run last, with four cores each.
  One process for all of them would add about ten minutes. Longer limits would weaken the checks, so none changed.
- Before each test, a shared testbed's stopped processes are started and its partitions end. A service that exits by itself fails the test in which it did.
  No test turned out to depend on its predecessor's faults. Slow disks and degraded links are not reset.
- The longest modules start first, then the others with a testbed, the largest file first. Simulations go to any process, and fill the end.
  By file size alone, a replay of measured durations on 24 processes took 444 s (a real run: 452 s), and with that list 381 s.
  **The one real run with the list showed no gain**: 475 s, and 198 s for the timing phase (before: 188 s). The replay ignores that tests slow each other down,
  and that xdist gives a second module at once to a process whose first has fewer than three tests.
- `.ci/check-install` runs one check for every 16 cores. All five at once would need about 45 GB of disk. It then took about 3 minutes instead of 6,
  with a shorter demo (34 s instead of 43 s), and `.ci/run` took 14 min 41 s instead of 16 min 40 s.

The browser test of the status page once timed out while it waited for a running job's chart. I infer that its paced reader was
revoked on the loaded machine; that was not reproduced. It is among those modules.

## Sleeps

Most pace a reader, set the length of a fault, or wait to show that something does not happen. Those in `test_compute_backends` and `test_old_disks`
stood for a condition, and now wait for it. Three remain that give a request or a reader a head start, in `test_late_requests`, `test_read_availability`
and `test_python_client`: a delay there weakens the test for that run, but cannot fail it. `write_release_data.py` waits 1 s for an earlier release's last piece.

## Two intermittent failures afterwards were the product's

`test_tasks_continue_while_their_outputs_wait_to_be_saved` timed out once in two runs. A worker reported its task's exit, and then waited
because five of its saves were pending. The agent took it for free and gave it the last task, which no withdrawal could reach while the other worker
was idle. A worker now waits before it reports the exit. A new test forces that state, and failed before. That one of the five saves was
an earlier task's, whose reply waited for the paused servers, is inferred.

The second was in `test_slurm_events`. `Popen.kill` can set `returncode`, which ended the Slurm backend's loop before `communicate` had returned the command's output.

## Five that were the tests'

These ran beside benchmarks, at a load average of 120 to 210.

| Test | Cause | Change |
| --- | --- | --- |
| `test_save_leaves_a_slow_link` | A save has two ways off a slow link. Its replica moves (4 to 10 s), or, while the third site's disk counts as slow, that site forwards the connection (9.3 s). The test expected the first. | It cuts the forwarder's path. Beside a recovering disk the replica then moved after 10 to 13 s, in four of four runs. The first repair, a wait for a healthy cluster, left the race open and is removed. |
| `test_outputs_in_a_new_layout_come_back_…` | The previous test's recovery asked for a salvage, so it never ended. I infer that a repair had copied an output under a generation that the archive lacked. | It has its own testbed. The request is needless then, but safe: that copy may be the last one. |
| `test_replaced_open_output_is_repaired_…` | Not reproduced in 12 runs with three testbeds on two shared cores. With four, four of eight runs failed or timed out: no etcd member answered for two minutes. In the two runs that were traced, the pieces were rebuilt within 30 s regardless. The wait that failed was the one for their deletion. | None. The guess that agents drop a lease when they catch up with an empty state was wrong. |
| `test_deployment` | Not reproduced. `admin status` fails while no agent listens, and two runs whose process ids were equal modulo 256 shared their addresses. | It waits for the agents, and prints the log of one that has exited. Its addresses use the whole id. |
| The demo | With three demos on eight busy cores, the third job was submitted late, was admitted at once, and waited for its slots in that state. The demo required the state `queued`. | That wait counts too. |
