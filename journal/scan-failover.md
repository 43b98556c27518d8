# Scans beside slow disks, lost hosts and repairs

## The problem

Six vector scans on ten disks with 46 buffers each waited 15 to 25% beside a slow disk or a lost host, and read up to 3.8 disk bytes a byte
instead of 2.9. In the main benchmark, 70% of the API scans' waiting coincided with busy disks or a fault's start.

We traced every disk operation and late reply on the testbed. **Simulated** figures come from a scratch program that ran the real read-ahead,
planner and server schedulers on a virtual clock, as means of 4 to 10 seeds. Real figures are single runs on 5 virtual cores of a loaded machine.
All are the slowest worker's wait.

## Causes, and what each change gained

| Cause | Change | Case | Before | After |
| --- | --- | --- | --- | --- |
| A slow disk was noticed after 0.5 s, and half of the buffers were free | An overdue run reports it, and runs start three times as early for each free buffer | Real, 127 buffers | 2.4, 6.6, 8.2% | 1.7, 2.2, 1.5% |
| The disk looked healthy again when that run ended | It stays slow until a run is fast | Simulated, 46 buffers, a moving slow disk: mean wait | 8.6% | 7.7% |
| Clients ignored the keepalive with that report | They plan again at once | The same: slowest | 13.2% | 10.4% |
| **A load counted as in memory, although the server had divided it or reclaimed its buffers** | A slow server that does not answer at once loses that trust | The same | 10.4% | 2.4% |
| A shortened run's last block was released at its first read, while reconstruction needed it again | It stays held if more is announced | Simulated, a host down: reads with a seek | 194 | 51 |
| Whole runs filled the buffers, and the next scan reclaimed them | A run ends where others need the buffers earlier | The same: disk bytes for each byte of span | 1.12 | 1.08 |
| | The five changes above | Real, a host down; a slow disk | 9.9%; 4.3% | 5.1, 6.2%; 1.6% |
| Page faults in new buffers made all 20 disks overdue at once | Buffers are allocated for each stored byte, not for each fourth | Real, the first job beside staging | 10.5, 16.3, 17.6% | 1.5% |
| Clients then planned every block again for each report | They ignore a general slowdown, and an early run is overdue later | The same, without the allocation | | 11.2% |
| | | Simulated stalls of all disks: reports; wait | 52; 0.0% | 21; 0.2% |
| A repair that added blocks to a piece invalidated its loaded runs | The piece keeps its identity | Real, a rebuild beside five scans: reads with a seek; wait | 98; 3.9% | 11; 1.7% |

The rule for a general slowdown has no measured gain in waiting. It stays because it bounds the planning work, which the simulation does not charge.
With all changes, the first case waited 2.9 and 3.3% with a host down, and 1.6% beside a slow disk, at 3.2 to 3.3 disk bytes a byte.

## What a disk carries

Simulated: 20 disks, scans of 25%, a moving slow disk and a lost host of four disks.

| Buffers | Span a disk | Wait | With 20 MB/s more |
| --- | --- | --- | --- |
| 46 | 80 MB/s | 1.7; 3.3% | 5.3; 7.3% |
| 71 | 100 MB/s | 1.3; 3.5% | 5.1; 9.5% |
| 133 | 120 MB/s | 0.1; 3.1% | 3.8; 9.8% |

## What failed

- The first limit for an overdue run was the reference disk's time. A disk that was not yet measured then reported itself slow and healthy
  without a rate, which a test found. The limit is now relative, so such a disk is again noticed only after 0.5 s.
- No gain in the simulation: pausing the scrubber while reserved runs are pending, twice the lead for each free buffer, a minimum lead of 0.34 s,
  holding a scan's very last block, and judging a run by the deadlines of those behind it.
- Runs are limited at 1.6 times the buffers. At 1.2 disks were 3 to 5 points busier for the same wait, and at 2.0 scans waited 0.6 points more.
  Even 1.6 costs 50 sequential readers on 20 disks 6 points of disk time in `site_model`.

## What remains

- **A remote vector scan on a full link.** Four of them on 250 MB/s wait 55% beside a slow disk (the release: 41%) and 63% with a host down (64%).
  Reconstruction moves 1.8 to 2.5 times their bytes, and the release left more on the slow disk. Only decoding at the source site removes that.
- A host's loss costs each scan about 0.25 s once: its detection, and the operands that servers have already released.
- With the cores over 80% busy, the same scans wait 20 to 48%, so reconstruction needs spare CPU time.
- A repair copies its blocks into an existing piece outside the disk's scheduler, which can make that disk overdue.
