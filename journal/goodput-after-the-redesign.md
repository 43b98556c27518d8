# Real runs of the main benchmark, change by change

`one-machine` with faults on 32 otherwise idle virtual cores, one run for each of the seeds 1, 2 and 3. The first two rows ran alternately,
and the others each on another machine of the same kind, so they are not a controlled comparison. *Steal* is the time for which
the virtual CPUs waited for their host.

| Commit | Of the bound, % | Makespan, s | Completed, of 26 | On rate | CPU-s/GB | Steal, CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| 0f0e256: release 0.3 | 13.7, 29.9, 46.3 | 516, 379, 323 | 22, 22, 26 | 11, 17, 22 | 19.4, 12.0, 12.4 | **4,764**, 169, 3 |
| 02c4d6ce: only the report of overdue runs | 34.9, 27.5, 37.9 | 385, 416, 345 | 25, 23, 25 | 21, 17, 20 | 14.2, 12.5, 12.7 | 101, 543, 3 |
| 5fb58f8a: output space, starved tasks, pilots, spool copies, the mover's stages, the mount's window, the plan's order | 26.4, 39.5, 47.2 | 395, 422, 327 | 26, 26, 26 | 16, 24, 23 | 16.5, 13.6, 12.4 | 7, 4, 4 |
| 220be8ef: also the later changes to servers, mount, mover and plan | 32.3, 36.9, 45.2 | 412, 397, 365 | 26, 26, 26 | 19, 21, 24 | 17.1, 13.2, 13.3 | 49, 537, 200 |

**What is shown:** no job is lost any more, in 156 against 13 of 156. **What is not:** a shorter makespan, less CPU time, or a gain from the
overdue runs alone. The release's first run is void for its steal. Its other makespans are for less work, since it refused jobs, and it had
a spool of 100 GB where the later rows have the peer's 12 GB. The simulation promised 3 to 8% from the plan and the spool; three real runs cannot resolve that.

## Where the time goes at 220be8ef

The limit is the tape time of the distinct bytes, with one mount a cartridge.

| Seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Makespan; limit, s | 412; 183 | 397; 184 | 365; 176 |
| A file is read: half, 90%, last, s | 207, 343, 365 | 186, 294, 330 | 156, 288, 313 |
| A job starts | 78, 286, 374 | 94, 341, 368 | 93, 239, 295 |
| A job ends | 239, 409, 412 | 242, 381, 397 | 169, 286, 365 |
| A launch takes | 0.9, 1.3, 1.6 | 1, 1, 28 | 0.7, 0.8, 1.9 |
| A save takes | 1.6, 2.7, 3.7 | 2.5, 3.9, 6.7 | 1.8, 3.1, 7.0 |
| Drive: streaming | 153 | 149 | 154 |
| Mounts and seeks | 129 | 103 | 99 |
| **Lost inside files** | **62** | **56** | **29** |
| After the last read | 47 | 67 | 52 |
| The drive's failure | 15 | 15 | 15 |
| No order; no cache space | 4; 2 | 6; 1 | 6; 11 |
| Slots at east: processing, waiting for data, empty, % | 34, 1, 65 | 42, 1, 57 | 36, 1, 63 |
| Of an empty slot's seconds there, tape and staging | 183 | 151 | 99 |

The last jobs are last because their files are read last. The launch of 28 s in seed 2 is unexplained.

## What stands in the way

1. **The drive loses 29 to 62 s inside files.** With the release's mover it was idle for 44 to 61 s in all, its failure of 15 s included, so
   the [mover's stages](mover-stages.md) gained nothing here and may have lost. Their longer GIL switch interval was chosen on three cores, and is the first suspect.
2. **Mounts and seeks take 99 to 129 s**, against 30 to 35 s in the bound.
3. **Scans still miss their rate:** 14 of 78 jobs, 13 of them scans and 8 remote. The mounts' CPU time rose from about 200 s to 300 to 430 s a run.

## Two ways in which the benchmark flattered

- A completed job's logs have only the runs that count, so a job whose starved task ran again could be on rate. Seeds 1 and 3 of the last row had such a task,
  which may overstate each by one job. The report now counts that job as missed.
- A mounted worker never drops its cached pages between passes, because it runs as `__main__` and tests for a class of the imported module.
  The workload is frozen, so this stays, for every version alike.
