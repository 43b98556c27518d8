# User commands on large inputs

`python -m benchmarks.features` reproduced D5 and D6, and found two more slow cases and a bug: after `retry --exclude`, `logs`
failed for the task that had lost its files. "Before" is one run at e26ba96, and "after" two at fdcb8a2, on one 8-core machine.
They were not alternated, and that machine's speed varied by a factor of two.

| Case | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 400 tasks, a submit directory of 1,000 files | A copy and a removal for each task | Compare each file's inode and times, and restore only what changed | 181 s | 22 to 35 s; 15 s with ten files |
| `wait --label`, 5,000 ended jobs | One request a job | Use the listing's final states | 179 s | 0.3 to 0.6 s |
| `PROPFIND`, 1 M files | One element tree | Stream formatted pages | 100 s, 2.6 GB | 26 to 28 s, 125 MB |
| A glob in 1 M files | fsspec lists everything, and `ls` listed it again | The agent filters by prefix and in SQLite; fsspec still decides the matches | 44 to 51 s, 841 MB | 0.5 to 2.6 s, 36 MB |
| `rm -r`, 10,000 outputs | 16 requests a commit | 250 changes a request | 50 s | 9 to 10 s |
| `cancel --label`, 5,000 jobs | The same | The same | 45 s | 1.5 to 3.4 s |
| 500 jobs with one list | Standbys and agents decoded a tuple for each job | Intern the tuple | Broker 706 MB, agent 462 MB | 484 to 493 MB, 163 to 197 MB |
| 2,000 open outputs | The soft limit of 1,024 descriptors | Raise it | `EMFILE` | 366 s |
| The same | Each close scans the writer's descriptors, and 16 scans switched threads at each call | One scan at a time | 366 s | 138 s (one run) |

The scan is still quadratic, at 15 to 22 ms for 2,000 descriptors. FUSE does not say whether a flush is the last one, and
the release, which does, cannot return an error. The active broker still needs 0.7 MB for each job of 15,000 files.

## 500 downloads

| Batch of each download | Time | The gateway's peak memory |
| --- | --- | --- |
| 2 MiB, and the handler kept the first one | 65 s | 2.39 GB |
| 256 KiB | Stopped after 300 s | 368 MB resident then |
| 1 MiB | 170 s | 754 MB |
| 1 MiB, and only 32 best-effort readers in the client library at once (chosen) | 108 to 126 s | 724 to 740 MB |

The first guess was that small batches cost only system calls. But 500 streams get no block of read-ahead each, so every batch
is a request of its own. A profile then showed the waiting threads, which poll ten times a second, and the limit halved
the CPU time (76 to 38 s in a smaller run). The result meets the memory target and is slower than the start; the read path
also changed between the first row and the others. Batches shrink below a block only past 512 downloads.
