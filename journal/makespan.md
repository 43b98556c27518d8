# The makespan at full rate

The makespan was twice the bound, and the drive streamed for 40% of it. **The target of 1.2 times the bound is missed.** Figures
are simulated unless marked real.

## What limits it

The first guess was cache space alone. One machine, seeds 1 to 8, half with tasks, before any change:

| Variant | Makespan, for a bound of 182 s |
| --- | --- |
| Outputs take no space, as the simulation used to assume | 359 s |
| Outputs take space | 388 s |
| And each job's disk cost is known in advance | 370 s |
| No failed disk; no faults | 361 s; 353 s |
| 1.25 times the cache; four times | 347 s; 312 s |
| Four times the cache, and known costs | 287 s |

So this scheduler needs 1.6 times the bound even with ample space. The bound omits the drive failure and the run after the last
read; with them it is 1.21 times as long, and 1.42 on separate machines. It also omits seeks, and the mounts that are repeated
because jobs arrive during the first 75 s. East's bookable disk time is nearly as scarce as tape.

## Method

One run varies by 7% with any change. Each experiment therefore drew all of its values at random for 128 to 383 runs on seeds 1 to
24, with and without tasks, and fitted their effects. Those runs used steps of 0.25 s and skipped start estimates. Standard errors
are 0.7 to 1.9 points; several figures come from several experiments. Most rejected variants were a few lines, and were not committed.

| Change | Makespan | Kept |
| --- | --- | --- |
| Read up to 30 s ahead into the spool, without cache space | -9.1, -6.9% | yes |
| A price on held space in the plan; three times that price | -4.3, -7.7%; -0.1, +0.5% | yes; no |
| More weight on mean turnaround, from 0.1 to 1.5 in steps | -3.9, -3.9, -1.1, -2.3% | yes |
| A file that two sites read counts 1.35 to 1.5 times; 1.9 times | -3.5, -3.0%; +3.0% | yes; no |
| A mount price of 2.5 instead of 0.7 to 1; of 6 | -1.1, +2.3, -4.8%; +3.3% | yes; no |
| Plan on 72%; on 95 to 97% of the caches, instead of 80 to 85% | +3.8%; +3.3, +0.5% | no |
| An unmeasured job's uncertain disk time may use the reserve for a host | -3.8, -4.3% | yes |
| Admit a job only one staging time ahead, not four; twelve | +3.6, +3.1%; +0.6% | no |
| A save waits 10 s before it evicts a queued job's retained file; such files go last | -1.2%; -0.7% | yes: a deferral lasts a day |
| Read in place instead of filling a scarce cache | +3.1, +2.4% | no |
| Queue order: whole jobs before task jobs; cached jobs first; the plan's order | -1.8, -1.8, +0.2%; -1.2, +0.8%; +0.7% | no |
| Staged jobs go first; a later mount leaves space for earlier ones | -1.0, +0.1%; +0.6% | deleted |
| No protection of the first waiting job; fewer claims on space | 0.0%; +0.8% | no |
| Four times the search; five times its temperature | -0.5%; -0.5% | no |
| Move the files that are needed last to another site; send those there first | -1.3, 0.0%; +1.6, +0.6% | no |
| Windows of 1.2 tasks a worker instead of 2 | -0.2% | no |
| Each site's cache in the plan's model (commit "Model each site's cache in the read plan") | -3.1, -1.0% | no |

The spool buffer is space beyond the benchmark's caches. It is bounded by the 30 s that [the peer's origin](full-rate-xcache.md) has,
though the default spool would hold all of the benchmark's data. By itself it gained 2%: a plan that pooled spools and caches held
15 GB for minutes, and left running jobs 8 GB. It paid only once the model kept the two apart and priced held space.

## Local reads

In real runs many jobs that missed their rate read remotely. That column of the report was wrong for task jobs and for jobs that were
saving, so the evidence is weak; with it corrected, two local scans were revoked too. A remote scan on the mount does move its whole
span over the link in each pass.

| A job waits for local space | Makespan | Scans with remote reads, of 13 |
| --- | --- | --- |
| Tasks that may be sparse | -1.0% | -2.0 |
| Whole jobs that may be sparse, for 0.3 or 1 time limit | +9.8% | -2.4 |
| One time limit instead of 0.3 | +9.4, +8.7% | -1.7, -1.9 |
| Both kinds, for half of a time limit | +6.1% | -2.4 |
| And only if enough pinned space will be released (not kept) | -1.6% | +0.1 |

If nine of ten remote scans miss their rate, waiting with whole jobs about breaks even. It is kept, for half of a time limit, because
a revocation costs a user more than a delay. Shorten it once remote scans hold their rate.

Waiting for each worker's first file kept 3.5 more of 60 small-file jobs on rate at no cost, but cost 6.3% at full rate. So it applies
only where 12 round trips exceed 2% of the run time.

## Results

The mean makespan of seeds 1 to 8 with faults: half of the jobs with tasks, then none. Such a mean varies by about 3%.

| | One machine (bound 182 s) | Separate machines (bound 529 s) |
| --- | --- | --- |
| Before, while outputs took no space | 359, 497 s; 2 jobs not completed | 1,313, 1,873 s; 16 not completed |
| Before | 388 s with tasks; 6 not completed | |
| Without local reads for whole jobs | 338, 387 s; 1 revoked | 1,190, 1,497 s; all completed |
| Final | 372, 433 s; all completed | 1,326, 1,611 s; all completed |

Seeds 101 to 103 end at 2.1 and 2.4 times the bound on one machine, and at 2.7 and 3.2 on separate ones, with all jobs completed. There
tape amplification is 1.2 to 1.3, since files of waiting jobs are evicted and read again after their window.

`--scale full-cache` leaves drives and slots both idle for 0.7% of the time. One real run, at an eighth of the sizes and rates, gave
**3.8%** against a target of 2%.

**The target for cold task jobs is missed too.** In the first user's two days, revocations fell from 7 to 1, but their mean and p95
turnaround are 5,769 and 13,994 s, against 5,353 and 9,379 s before, and 5,467 and 8,379 s for the release's completed jobs. One drive needs
about 5,000 s for such a dataset. The rise was not examined; the two sites of 20 disks are loaded beyond what they can book.

## The simulation against real runs

The release's simulated 31 to 40% were really 2 to 8%. Its disks gave 57 to 75 MB/s instead of 170, and its scans waited 38 to 96%.
The simulation moves no bytes, so these are inputs now. It also gave outputs no space, and launched jobs in 0.4 s instead of 1.1 s.
[Sizing](../docs/sizing.md) has its remaining error.

## Standstills

On separate machines, real jobs waited for ever beside 99 GB of evictable files. The simulation did not repeat that run, but showed
stalls of up to 11 minutes that ended in revocations. Each cause has a test in `test_full_cache.py` or a simulator seed.

| Cause | Fix |
| --- | --- |
| The job with the claim on space counted on the end of a task job that could not run | A wait is expected to last as long again, and an idle cluster evicts at once |
| A forced admission pinned space that its files would never fit | It is checked for each server, and evicts in steps |
| Outputs took the space of an admitted job | The job queues again |
| A save waited for the pins of its own job, or of a long one | Pins end with the workers, and are revoked after `server_lost_timeout` |
| A job's fills waited behind others, which counted as stopped staging | It keeps its turn while its site seals replicas |
| Buffered files filled a spool disk smaller than `spool_capacity` | The buffer empties when a mover stops reading |
