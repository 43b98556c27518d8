# What limits a rebuild

The target is 150 MB/s beside readers. **It is missed**, and the benchmark had overstated the rate.

## The benchmark ended early

A destination server usually has a piece of the file already, so its commit copies the incoming blocks to that piece. The benchmark counted both
copies, and so ended before the rebuild did: by 1.5 s of 22 with the present code, and by at least 1.2 s of 14 with the first prototype below.
It now counts committed pieces. The earlier figures of 65 to 89 MB/s have this error.

## Roofline

Five hosts with two blocks of each stripe leave only the lost disk's neighbors as destinations: three disks at the default size.
Each writes 430 MB and reads about 340 MB of operands, which takes 4.7 s in whole runs. Readers leave it 55 to 65% of its time, and the first write comes
2 s after the timeout. So **about 115 to 135 MB/s is the limit** there, by estimate. Today's commit writes, reads and writes each byte again.

## A prototype

Commit 28c1b517 rebuilds run by run, and its successor reverts it. It adds each operand to its result on arrival, so sources free whole runs and no disk waits for another.
All runs had five cores of a busy machine, and one reader and one file of 1 GB for each disk. Each figure is one run.

| Version | 12 disks, one destination: MB/s; slowest reader's wait | 15 disks, two destinations |
| --- | --- | --- |
| The present code | 62 by the former count; 4.0% | 45, 43; 1.6, 1.2% |
| By runs, with one commit for each file | 102 by the former count; 0.7% | |
| A commit for each run, from the page cache | 64; 1.7% (one coordinator had two files, and took 5 s longer) | 52, 57; 5.3, 3.6% |
| The same as a scheduled disk operation | | 46; 1.8% |

I expected the sources to be the limit, since their runs had 7 blocks and their disks were 30% idle. The destinations were: 80% busy, against a mean of 54%.
Concurrent commits took up to 4.6 s each. Scheduled, one took 0.15 to 0.3 s for a run that the disk writes in 0.1 s.

The next step is to append a repair's blocks to the piece in place, through the run buffers. The index then needs a place that the append does not overwrite,
and a crash must not expose uncommitted blocks. With that, the prototype's reads are worth restoring.

## A merge passed over each run twice

Scheduled merges had lowered the rate with 15 disks from 43 to 45 MB/s to 38 or 39. On one modelled disk, a merged run took 0.32 s where a read and a write take 0.19.
The scheduled read left out the page of each block's tags, and the merge then read those 16 pages one by one, which takes as long as the run.

| Five runs on one disk | Disk time, s |
| --- | --- |
| Before | 1.75, 1.71 |
| **The read includes the tags** | 1.13 |
| Also, only the last run syncs the index | 1.05; not kept, because a power failure between runs would cost a scan of the piece |

The benchmark with 15 disks then gave 41 and 43 MB/s on a busy machine, with readers waiting 1.4%. A destination disk is still always busy: of 30 s, its readers take 12.5,
merges 10.5, the first write 4 and operands 3.3. So the append in place remains the only way to the target.
