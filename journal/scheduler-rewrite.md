# The scheduler's rewrite, and the simulation that guided it

The release scheduled whole jobs by network bytes (faults B5, C1 to C8, C11, C13). The rewrite makes one pass in
fair-share order, with the task as the unit and disk time as a resource. All figures here are simulated.

## The simulation

Commit 74cb5cd runs it over the release: put 8d81a88's `src` first on `PYTHONPATH` and run
`python -m benchmarks.simulation.release`. That commit's disks served writes before reads, which was wrong; the figures
below use the later `sites.py` and `network.py`, except where noted.

One real run of the release was available for comparison (one machine, seed 1, no faults; the earlier disk model):

| | Real | Simulated |
| --- | --- | --- |
| Last tape read | 339 s | 376 s (+11%) |
| Idle drive | 98 s | 103 s |
| Mounts, seeks | 10, 38 | 13, 39 |
| Last completion | 385 s, and one job unfinished at 600 s | 420 s |
| Jobs on rate, revoked | 10, 5 | 21, 0 |
| Fraction of the bound | 12.5% | 34.5% |

So it predicts the schedule within about 10%, but not the on-rate share: it assumes 170 MB/s a disk, and that run got 50.

## Results

One machine with faults, seeds 101 to 103, as a fraction of the bound. **The target of 80% is missed.**

| Release | Rewrite, no tasks | Rewrite, half with tasks |
| --- | --- | --- |
| 31, 37, 40% (8 revoked) | 47, 39, 44% | 65, 53, 58% |

The rewrite kept every job on rate. With tasks its mean 299 s hold 70 s of mounts, 27 of seeks, 25 idle (15 are the drive
failure) and 31 after the last read. Cache space is the limit: scattered datasets span up to five of six cartridges, so
mounting each once would hold most of 60 GB in 29 GB. One failed disk also took a quarter of a site's capacity.

On separate machines the same seeds give 50, 39 and 39% with tasks, and 38, 22 and 38% without. The drives idle for
over 40% of the time, because one dataset can take most of the caches. Moving misplaced replicas, and starting first a
staged job that pins half of a cache, together gained 3 points and ended five refusals. Two jobs are still revoked: an
overrun (seed 103, with tasks), and one whose staging stalls behind its own misplaced replicas (seed 102, without).

The first user, seed 101. Turnarounds count only completed jobs, which favors the release.

| | Revoked | On rate | Mean, p95 of all jobs | Mean, p95 of cold jobs |
| --- | --- | --- | --- | --- |
| Release, a week, earlier disk model | 630 of 2,800 | 69% | 1,955, 5,892 s | 5,179, 7,474 s |
| Release, two days | 138 of 800 | 72% | 1,973, 6,080 s | 5,467, 8,379 s |
| Rewrite, two days, half with tasks | 7 of 800 | 99% | 3,630, 11,408 s | with tasks 5,353, 9,379 s |

Jobs now wait for disk time instead of being revoked, and one drive for each cartridge bounds a cold job. The target of
20% less turnaround is missed. The remaining revocations were not examined.

## What was tried

Means of seeds 1 to 8, one machine, faults, half with tasks. Differences of a point or two are within the noise.

| Change | Of the bound | Mounts | Idle | Kept |
| --- | --- | --- | --- | --- |
| Greedy cartridge choice with a banker's check (seed 1 only) | 39.5% | 80 s | 104 s | no |
| Job by job, no search | 41.4% | 136 s | 74 s | no |
| Annealing over mounts, with cache space in the model | 45.2% | 102 s | 51 s | yes |
| Cautious first costs, and no admission around the plan: 93 to 98% on rate, no revocation | 44.7% | 106 s | 84 s | yes |
| Reserve output space only for the pinned tasks | 47.5% | 109 s | 53 s | yes |
| And prefer remote reads to second replicas in a scarce cache: 95% on rate | 47.4% | 106 s | 45 s | no |
| And a price on each mount | 47.5% | 78 s | 67 s | yes |
| And a narrower stripe after a disk's loss | 48.0% | 66 s | 69 s | yes |
| And a higher annealing temperature | 48.5% | 69 s | 61 s | yes |

The last three were measured with the remote preference still on, and are kept for halving the mounts, not for goodput.
The first guess was that no search is needed. That holds at real sizes, where it does not run.

## Open

- Planning slices with full caches at the design target take 35 ms at the median, but 197 ms at p99 and 726 ms at most
  (beside tests on the same machine). The exact space check, tried for several sites and budgets, dominates.
- A congested link is only remembered for a time, not probed, so a later job can still start on it.
