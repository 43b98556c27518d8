# Loads that did not serve their reads

**Problem.** 17 to 24 of the main benchmark's 26 jobs were on rate. Earlier entries blamed busy disks and full links. This time we logged, for each read that missed a
server's buffers, what had happened to its block: announced, answered from the page cache, read, or released. A miss in a scan is a bug, so we followed the largest groups.

The real runs had 14 cores of a machine with a load of 100 to 200, where the cores alone make mounted scans miss. Each cause was therefore reproduced on ten modelled disks.
Each figure is the mean wait of one job in one run, unless two are given.

| Cause | Change | Case | Before | After |
| --- | --- | --- | --- | --- |
| A mount's timer moved the window of a file after its reader had opened the next one. It predicted that file again, as due at once. Servers loaded it twice, and the real next pass found its loads "done". | A read that precedes the claim of the successor moves nothing. | Two mounted workers at 13%, two files each | 6.0%; 102 misses | 2.8%; none |
| A remote vector reader and its [decoding server](source-decoding.md) read the same blocks at once. The first released them, and a waiting run took their slots. | While a job decodes, a server records its reads 50 ms later. | Four remote workers at 20%, a slow disk, 64 slots | 5.2, 6.0%; 81, 94 misses | 1.1, 1.3%; none |
| The page requester waited for the last page of each 256 KiB. If only that page was cached, the mount dropped the batch before it had answered for the others. The reader then fetched them page by page: up to 3,800 requests a second, and a wait of 29%. | A direct read ends each batch. | Two mounted workers at 25%, a fifth of the pages evicted between passes | 4.2%; 656 failed requests | 2.7%; one |
| A job 5% above its booking was capped at the mean disk's share. That put up to 40% of a new scan's runs behind fills and repairs. | Agents limit disk time only above 80% of the site. | Not reproduced alone | | |
| A small job's allowance on one disk was less than one run a second. Its next run became best effort, and sequential readers waited 0.9 to 2.8 s for a block. | An allowance covers four runs at once. | Not reproduced alone | | |

Without evictions, the third case waited 2.1% before and 2.5% after, which is within the noise of these runs. Waiting for every page with `sendfile` also removed the failures,
but cost 0.12 CPU-s for each GB of span, and marks streamed pages as active.

The kernel of the test machine pages out cold memory by itself (DAMON). That probably explains the pages that [vanished although memory was free](scan-waits.md#what-failed).

## The main benchmark

Seed 1 with tracing, one run each on the same busy cores. **The noise exceeds these differences,** and the last row also has other changes of the scheduler.

| Version | On rate, of 26 | Of the bound | Makespan, s | Demoted runs |
| --- | --- | --- | --- | --- |
| 6b7a550a | 21 | 40.6% | 372 | 348 |
| The first change | 19 | 32.6% | 400 | 595 |
| All five, dabd5ad1 | 23 | 43.3% | 369 | 12 |

Two of the last run's three misses were tasks at a site with 64 slots a disk while one of its hosts rebooted. The third scans 1.9 GB/s by itself at a site that has lost a disk.
Seed 3 had 16 jobs on rate with the first three changes, and showed the fifth cause.

The processes of the last run took, in CPU-s for 188 GB: mounts and their requesters 330, movers 250, the benchmark's workers 240, and the busiest of the 40 block servers 40 each.
That adds nothing to [the earlier profiles](block-cpu.md), and no change here aims at CPU time.

## Wrong guesses

- Four sequential jobs of seed 108 were thought to miss on the congested link. That fault is on the link from the archive, which no worker reads over. The traced
  sequential misses of seed 3 were demoted runs, and one start beside a fill that had not finished.
- Merged blocks were thought to be fragmented. They are not; see [the rebuild](rebuild-rate.md).

## What remains

- A server answers a load from the page cache, and may evict the blocks before their read. It happens to files that have just been staged, and was a quarter of the waits of one job with API tasks.
  Loading such blocks into slots anyway would slow down readers of files in memory, which we did not measure.
- A mount that misses a file's last holes counts too few bytes, so the broker books its job at up to twice its cost.
- A task that starts while a host is silent finds that out by itself, server by server. Its first request took up to 1 s, and the failover reads operands that it has just released.
- The first request of a remote task takes 0.1 to 0.5 s.
