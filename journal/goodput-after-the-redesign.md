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
   the [mover's stages](mover-stages.md) gained nothing here and may have lost. Their longer GIL switch interval was the first suspect, wrongly: on a faster machine the loss was 7 s with it and 9 s without.
   The cause was the senders' use of the GIL, and the [send process](send-process.md) removed it.
2. **Mounts and seeks take 99 to 129 s**, against 30 to 35 s in the bound.
3. **Scans still miss their rate:** 14 of 78 jobs, 13 of them scans and 8 remote. The mounts' CPU time rose from about 200 s to 300 to 430 s a run.

## Against the release, on unseen seeds

0f0e256 and 40a4561 ran alternately, with the seeds 101, 102 and 103. The peer ran later, on another machine.

| | Of the bound, % | Makespan, s | Completed | On rate | CPU-s/GB |
| --- | --- | --- | --- | --- | --- |
| 0f0e256 | 39.5, 30.1, 29.7 | 323, 343, 372 | 25, 18, 26 | 19, 15, 16 | 13 to 15 |
| 40a4561 | 50.0, 35.2, 51.2 | 321, 376, 332 | 26, 26, 26 | 24, 20, 25 | 14.0, 14.4, 12.8 |
| `xcache-stage-then-run` | 12.7, 11.1, 12.8 | 410, 506, 534 | 26, 26, 26 | 8, 9, 10 | 7.4, 6.0, 5.6 |

## Later changes, on the seeds 1 to 3

Each row ran on another machine. The frozen workers' CPU time shows how much the machines' speed varied.

| Commit | Of the bound, % | Makespan, s | Completed | On rate | CPU-s/GB | Workers, CPU-s | Steal, CPU-s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b9f45460: the send process | 37.1, 34.4, 33.0 | 396, 420, 357 | 26, 26, 26 | 21, 21, 17 | 17.5, 13.5, 14.2 | 301, 358, 253 | **1,649, 1,423**, 59 |
| eca18888: also writes that yield to scans, the log archive | 30.8, 28.5, 41.8 | 427, 496, 386 | 26, 26, 26 | 19, 20, 23 | 24.4, 17.2, 15.1 | 377, 435, 291 | 40, **1,583**, 797 |
| f5bdd25e: also pooled disks, source decoding, inline commits, contiguous runs, deliveries in the plan's order | 32.8, **6.2**, 37.4 | 373, **over 600**, 417 | 26, **13**, 26 | 19, 6, 23 | 17.9, 30.4, 19.1 | 283, unknown, 337 | 20, **1,912**, 6 |

**No row shows a gain over 220be8ef, and the last may be a loss.** Only the drive's loss inside files is gone, apart from 12 to 16 s with seed 1.
The drive then waited for cache space, or ended earlier while the jobs did not.

| f5bdd25e, seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Makespan; limit, s | 373; 183 | timeout at 600; 184 | 417; 176 |
| A file is read: half, 90%, last, s | 178, 281, 298 | 248, 507, 602 | 138, 230, 264 |
| A job starts | 100, 263, 341 | 67, 365, 545 | 90, 289, 320 |
| A job ends | 179, 348, 373 | 551, unfinished | 160, 322, 417 |
| A save takes | 2.2, 3.0, 3.4 | 3, 44, 243 | 2.9, 8.4, 13.4 |
| Drive: streaming; mounts and seeks | 153; 112 | 198; 204 | 152; 96 |
| Lost inside files; no cache space; after the last read | 16; 0; 75 | 5; 171; 0 | 0; 0; 153 |
| Slots at east: processing, waiting for data, empty, % | 38, 1, 61 | unknown | 32, 1, 68 |
| Of a slot's seconds, waiting for staging at east and west | 109, 40 | 250, 87 | 64, 118 |
| GB written; on links | 145; 168 | 199; 199 | 156; 215 |

What stands in the way now:

1. **Staging, not tape, keeps slots empty.** 58 to 61 GB are written two and a half times, and the last job ends 75 to 153 s after the last read.
2. **The run depends on the machine's speed.** Its CPU peak is 68 to 89% of 32 cores, where the peer's is 19 to 47%. Seed 2's collapse
   coincides with the highest steal, but runs with 1,423 and 1,583 s of steal completed before the last row's changes. The next section has the likely cause.
3. **Remote mounted scans fill their link.** In each of the three runs of seed 3, job 19 waits 37 to 39% on a full link.

## Block servers exceeded their memory limit

Seed 2 ran again at cecdf205, on 18 cores of a busy machine, with its logs kept. In 6 minutes the kernel killed 11 block servers, at both
compute sites, for exceeding their hosts' memory cgroups. The report did not show such kills. They would explain why only 9 of east's
20 servers counted in the collapsed run, but its logs are gone. ffe43202 lost no server, so the rows from f5bdd25e on measure this bug too.

We suspected the decoder's 24 MiB and a copy's 48 MiB, wrongly. The cause was [each thread's malloc arena](server-memory.md), and is fixed.

An alternating run with the seeds 104 to 106 had shown the loss before its cause was known. ffe43202 gave 27.4, 53.1 and 42.1%, and 65c39fcb 21.3, 45.1 and 29.7%,
with 2 revoked jobs and 6 repeated recalls. Only seed 105 had little steal on both sides. Three servers on three hosts were killed within 30 s in the kept logs, which loses files.

## With the memory bounded

bc1a7829 on 32 idle cores, one run a seed. Every job completed, no service exited, and no recall was repeated.

| Seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Of the bound; jobs on rate | 28.1%; 18 | 38.8%; 21 | 40.0%; 19 |
| Makespan; limit, s | 419; 183 | 368; 184 | 328; 176 |
| A file is read: half, 90%, last, s | 163, 264, 310 | 152, 248, 272 | 152, 241, 295 |
| A job starts | 82, 333, 387 | 86, 326, 337 | 88, 263, 296 |
| A job ends | 190, 366, 419 | 265, 366, 368 | 162, 293, 328 |
| A save takes | 2.0, 3.1, 3.3 | 1.7, 4.0, 9.2 | 2.1, 3.8, 7.1 |
| Drive: streaming; mounts and seeks | 153; 97 | 149; 105 | 158; 103 |
| Lost inside files; no cache space; after the last read | 18; 25; 109 | 0; 0; 95 | 0; 10; 33 |
| Slots at east: processing, waiting for data, empty, % | 34, 1, 65 | 45, 1, 54 | 40, 1, 59 |
| Of a slot's seconds, waiting for staging at east and west | 97, 42 | 86, 70 | 58, 70 |
| GB written; on links | 181; 156 | 152; 182 | 168; 167 |
| CPU-s of the block servers; steal | 1,289; 201 | 1,295; 60 | 1,038; 9 |

That is back at the level of 220be8ef, and no better. Of the 20 jobs that missed their rate, 18 are scans, and most of those missed it while a disk was over 80% busy.
The last jobs are last because their files are staged after the drive has finished.

## Two ways in which the benchmark flattered

- A completed job's logs have only the runs that count, so a job whose starved task ran again could be on rate. Seeds 1 and 3 of the last row had such a task,
  which may overstate each by one job. The report now counts that job as missed.
- A mounted worker never drops its cached pages between passes, because it runs as `__main__` and tests for a class of the imported module.
  The workload is frozen, so this stays, for every version alike.
