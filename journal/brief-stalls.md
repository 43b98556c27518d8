# Brief stalls, merges and copies beside scans

We traced every disk operation, late reply and change of route on 20 modelled disks, with one disk failed, one slow, and five jobs beside the rebuild.
The machine was busy with other work, so each real figure is one noisy run.

## A late ping sent reads to the slow disk

A job's start took the cores for a moment, and three healthy servers answered a ping 30 to 90 ms late. A client avoided each for ten times that long, and
ranked them **below** the slow and the failed disk. Two first requests so waited 0.65 and 1.3 s for the slow disk, while healthy servers had their blocks in memory.
Each such alarm also moved 2.5 s of loads to parity.

A stall of up to 0.25 s now ranks above a slow disk, and a failed disk ranks last. Such a stall moves only the loads that are due within 0.5 s, and none once the server has answered.

The table is **simulated**: the real read-ahead, planner and disk schedulers on a virtual clock, as the slowest worker's wait, averaged over three seeds. With stalls,
each server stops for 30 to 120 ms, 0.3 times a second.

| Case; disks busy | No stalls: before, after | Stalls: before | After |
| --- | --- | --- | --- |
| 8 scans, a failed and a slow disk; 80% | 1.1, 0.9% | 7.3% | 5.1% |
| 7 scans, 4 of them at 11%, a slow disk; 91% | 2.3, 2.3% | 12.4% | 8.0% |
| 13 scans and 6 sequential readers, a failed and a slow disk; 87% | 7.5, 7.5% | 12.5% | 9.7% |
| 11 scans, 64 buffers, a slow disk; 85% | 1.6, 1.6% | 3.9% | 3.6% |
| 12 scans, 64 buffers, a lost host; 68% | 9.8, 7.9% | 7.3% | 7.5% |

What remains is the stall itself: a vector scan at 11% has 66 ms for each request, and no buffer.

## Merges bypassed the disk's scheduler

A commit to an existing piece copies its blocks. In seed 2 of the main benchmark those copies moved 16 GB, in calls of 0.3 to 5 s. Runs beside them
took twice as long. Repairs cause them, and so does every divided fill once a disk's loss has given one site 7+2 stripes.
Each run of 16 blocks is now two scheduled operations of its writer's class.

| Three scans' mean waits; the rebuild's end | |
| --- | --- |
| Before | 1.4, 4.0, 1.8%; 41 s |
| Scheduled merges, and the copies' deadlines below. Admission started one sequential job later. | 0.8, 1.7, 1.5%; 38 s |
| Also the stalls, and a third as many files at once. Two jobs started later. | 0.3, 2.4, 0.3%; 26 s |

The jobs' overlap differs, so these rows show no harm rather than a gain. Appending in place is still not built: it would save 4% of the main benchmark's disk traffic,
and concurrent parts would have to share one file from their start.

## Fills between stripe widths

A copy told its sources that each block could wait for a second, which was meant only to prevent hedging. A source that was short of buffers then started the run 0.76 s later, on an idle disk.

| Files of 500 MB from 19 to 20 idle disks, s | 1 | 3 | 12 |
| --- | --- | --- | --- |
| Before | 3.4, 3.1, 3.0 | 6.4, 8.8 | 15.4 |
| Sources get the true deadline | 2.8, 2.8, 2.5 | 4.7, 6.6 | 14.3 |

A coordinator writes at 60% of its server's rate, which is 96 MB/s of a file. Two parts on one server so took 5 to 6 s instead of 2.2. A busy server now passes a part on; that was not measured alone.

**Beside scans these fills are still slow.** From a site with 64 buffers a disk, they took 11 to 22 s, where a fill of equal widths takes 2. The scans held the buffers, the median run of a fill waited 0.5 s
and one in four waited 2 s, and each stripe needs eight of them. Twenty repairs competed for the same buffers, so a site now rebuilds one large file for every three servers.

We reproduced that with a source site whose disks were 60 to 70% busy with scans and sequential readers, and switched the variants within one testbed.
Other work yielded while the announced runs had less than 0.24 s to spare. Runs that lack buffers seldom have that much, so a fill got little more than its one turn in 16.

| Seconds for one file; for three | 14 readers | 16 readers, two phases each |
| --- | --- | --- |
| A margin of 0.24 s | 7.1; 7.9 | 9.1, 10.5; 11.2, 16.8 |
| **0.12 s** | 4.0; 7.5 | 5.1, 4.1; 7.7, 10.3 |
| 0.06 s | | 5.0; 9.0 (one phase) |
| 0.24 s, and the coordinator requests 32 blocks at once, with their load | 5.0; 7.3 | |
| 0.12 s, and 32 or 24 blocks at once | 3.6, 3.7; 6.1, 5.6 | |

No reader waited over 1.1% in either run. In simulation, the slowest scans of five cases waited 4.05% with the old margin and 4.01% with the new one.
The batches free a source's buffers at once. They were not kept, because 48 MiB would queue in front of the coordinator's own read requests, and the runs get shorter.

## The rebuild's rate

`disks rebuild --disk-count 15 --disks-per-host 3 --file-count 15` gave 39 and 38 MB/s, against 43 to 45 before: scheduled merges sync once for each run. Each of the two
destination disks spent 13 s of 32 on merges, 4.5 s on the first write and 12 s on its readers. **Only an append in place can approach 150 MB/s.**

## Tried and not kept

| Idea | Finding |
| --- | --- |
| For the first 0.25 s of a disk's report that it is slow, move only the loads that are due soon | Half of 154 such reports ended within 0.08 s. Simulated with 1% of the operations delayed: 6.9 to 5.9%, and no change without those delays. No real run. |
| A fetch loads its next run two blocks ahead instead of a whole run ahead | Seven fills beside a scan at 11%, on disks 86% busy: 5.7 and 5.8 s against 5.8 and 5.5. The scan did not wait either way. |
| 80 instead of 64 run buffers | Simulated: 1.4 to 1.1%, 1.4 to 1.4% and 7.5 to 4.5%. Not built: they would have to come from the write buffers and the scrubber's. |
