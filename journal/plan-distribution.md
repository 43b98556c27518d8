# Delivering files in the order of the plan

**Problem.** Real runs took 321 to 420 s against a bound of about 180 s, and half of the jobs that missed their rate had read remotely.
In traces, a job without tasks waited for cache space, and began its 8 to 12 s of fills only when another job had ended.

All figures are simulated, with faults, disks at 0.75 and drives at 0.93 of their rates, in steps of 0.5 s (1 s on separate machines).
For speed, a scratch C copy of `Schedule` priced the plans, at 200 moves a simulated second. The product's search makes 50 to 350.

## Result

| One run a seed | Before | After |
| --- | --- | --- |
| `one-machine`, seeds 1 to 16, whose traces guided the work: makespan | 354 s | 349 s (-4.5 ± 4.7) |
| Mounts; seconds after the last read | 12.6; 68 | 13.5; 58 |
| Scans that read remotely, of 13; GB on links | 2.7; 156 | 1.8; 155 |
| `separate-machines`, seeds 1 to 8: makespan | 1,231 s | 1,221 s |
| Scans that read remotely | 5.5 | 4.3 |

**No shorter makespan is shown, and the targets of 313 and 1,117 s are missed. Copies did not fall.** Fewer scans read remotely at an
unchanged makespan; local reads without any timeout had cost 15 s. In a first batch on separate machines, seed 6 hung, as described below,
and the others took 25 s longer than before. The table has the batch after that fix, with the mean of three runs for seed 6; its `one-machine` rows precede the fix.
Seeds 9 to 16 then took 919 to 1,905 s, with a mean of 1,293 s. None of these 18 runs lost a job.

## Why it was removed

Commit 3103606b has the design. Each site kept the files that the plan uses there next, within 85% of its cache, and evicted any other copy for them.
A job without tasks ranked at the time at which it could start, and first once it was admitted.

Three real runs with it gave 33, 6 and 37% of the bound. One wrote 156 GB where the same seed had written 133 to 135. Another, on a host with steal and
with half of a site's servers unreachable, wrote 199 GB in 29 mounts and did not finish. A real full-size run also stalled on cache space.
Other changes landed with it, so none of this is traced to it. But it showed no gain and can add copies, so it is gone. These rules stay:

- A task of a known scan waits for local space while other jobs run. Before, any job's old claim at the site sent it over a link.
- A stalled fill sends a possible scan over a link after half of its time limit, not after 3 s.
- A dataset that exceeds some server of its site does not wait for local space. Datasets of 9 GB waited 30 to 40 s for a cache that holds 8.5 GB.

They were measured together with the deliveries. There the rule for tasks changed the makespan by +3 ± 6 s.
**Without the deliveries, seeds 1 to 16 take 349 s (-5 ± 7), with 1.6 remote scans and 149 GB on links.** So the deliveries added nothing. That version was not simulated at full size.

## Each factor by itself

342 runs of `one-machine` drew their settings at random. The table has a ridge regression with a term for each seed. The residual is 25 s,
mostly from gridlocks, and several factors changed together between batches, so **only effects of over 10 s mean anything**.

| Change | Makespan, s |
| --- | --- |
| Copies between sites in the order of use | -12 ± 6 |
| Deliveries may evict files that a spool keeps | -13 ± 5 |
| No delivery ahead of admission | +10 ± 5 |
| A claimant never evicts later jobs' files | +15 ± 5 |
| The first job of a site is not admitted early for its spooled files | +11 ± 5 |
| No timeout for local space | +15 ± 5, and 0.8 fewer remote scans |
| Twice the price of mounts; twice the weight of turnarounds | +5 ± 2; -6 ± 3 |
| No price for the first result; no expected copies; equal weights of jobs | +8 ± 5; -1 ± 4; -1 ± 4 |
| No moves for a claimant; no early request of all recalls | +2 ± 4; +4 ± 4 |
| Higher prices while jobs still arrive: mounts; space | +5 ± 6; +1 ± 5 |
| The model runs jobs without tasks in one lane | +1 ± 4 |
| The drives wait at the model's capacity | +7 ± 6 |
| Claims follow the plan's order | +4 ± 5; no gain on separate machines either |
| A window of 1.3 tasks a worker | 0 ± 4 |

The first two rows promised 25 s, and the final version has 5. Its deliveries respect claims and reserved output space, which the prototype's did not;
I did not measure whether that is the difference. In later batches of 64 runs:

| Change | Makespan, s |
| --- | --- |
| The model knows that files cannot return to a spool | +7 ± 3 |
| The model uses the capacity that the fullest server leaves | +4 ± 3 |
| A spool keeps the files that are used last, and sends the others to any cache | -1 ± 3 |
| No expected copies in the model | +10 ± 6 |
| Stripes of 7+2 on five hosts, so that a lost disk's blocks spread over all hosts | -4 ± 5 |

**No heuristic was deleted.** The moves for a claimant gain nothing here, but two tests of a full cache without a plan need them.
Each more cautious model added mounts and seeks, and lost more than it saved. Twice the weight of turnarounds, with a higher price of space, split a mount that two jobs should share.

## Two ways to lose jobs, and one hang

- A job that was revoked before its start ended. It now queues again. A running job that is revoked for `link` or `unresponsive` still follows
  `--on-revoke`, because `costage run` has already printed its output.
- Open: an admitted job started while an output waited for its space, and was revoked 8 s later. Returning such a job to the queue after a tenth of
  `server_lost_timeout` fixed that case. It was removed with the deliveries: real saves can be that slow, and each return unpins files and uses an attempt.
  In the real full-size run it unpinned two staged jobs of 108 GB after 9 s, and one of them never ran.
- Evictions to a spool filled it with 11.7 of 12 GB that had no destination. Its drive stopped, admitted jobs waited for that drive, and
  the eviction that would free the spool waited for those jobs. It now waits only for running workers, and kept files leave room for one read.

Open: in 1 of about 60 full-size runs, a job that needs 57 of a site's 61 GB was refused after its files had been read. Its idle plan fits the site, but not every server.

## What stands in the way

- The drive needs about 280 s: 160 of streaming, 68 of mounts, 30 of seeks and 27 idle, of which its failure is 15.
  20,000 further moves on saved models gain 2% of the cost, and other moves or temperatures no more.
- The caches hold less than their 17.6 and 11.8 GB. Uneven servers leave 16.0 and 10.3. After a disk's loss, its host's other disks take its blocks,
  which leaves 12.3 and 7.8 GB until the old files are gone, and then 14.5 and 9.5. Outputs of unfinished task jobs take up to 2 GB at each site.
  So two datasets of 8 GB rarely fit together, and the last jobs without tasks run one after another.
- A job without tasks that runs again for a few starved shares needs its whole dataset. At full size, one waited 1,000 s for 114 GB to repeat 5 of 36 shares.
- A job that is not yet measured is booked like its user's last one. Sequential jobs that need 2 disks waited for 11, one after another.
- On separate machines one seed varies from 1,060 to 1,600 s. The slow runs have full caches, in which a claimant evicts a dataset whose last job has not run.
