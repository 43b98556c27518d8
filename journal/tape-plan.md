# Planning tape reads by cartridge

Problem: each job requested its own recalls at admission. That reserved space long before each read and mounted most
cartridges twice. The makespan was about 158 s against a bound of 101 s.

## What a good schedule looks like

A throwaway annealer (300,000 moves) ordered groups of files and job starts, with every arrival known, the drive failure,
1.5 s of overhead a job, and unlimited caches and links. On seeds 1 to 8 it reached 72 to 83% of the bound, 80% on average;
on the slot-bound topology, 59 to 69%. It mounts a cartridge about 1.1 times, and mostly ends one run time after the last
read. So the target of 80% needs nearly that schedule, with every job on rate.

## The design

The search orders groups of files that lie on one cartridge and that the same jobs need. The prefetcher gives each drive
its next 2 s of files 3 s ahead, and reserves space only then. A job is admitted when its last files are on order.

Fractions of the bound in `benchmarks.scheduling`. Compare only within a row: the model changed between rows. With 6 seeds,
2 points are noise.

| Change | Result | Decision |
| --- | --- | --- |
| The whole design, at the same cache size (6 seeds) | 64.6 to 73.2%; p95 turnaround 115 to 104 s, maximum 135 to 117 s | Kept. |
| Annealing instead of descent, on 12 saved models | no gain; 2,000 moves are as good as 8,000 | Dropped. |
| Hand a job its recalls after one lack of space | claims cascaded and stalled the drives | A drive waits first. |
| A higher price on remote reads, and space kept for fills | 68.2 to 68.6%; jobs with remote reads 39 to 18% | Kept: on real processes they miss their rate more often. |
| Four times the cost of a mount | 70.4 to 68.2%; mounts 1.55 to 1.39 | Dropped. |
| Keep slots free for a job that is almost ready (37a7acc; 8 seeds) | 68.7 to 68.6% | Dropped. |
| Spare the busiest site's cache (4f81185; 18 seeds) | 67.9 to 67.0 and 67.8% | Dropped. One seed had suggested 4 points. |
| Wait for space on each drive, and copy each worker's first file first (18 seeds) | 67.8 to 67.9%; remote 15 to 11% | Kept. |
| Finish a short rest of a cartridge before leaving it | stampede: 1.25 to 1.00 mounts | Kept. |
| Feed the drives in turns, and let no new job bypass planned reads | thrash at 200%: amplification 1.02 to 1.08 before, 1.00 after; 138 to 105 s | Kept. One drive had filled a small cache with halves of five datasets. |

Each variant alone, on 18 seeds, against 67.9%:

| Variant | Result |
| --- | --- |
| No weight on the busiest site; three times the weight | 65.7%; 68.3% |
| A third of the search | 66.5% |
| Fills start earlier; no fills ahead of admission | 68.7%; 67.7% |
| Short jobs wait three times as long for local space | 66.0% |
| Requests 4 s ahead | 67.0% |
| No protection for the first jobs | 67.9% |
| Other weights of turnaround, space, pins and drives | 67.6 to 68.2% |

The final defaults combine the better variants; that combination was measured only on real processes. Before it, on the
unseen seeds 101 to 116, with the mean p95 and maximum turnaround in seconds:

| Variant | Tape-bound | Slot-bound | Link-bound | Cache-bound |
| --- | --- | --- | --- | --- |
| Default | 68.6%, 109, 123 | 56.1%, 158, 179 | 37.3%, 226, 270 | 55.8%, 136, 155 |
| No search | 63.8%, 112, 125 | 54.7%, 159, 181 | 36.7%, 231, 272 | 52.9%, 144, 156 |
| LRU eviction | 66.3%, 113, 127 | 54.6%, 161, 182 | 38.9%, 220, 254 | 55.5%, 137, 154 |

## The model against real processes

The first real run took 158 s where the model took 135 s, with 67 mounts (`bugs-scheduler.md`). The model had no latency for
deletions and seals. It now has 0.7 s, and job overheads of 1.2 to 2.6 s, which cost it about 3 points. The same seed then took 145 s.

The cap on the rate of a site's fills (`SITE_RATE_FRACTION`) was suspected of lengthening the makespan. In twelve alternating
runs each, on seeds 201 to 204, it gave 62.1% of the bound and 142 s, against 61.2% and 142 s without it. It stays.

## What remains

- Four times the cache gives 4 points in the model. The search prices space, but does not simulate a full site or a link.
- Cartridges that are mounted during the first 30 s are needed again by jobs that arrive later.
- One real run, seed 201 without faults, took 173 s with 68 mounts and 42 s of idle drives. The model plans 128 s for it. The cause is not known.

`fills-and-space.md` continues from here.
