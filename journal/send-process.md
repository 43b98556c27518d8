# The mover sends from a child process

## Problem

In the main benchmark the drive lost 39 to 62 s inside files, of a makespan of about 330 s. On the idle development machine it lost 7 to 9 s.
[The mover's stages](mover-stages.md) had guessed at the GIL, without a measurement.

## The measurement

The simulated drive now logs its thread's run time, run-queue time and remaining (blocked) time for each 0.1 s in which its buffer was full.
A faster drive stands for a slower machine: `recalls.streaming --size 4GB --unshaped`, on five cores of a busy machine, in two alternating runs.

| Drive, MB/s | Version | Inside a file, MB/s | Between files, ms | Running; run queue; blocked, s | CPU-s/GB |
| --- | --- | --- | --- | --- | --- |
| 400 | One process | 401, 393 | 17, 25 | none, and 0.1; 0.1; 0.3 | 2.67, 2.93 |
| 400 | **Send process** | 401, 402 | 6, 9 | none | 2.72, 2.77 |
| 900 | One process | 466, 546 | 22, 25 | 1.1; 0.6; **2.5**, and 0.7; 0.5; **1.4** | 2.78, 2.48 |
| 900 | **Send process** | **865, 844** | 5, 5 | none | 3.11, 2.96 |

The thread was mostly blocked, with an empty spool and no hand-over queue to wait for, and the blocking left with the senders.
So one process had only a fifth to spare beside a single stream. The meter does not tell the GIL from the process's memory map lock.

At b9f45460, seeds 1 to 3 of the main benchmark lost **12, 0 and 0 s** inside files, against 62, 56 and 29 s at 220be8ef on another machine.
Seed 1 had 1,649 CPU-s of steal time. The makespans were 396, 420 and 357 s, against 412, 397 and 365: the drive then waited for cache space instead.

## The design

The mover keeps the scheduler, the drive and the hashing. Its child reads the spool, computes parity and owns the connections.
Seven kinds of message cross a socket pair, and no data does: the second read of the page cache costs up to 0.5 CPU-s/GB.

- The child may read only the blocks that the present attempt has announced. Later ones can be left from a failed read.
- Either process ends with the other. A restart already resumes from the spool, so nothing restarts the child alone.

| Option | Judgement |
| --- | --- |
| A process for the drive | It would go on reading while its mover is paused, and between two files it would wait for the scheduler. |
| Mapping the spool in the child | It saves a copy. But a disk error is then a signal, and a reused file could change between its check and its parity. |
| A child for each site | The child's event loop takes 0.4 CPU-s/GB, which allows 2.5 GB/s. |
| Loading three batches ahead in the child | No gain in three comparisons of one or two alternating pairs. 6 GB were sealed 2.9 and 3.6 s after the last read, against 2.8 and 3.2 s. `disks staging` gave 76 and 76% against 85%. The waits moved from the load to the pacer, on saturated cores. |

## What remains

On saturated cores the drive's thread waits in the run queue: 10 s of a run that had 39 s of streaming on five cores.
Of the drive's process, 33 to 42% is the allocation of page cache, until the spool has been full once.
