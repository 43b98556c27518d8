# When a run is loaded

Problem: with the memory of the full-rate benchmark, 71 or 133 buffers a disk, scans waited 11 to 34% on disks that were 38 to 60%
busy. A trace of every disk operation and late read showed a median of 11 free buffers, and runs of 5.7 MiB.

The cause was the fixed lead. A run was loaded 1 s before a deadline that the client had already moved forward by 30%, and by its own
lag. A worker that reads 12% of a file passes 416 MB/s, so eight of them asked for 4.6 GB of a site's 1.5. The buffers filled with
blocks of the future, the runs that were due got none, the lag grew, and so did the lead.

## The rule

A run starts 0.24 s before its true deadline, and earlier by the time in which the disk could fill the buffers that it leaves free.
With 1 GB that is any time, and with few buffers it is just in time. A read that is due takes the buffers of the blocks that are needed last.

`python -m benchmarks.disks.site_model` **simulates** the real schedulers of 20 disks under modelled readers and 300 MB/s of staging.
These are the slowest worker's waits, as means of two seeds. Each variant changes one thing in the second row, which had a lead of 0.14 s.

| Variant | 12 mixed workers, 71 buffers | 5 at 12% coverage, 71 buffers | MiB a read in the first |
| --- | --- | --- | --- |
| Before | 5.4% | 14.7% | 9.2 |
| The rule | 2.1% | 3.0% | 10.4 |
| A lead of 0.05 s; of 0.29 s | 2.3%; 1.9% | 5.0%; 2.1% | 10.9; 9.4 |
| Deadlines 30% early, as before | 2.1% | 4.6% | 7.9 |
| Slow scans get whole runs too (chosen); much shorter ones | 2.3%; 2.1% | 3.0%; 2.5% | 11.5; 7.5 |

Two further changes, in the same model. Keeping one run at the disk unless the next is overdue cut the mean wait of 20 workers from 1.1
to 0.7%. Merging the short loads of a scan's start raised the reads of 50 workers from 9.6 to 12.4 MiB, and cut their wait from 9.2 to 7.2%.

## On the testbed

One site of 20 modelled disks in a virtual machine with 8 cores; single runs of 25 s; the mean wait of the scans. The client's
read-ahead changed between the columns too.

| Load | Before | The rule alone | With separate scans, and the client's changes |
| --- | --- | --- | --- |
| 71 buffers: 6 scans at 25%, 6 sequential | 11.1% | 6.1% | 7.2%; 2.4% in a later run with a host down |
| 71 buffers: 8 scans at 12%, more than the site books | 24 to 34% | 17 to 19% | |
| 133 buffers: 6 scans, 8 sequential, staging, a slow disk that moves | 15.8% | | 5.0%, with the cores 87% busy |
| 133 buffers: 6 scans, 12 sequential | | | 1.3% |
| 133 buffers, all that the site books (8 scans at 20%, 6 sequential): a slow disk; a host down; two failed disks | | | 2.2 to 5.1%; 5.6%; 8.0% |

No job was revoked in these. The last row still misses 5% for its slowest worker (4.4 to 18.8%): workers that start together meet
on a disk for half a second, and 133 buffers cannot hold their runs ahead. Twice or four times the lead for each free buffer changed
nothing beyond the noise. The first run after a start was always the worst, because of page faults; see below.

## What went wrong on the way

- **One scan for each piece.** When clients began to announce a second pass over a file, the rule became worse than before: 20% at 12%
  coverage. Both passes shared one table by block number. With a scan for each contiguous stretch of loads, it was 3.4%.
- **Returning idle memory.** The first touch of the buffers halved `disks sequential` for two seconds (154 to 157 MB/s over the run, against
  173 to 178), and made healthy disks look half as fast to the broker. A hard disk's buffers are now allocated ahead, and kept.
- **Hedged loads on saturated disks** read 1.19 disk bytes a byte, and gave 150 MB/s. Clients now hedge only while the site has spare time.
- **A failed disk counted as flash**, because its errors returned at once, and each error first scanned the piece page by page, for up to 24 s.
  It now reports itself as slow at its first error.
- **Servers were killed for their memory.** In a half-size full-rate run, four of ten servers of a site died: separate write buffers, two
  rebuilds and unreleased heap came on top of the run buffers. Revocations followed, as "slow or unreachable block servers". Writes now borrow run
  buffers, and copies scale with them; two servers still died, with 220 MB of heap. None died in one run with a periodic collection and
  `malloc_trim`, which the server now does when it grows. Which objects made up the 220 MB is not known.

## Still open

- Before fills and repairs were limited to half of the buffers: with 64 buffers, rebuilds and full cores, the half-size run still revoked two jobs in
  its first 90 s.
- A job at a site's whole admitted load loses about 1 s at its start, because runs of 3 MiB deliver 112 MB/s and it needs 139.
