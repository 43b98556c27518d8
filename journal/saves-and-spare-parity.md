# Saves at full sites, and files without spare parity

All makespans are simulated, one run a seed, with a scratch C copy of `Schedule`. A changed decision moves a full-size run by about 100 s, and one on one machine by 25 s.
The simulation is deterministic, so a rule that never applies in a seed gives the same figure.

## The repeated recall of seed 108

Two commits each repeated a recall within its window. A real run with kept logs showed why:

| Second | Event |
| --- | --- |
| 91 to 108 | A host at east reboots. It has two of each stripe's ten blocks, as many as the parity. |
| 107 | The drive reads a file, which is sealed without those blocks. |
| 117 | A disk of another host fails, before the rebuild. Readers of the file starve. |
| 180 | The file is recalled again, with the cause `copies_lost`. |

So the stripes with that disk had seven of the eight necessary blocks, and the promise permits the recall. The pieces were not inspected; this follows from the logs' times.
A mover kept such a file only until its next read needed the space, and [spool copies](spool-copies.md) keep the spool full.

| Option | Verdict |
| --- | --- |
| No writes to a site without spare parity | Not built. Its jobs would wait for `server_lost_timeout` after each failure of a host. |
| A faster rebuild | Not built. The disk may also fail while the host is down. |
| The mover reports such files, and the broker keeps them in up to half of the spool while repairs are pending | Chosen. The drive's buffer shrinks by as much. |

The first version repeated two recalls in its real run. A new leader released the files at the mover's first report, before its first round knew of the queued jobs; a test reproduces that.
Those two files were also delivered before the host counted as unreachable. With both gaps closed, a third run repeated nothing in its first 300 s, which cover all of the faults.
It does not show whether a file was lost and delivered again. All three runs shared a machine at over 90% of its CPU time, so their figures are void.

| Mean makespan, s | With the reserved part of the spool | Without |
| --- | --- | --- |
| One machine, seeds 1 to 11 | 359 | 351 |
| Full size, seeds 9 to 18 | 1,225 | 1,273 |

Both columns also had the first two rejected rules below. The simulation repairs at once, so a real spool stays smaller for longer.

**A permitted repeat is still possible** if such files exceed half of a spool, or if a fill wrote the replica and its source was then evicted.
Readers of a lost file also still wait until the failed disk counts as lost.

## Saves

In the [full-size run](full-size-runs.md#the-main-benchmark-again), a save evicted a file of the next job, since cached files took freed space again before its next request.

- The space now stays reserved until the upload has its replicas, or for 10 s after its last request. That includes a save that waits for moves.
- After 10 s, a job's files may move into the space of a later job at another site. Only the site whose moves have stalled evicts needed files.
- The source of a finished move leaves at once. While it stayed, the copy was surplus too, and the next move evicted it.

The simulated client used a new upload id for each request, which hid the first fix. Its workers now also stop after four pending saves, as real ones do. An exited worker holds no slot in either.
Tests show the changes, but the simulated benchmark shows no gain: with them and the spool's reserve, the full-size seeds 1, 2, 3, 5 and 6 take 1,358 s instead of 1,294 s. None has run at full size.

## A job that exceeds its site's cache

Four of the slowest traces had one stall. A job at west needed about 110 GB, and all of its files were on disk. It claimed space for its plan for empty caches, which puts the first shares at its site.
West held as many of its files, but other ones, and all sites were too full for the exchange. After minutes another job evicted the files. A site now takes the shares of which it has the most.

| Mean full-size makespan, s | Before | After |
| --- | --- | --- |
| Seed 15, whose trace guided the change, with its first version | 1,824 | 1,386 |
| Seeds 19 to 25 and 27 to 32, which chose nothing | 1,181 | 1,159 |

The second difference is 23 ± 19 s.

## What failed

| Rule | Full size, seeds 1 to 8 | Seeds 9 to 18 |
| --- | --- | --- |
| A claimant keeps its position in the plan's order, instead of going first | -54 s | +21 s |
| The drives deliver only urgent files during an exchange | -37 s | -4 s |
| A claim yields to a complete job that the plan runs earlier | +39 s | |
| A stalled exchange evicts 5% of its site | +36 s | |
| Other jobs may use the free space that a claimant does not need | -18 s | |
| Later jobs must not delay the first one's expected start | A standstill on one machine, since bookings blocked each other | |

The first column is a regression over 68 runs with random rules. Its errors of 15 s were misleading, because many runs were identical. On one machine none of the first five changed the mean by over 3 s.
Later admission, earlier deliveries, and writes that count against the reserve for a host had too few runs for a verdict.

**The targets are still missed.** The simulation takes about 355 s on one machine, where 55% needs 325 s. No rule here reduced the mounts or the bytes written, and none was deleted.
