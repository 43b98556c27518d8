# Measuring a worker's waiting

## Problem

Each process had its own meter, which saw only reads of located files (A25 to A27). `tests/cluster/test_waiting.py` on
8d81a88 gave no notice in 25 s for a loop of `costage cat` on servers at 10%, a paused mount, a paused supervisor, a listing
without agents, a wait outside the dataset, or random reads 30 ms away. A refused open left the job `completed` (A17).

## Options

Only the first was built. The others were rejected by argument.

| Option | Assessment |
| --- | --- |
| **Counters in `/dev/shm`, added up by the supervisor** | Needs no network, so it works at a cut-off site. A wait costs 4.5 µs and a byte count 1.4 µs (`timeit`, best of 5, on a busy machine). The imports add 12 ms to each command. |
| Counters in the job directory | It may be on NFS or full, where a store can block or raise SIGBUS. |
| Each process reports to the agent | Fails when agents are paused, which is one of the faults to report. |
| The supervisor reports by RPC, not in a file | A partition between a compute node and its agent would look like a silent supervisor. |

Under `reserve()` there is no supervisor. The meter's history is therefore in the counter file, and a process continues the
first file that no live process has locked.

## Decisions

- Waiting is counted whole, by cause, and the largest cause selects the notice. Subtracting round trips, as before, turned 96% of
  waiting into 11% and stated a rate that nobody got (A26).
- A wait outside the dataset is a warning. A revocation would end every job that opens one cold calibration file. Lookups of
  outputs count the same, or a save during an etcd outage would revoke its job.
- A stalled mount makes all of its running workers count as waiting, also one that only computes. Requests wait in the kernel, and
  no unprivileged interface reliably says whose they are.
- The first window starts at the first read, not at the open: 5 s of set-up followed by greedy reads at 95% of the rate met the
  definition of starvation.
- Processes share which agents were mute. Otherwise each short process would wait 2 s for the same agent, which now counts.
- Locations fetched ahead have their own cache, with two batches a worker (C10). 20 workers need 5,120 entries, and shared 4,096.
  They now read 15,000 files of 100 kB in 31 to 32 s on a busy machine, limited by the one mount process.

## Wrong guesses

- The first test slowed the servers to 2%. One `cat` then lasted a whole window, and the old meter caught it.
- With only the client library's waits counted, those 20 workers got 2.4 of 50 MB/s and no notice. Adding the time in the mount's
  handlers changed nothing: a saturated mount's requests seem to wait for the GIL before their handlers. Each request is now also charged
  the recent wake-up delay of the counter thread. On 8,000 files that gave a notice with the true rate, but only after 21 s, and it
  stated 51% of waiting for workers that do little else.

## A mount that is short of CPU time

A mount that ran for 2 ms in every 100 gave no notice in 25 s. Its wake-up delay was a mean, charged to every request, while one request
in each period took the whole pause.

| Option | Assessment |
| --- | --- |
| Probe requests from outside | Also a mean. |
| Charge the run-queue delay of the mount's threads | It counts read-ahead's delays, for which no worker waits. |
| **Sample the callers' `wchan`, 40 times a second** | It observes the wait itself. The same test gets its notice after the first window. |

The mount publishes which threads read from it last, and which are inside a handler, where it does the counting. Only workers below
90% of their rate are sampled. The wake-up delay is deleted.

## The rules at commit 6b7a550a

guarantees.md gives the conditions. They are measured in three steps:

| Where | What it does |
| --- | --- |
| Each process, the mount included | Counts each worker's bytes, and its seconds of waiting by cause, in a file under `/dev/shm`. |
| The job's supervisor on that machine | Adds up each worker's counters four times a second, and issues the notices. Waits of concurrent processes overlap as independent events do. For a mounted worker below 90% of its rate, it samples in `/proc` how long requests wait outside the mount's handlers. While a mount's heartbeat is late, its running workers count as waiting. |
| The site's agent | Gets the supervisor's notices at once, and each worker's bytes, waits, CPU time and peak memory each second. |

A window may start between two samples, so each check counts the bytes of 0.25 s less, and the waits of 0.25 s more, than a window. The first
window may start up to 0.75 s early. A worker just within a threshold can therefore get a notice too.

A process without a supervisor, or in a container with a private `/dev/shm`, checks its own counters. The notice follows
the cause that took the most time:

| Cause | Time that counts | Notice |
| --- | --- | --- |
| Round trips | Of a request that read-ahead did not make, the plan's round trip and 15 ms; 100 ms more if the request is too small to reach the reserved rate. The first 0.5 s of a lookup. The mount's own work on a request, and its wait for CPU time. | `rate_reduced` |
| No reservation | Reads of files outside the dataset, and lookups of outputs outside the worker's share. | `warning`, repeated at doubling intervals |
| Block servers, agents or the mount | All other waiting. | `task_revoked` or `revoked`; `rate_reduced` for a smaller shortfall |
