# Handing out tasks

How a job's tasks reach its workers. [attempts-and-tasks.md](attempts-and-tasks.md) covers how their outputs count once.
[pilots.md](pilots.md) has since replaced the claims and the Slurm job for each worker.

## Decisions

- **The broker's `TaskGrant` is cumulative and separate from the `JobPlan`.** A change of the plan makes clients
  locate their files again, and a grant changes whenever more input is ready.
- **Supervisors claim a task by creating a file with `O_EXCL`.** The alternative was a request from the agent for each
  task. A claim needs no message between two tasks, and survives a restart of the agent.
- **The local backend runs one supervisor for a job, and Slurm one job for each worker.**
- **Lost tasks requeue the job (`tasks_lost`).** Only unfinished tasks run again, and the job's attempt is the only
  number that a publication must match.
- **A worker starts its next task while outputs are being saved**, with at most four saves pending.
- **Workers that overwrite each other's files** in a shared working directory are detected with inotify.

## Measurements

`python -m benchmarks.tasks` on an idle machine with 8 cores, a round trip of 4 ms and files of 1 kB; three runs each.

| Files | Workers | Tasks | Job duration (s) |
| --- | --- | --- | --- |
| 300 | 1 | one share | 4.8, 4.9, 5.1 |
| 3,000 | 1 | one share | 41.4, 35.5, 39.5 |
| 1,000 | 4 | four shares | 7.3, 8.9, 8.3 |
| 1,000 | 4 | `--files-per-task 1` | 18.5, 17.9, 16.4 |

The previous release was reported to take 2.8 s and 147 s for the first two rows. That was another setup, so only the
growth is comparable. The last row was measured on a later commit than the others.

## What went wrong

- The benchmark first submitted from the testbed's directory (50 MB in 1,000 files). Each task copies its submit
  directory, so three runs of 1,000 tasks did not finish in 150 s. That cost remains for short tasks.
- The benchmark then reported 0.0 s. The broker took a local backend's report for a batch system's start, and reset
  `started_at`. `tests/unit/scheduler/test_job_progress.py` covers this.
