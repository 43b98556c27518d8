# Mounted scans within 5%

## The problem

In two traced runs of the main benchmark, 12 of 12 scans through the mount missed their rate. Such a worker reads the ranges of
30 MB one after another, and then computes. At 10% coverage that is 47 reads in 3 ms, every 60 ms, and the mount must move 500 MB/s.

All figures are from 5 cores of a 32-core virtual machine with a load of 20 to 60, and ten modelled disks. Differences of
half a percentage point mean nothing. `python -m benchmarks.scans` runs the jobs.

## The roofline

`python -m benchmarks.scans.roofline` serves a file from memory with a minimal Python loop. Three runs, at 10% coverage:

| Design | The worker's wait | CPU s for each GB of span |
| --- | --- | --- |
| A request for each read, and no page cache | 4.2 to 4.9% | |
| The same with a polling server | 6.2 to 7.4% | A core |
| Hits in the page cache | 1.6 to 2.8% | 0.42 to 0.49 to allocate pages, and 0.20 to 0.32 to copy into them |
| Mapping those pages as well | | 0.1, and 0.16 to unmap them |
| A fill by the kernel's own read-ahead, which could use large folios | 2.2 to 3.4% | The same as by advice, so it uses none |

So only the page cache can hold 5%, and it leaves about 3% for all else. One requester fills 1.0 to 1.3 GB/s, and the real mount reached
1.7 GB/s while it received nothing. The cliff at 450 MB/s was therefore no limit of the fill, and we built no parallel one.

## Where the waits were, and what each change gained

We logged each slow read of the worker beside each move of the window and each batch of the fill.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A window beyond 85 MiB lived only in the page cache. A lost page cost a disk read, and the next pass had only the buffer's 128 MiB. | The mount's buffer has 512 MiB and holds the whole window. The page cache is a copy of the next 192 MiB. Releasing blocks, hole blocks and the loss counter are deleted. | One run at 30%: 7.2 to 15.6% | With the second, third and fifth change: 2.4 to 4.4% |
| A fill that was late stored the blocks that its reader had passed, and so stayed late. | Each read drops them from the queue. | Not measured alone | |
| A worker's first task guessed a further pass, so its second task started cold. | It also buffers 96 MiB of the next task. | First request 137 to 150 ms | 22 to 45 ms |
| A task's `open` asked the agent about each component of its path. | The announcement of a task describes its files. | 7 to 11 ms, for each pass | 1 to 4 ms |
| A program that evicts the pages behind it evicted those of its next pass. | The requester maps the first 96 MiB until that pass starts. | Not measured alone: starts of files took 1.1 to 1.9% | 0.2 to 0.9%, with the row above |
| glibc returned freed blocks to the kernel, under the GIL. | `top_pad` keeps them. | Reads of 8 ms at the ends of files | 1 to 2 ms, also from moving the window after the reply |
| A first task's disks started only after its mount's imports. | The supervisor has them load meanwhile. | First five requests: median 93 ms; 303 remotely | 55; 268 |
| At 13% coverage, the first 75 MB last 0.2 s, and the scan's own loads came later. | The announcement loads 125 MB. | First eight requests: 155 ms | 50 ms |
| Servers held the runs of a next pass that the present one had yet to read. | A run is loaded again only behind the reader. | API tasks on disks 75 to 80% busy: mean 6.3% | 4.2% |

The last three rows are means or medians of 8 to 18 alternating workers. The last one partly repairs a limit that the first row had removed.
The others are from single traced runs, and the early ones had more load on the machine than the later ones.

## Results

The slowest worker's wait in percent, beside a slow disk that moves every 5 s, with `--coverages 0.1 0.3 --run-time 12`, alternately. The earlier version
also lacks other changes in the servers and supervisors. In runs with a star, a test suite shared the cores, which were 57 to 88% busy instead of 26 to 56%.

| Coverage, workers | Before, evicting | After | Before, `--keep-pages` | After |
| --- | --- | --- | --- | --- |
| 10%, one share | 8.0, 6.9, 5.7, 32.3* | 6.8, 4.2, 24.7* | 3.7, 3.8, 8.9*, 11.0* | 2.7, 5.1, 10.7* |
| 10%, tasks of 6 s | 6.1, 7.2, 6.7, 34.6* | 2.7, 2.7, 30.3* | 6.0, 6.0, 11.5*, 7.4* | 3.1, 3.0, 13.0* |
| 30%, three shares | 4.9, 2.9, 3.3, 8.6* | 6.4, 2.4, 5.4* | 7.7, 6.3, 12.4*, 6.6* | 3.0, 4.9, 7.6* |
| 30%, tasks of 6 s | 9.1, 7.5, 15.2*, 19.3* | 10.0, 3.1, 26.8* | 10.3, 8.3, 18.7*, 10.3* | 3.0, 3.5, 8.4* |

So without the suite, 12 of 16 jobs are on rate instead of 5 of 19, and with it none is in either version. The three misses above 6% were in one new
testbed, two of them in first requests. In a later trace of such a start, the slow disk was reported only after 0.4 s, probably because it had no measured run yet.
A mount's CPU time is unchanged: 15 to 17 s for each GB read at 10%, and 7 to 8 at 30%. Its memory grew from 220 to 760 MB.

In the main benchmark, before the last changes to a first task's start, 0, 6 and 5 of the 6 mounted scans of seeds 1 to 3 were on rate. Their median waits were
6.0, 2.2 and 2.5%. The CPU times of seed 1 were unusually high, also those of the disk models.

## The main benchmark does not evict

Its worker means to evict the pages behind a scan, so that a further pass stands for more data. It never does: it runs as `__main__`,
its client comes from the imported module, and so `isinstance(file, MountedFile)` is false. `strace` shows no `fadvise64`. We noticed
because a second pass was filled at 20 GB/s and requested no hole. The workload is frozen, so this stays.

A mount that skipped cached blocks would therefore read each file once instead of 2 to 10 times. That gain would come from the
benchmark's bug, so we did not build it. The requester evicts each hole instead, so the mount sees every pass and fetches its whole span.
The hits of the main benchmark's later passes need no copy, which halves the mount's CPU time there. `benchmarks.scans` evicts unless it
gets `--keep-pages`. For real programs that read a cached file again, skipping would be right, and should follow a repair of the worker.

## What failed, or was not built

| Idea | Finding |
| --- | --- |
| Huge pages for the buffer | The same median of 24 ms in a first pass, and a worse tail: 91 against 50 ms, in 16 workers each. |
| A short scheduler slice for the threads that answer; `SCHED_BATCH` for the requester | -0.4 and 0.2 points; -0.1 and 0.4; both together 0.3 and 0.8. That is within the noise, so neither is kept. |
| Loading 125 MB from the supervisor too | 87 against 63 ms for the API, and 58 against 46 on the mount. |
| Splicing; larger requests | Not built. Blocks must pass through the process to be verified, the copy into the pages is a sixth of the mount's time, and more than 256 KiB a request needs root. |
| Checking the window again for evicted pages | Not needed: such a page now costs one request to the buffer. |
| Learning a pattern of ranges, to skip the gaps | Not built. The benchmark draws new ranges for each pass, and compressed baskets have no period. It would serve uncompressed chunks, and the mount would have to answer two periods read by read to see them. |
| A new inode for each pass, instead of the mapping | Not built: it doubles the pages of a program that evicts nothing. |

We first took `_raw_spin_unlock_irqrestore`, 15% of the profile, for wake-ups. It is the page allocator.

## What stands in the way

- **CPU time.** With eviction, a mount takes 1.6 to 1.9 s for each GB of span: the requester 37%, the threads that answer 30% and the I/O thread 27%.
  The kernel has 73% of that, and Python 24%. The floor is about 1.0, and only fetching fewer gaps would change much.
- **A first remote task** waits 250 to 350 ms: 100 for TCP, TLS and the import of pyOpenSSL, and the rest for the disks, slow start and 30 MB.
  The benchmark's program starts in 100 ms, so a task of less than 10 s misses 5%. The program is not held back.
- **A remote API task** waits 120 to 140 ms for its first request on idle disks, of which slow start takes two round trips. Its connections cannot be
  older than its process. It now opens them to its own file's row, parity included: a server that it had not expected answered after 102 instead of 36 ms.
- **Busy cores.** A request for a hole takes 0.3 to 1 ms, but 5 to 20 ms when the mount's threads wait for a core. A scan makes about four for each 128 MiB.

## Holes, memory and CPU time, measured again

Three workers at 20% coverage, with each `pread` timed in the worker and each request in the mount. A task of 6 s waited 120 to 210 ms.

| Part | Share of the task's time |
| --- | --- |
| Hits in the page cache | 1.1 to 1.9%, with the load of the rest of the machine |
| About 50 requests for holes: the handler's CPU time; its whole duration | 0.26%; 0.44% |
| Reads of 3 to 20 ms | Most were outside the handler, and many at offsets without a hole. No request waited for the read-ahead's lock. |

So we suspected the holes wrongly: the long reads wait for a core. Smaller or rarer holes would gain 0.1 to 0.2 points by arithmetic, and were not built.
A mount's 2.7 CPU s for 2 GB of span in two passes are the I/O thread 1.05, the requester 0.7, the replies 0.5 and the start 0.35. About 0.35 of that faults in the buffer, which
with its 512 MiB is most of a mount's 640 to 750 MB. Both figures are unchanged.
