# Running the tests without false failures

## Problem

Some tests failed now and then. All ran beside 23 other clusters, under real timeouts for starvation and failover. The tests of a module
share a testbed, so a fault or a crash of one could also fail the next. The suite took 693 s on 32 cores for 8,332 s of tests,
because its longest module (480 s) started last, and 254 seeds of the simulator (402 s) ran in one process.

## Decision

- Thirteen modules assert an upper limit of real time, or need a worker to hold its rate. They run last, with four cores each.
  One process for all of them would add about ten minutes. Longer limits would weaken the checks, so none changed.
- Before each test, a shared testbed's stopped processes are started and its partitions end. A service that exits by itself fails the test in which it did.
  No test turned out to depend on its predecessor's faults. Slow disks and degraded links are not reset.
- Modules with a testbed start first, the largest file first. Simulations go to any process, and fill the end. A table of
  measured durations would order better, and would go stale.

The browser test of the status page once timed out while it waited for a running job's chart. I infer that its paced reader was
revoked on the loaded machine; that was not reproduced. It is among the thirteen.

## Not done

Most of the 88 sleeps pace a reader, set the length of a fault, or wait to show that something does not happen. I replaced none.
About eight stand for a condition, in `test_attempts`, `test_compute_backends`, `test_old_disks`, `test_restore`, `test_read_availability` and `test_late_requests`.

## Two intermittent failures afterwards were the product's

`test_tasks_continue_while_their_outputs_wait_to_be_saved` timed out once in two runs. A worker reported its task's exit, and then waited
because five of its saves were pending. The agent took it for free and gave it the last task, which no withdrawal could reach while the other worker
was idle. A worker now waits before it reports the exit. A new test forces that state, and failed before. That one of the five saves was
an earlier task's, whose reply waited for the paused servers, is inferred.

The second was in `test_slurm_events`. `Popen.kill` can set `returncode`, which ended the Slurm backend's loop before `communicate` had returned the command's output.
