# The week at 600 jobs a day

**Problem.** The simulated first user carried 550 jobs a day for two days. The target is 600 over the week, with at most 5% of the turnarounds above 3 h. It is still **missed**.

## The model was wrong

A table of each late job's waits showed that half of their time was spent saving outputs. The model gave a site's spare disk time to recalls first, then to outputs
by the name of their site, and then to fills. It also counted a recall's parity twice. A block server gives turns to each mover, each job's outputs and its fills.
The model now does too. **This is no gain of the product.** One day at 600 jobs, `--step-factor 3`:

| Model | Seed | Mean time to save | p95 |
| --- | --- | --- | --- |
| Before | 1 | 1,338 s | 14,004 s |
| Turns, and parity once | 1 | 80 s | 10,010 s |
| The same | 2 | 54 s | 9,939 s |

Both pass, but a first day starts with empty queues. Later the fills were also shared among their source links, since one link's could wait for ten hours.

## What was tried in the product

Seed 101, weeks that were stopped. Each cell counts the ended jobs that took over 3 h or were revoked. One run each, on versions of the scheduler up to 20 minutes apart.

| Scheduler | After 24 h | 45 h | 72 h |
| --- | --- | --- | --- |
| Unchanged, before the fills were shared | 38 of 596 | 118 of 1,121 | |
| Fills that a running job has bypassed are cancelled; eviction by age | 51 of 588 | | |
| A measured scan through the API may move after 1.5 time limits; eviction by age | 40 of 587 | 122 of 1,121 | |
| The last, and writes count against the reserve for a host | 34 of 610 | 78 of 1,137 | 144 of 1,800 |

- Cancelling fills gains nothing, because a job's end cancels them soon anyway.
- Moving measured scans gains nothing, and a random reader would miss its rate.
- `forecast_disk_count` subtracts the writes from the disks that remain without the largest host. Subtracting only what exceeds that reserve books 11% more, and is the one
  change that helped. It was **not kept**: it still misses, and in real runs of the main benchmark most scans that miss their rate do so beside fills and recalls on disks that are over 80% busy.
  It should be tried again once real scans hold their rate there.

At 600 jobs a day, reads take 89 of the 140 disks, recalls and outputs 22, and fills 14. The drives are 80% busy, and on the first days most late jobs are cold ones at the two small sites.

## Eviction by age

Eviction took all second replicas before any last one. After some days, no popular dataset would be at two sites. A surplus replica now counts as four times as old, and leaves in
one order with the last ones. The first days cannot show this, so the comparison has a third of the datasets and of the cache, and files of 12 GB. Seed 1, 1,000 jobs in 2.5 days:

| Surplus replicas leave | p95 | Hours that jobs waited for fills | Scans with remote reads | Recalled |
| --- | --- | --- | --- | --- |
| First | 10,053 s | 479 | 182 | 308 TB |
| By age (kept) | **6,749 s** | 88 | 96 | 330 TB |

The factors 2 and 1 gave 6,598 and 6,610 s, but recalled 336 and 350 TB, and the drives are the next limit. The simulated `steady` workload at 720 jobs an hour is unchanged on four seeds.

## Where it stands

With the kept changes, 550 jobs a day pass two days of seed 101 (3.8% late or revoked), but not four (6.6% after 93 h). So two days are too short a test. From the
third day, more jobs at the small sites wait for fills. A broker's failover also forgets when files were last read, so their second replicas leave first again; that effect was not measured.

## Speed

A simulated day takes 5 to 10 minutes, so a week still takes about an hour. The profile is flat: planning rounds 35 to 42% (2.5 ms for each waiting job, every step), the
read plan and its deliveries up to 14%, reports 10 to 13%, and eviction's scan 5 to 7%. Filling the caches takes a minute. Freezing the garbage collector changed nothing.
