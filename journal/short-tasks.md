# What limits very short tasks

**Problem.** `control.saves tasks` ran 27 to 38 tasks a second, whether it had 16 or 48 workers, and the broker's time for a task stayed near 6 ms against a target of 1.5.
[Earlier entries](inline-commits.md) blamed the cores or called the cause unknown. No service used more than a third of a core.

**Cause.** The local backend runs all of a job's workers under one supervisor, with a thread for each worker and each save. A sample of all threads, idle ones included, showed two thirds of the
workers waiting for the lock of their token files, and most of the others for the lock of the logs. Both locks covered system calls, and each call waits for the GIL again.

| 32 workers, 2,000 tasks, one run each on ten cores of an overloaded machine | Tasks a second | Broker, ms a task |
| --- | --- | --- |
| One lock for all tokens, and one for all logs | 14.7 | 6.6 |
| A lock for each worker's token and each log | 24.8 | 5.5 |

The load differed between the runs, so only the change of the profile is certain: the two locks no longer appear in it.

**What stands in the way.** A task with three outputs makes about 400 system calls in the supervisor, 290 of them `stat`, mostly to resolve links in its outputs' paths. They contend for
one GIL. The threads now queue for the restore of the working directory, whose lock exists for that reason. Several supervisors for a wide local job would remove the limit, and were not built: with a batch
system each worker has its own already, and the [width runs](full-size-runs.md) saved 110 tasks a second through one agent. At this low rate few tasks share a commit, so the broker's figure is mostly the cost of a commit.
