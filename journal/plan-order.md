# Starting jobs in the order of the read plan

**Problem.** The read plan chose the mounts on a model with one pooled cache, and jobs then took space and disk time in the order of fair share.
Traces showed a site's cache full of files for jobs that ran 200 s later, task jobs on five datasets at once, and files read two or three times.

All figures are simulated makespans with faults, in steps of 0.4 s (0.5 s on separate machines). One run varies by 6%, so the difference of two means of
20 seeds has a standard error of about 2%. **Most single changes are below that.**

## Result

| | Before | After | |
| --- | --- | --- | --- |
| `one-machine`, seeds 21 to 40, which chose nothing | 358 s, 15.0 mounts | 347 s, 12.7 mounts | -3% |
| Seeds 1 to 16, whose traces guided the work, before `scan_rate` was booked (before: steps of 0.25 s) | 363 s | 335 s | -8% |
| `separate-machines`, seeds 1 to 6 | 1,441 s | 1,354 s | -6% |
| `week`, 240 jobs of seed 1: mean and p95 turnaround, after the first four changes | 2,675 and 7,199 s | 2,618 and 6,963 s | |

**The targets of 313 s and 1,117 s are missed.**

## Changes

| Change | Its own effect | Kept |
| --- | --- | --- |
| The plan also orders files that are on disk, and the queue follows it while a site's jobs exceed its cache | -3.1 ± 1.9% | yes |
| A job that claims space moves later jobs' files to another site | -2.7 ± 2.0% | yes |
| The model has each site's cache and link, and each task job's width | +1.2 ± 2.0% for the caches | yes: the order needs start times |
| Run times of task jobs come from their slot time, and none from before a failover | Predictions had been up to 2.5 times too long; no visible gain | yes |
| An output moves a waiting job's file before it evicts it, and a new leader continues the mounted cartridge | 350 to 341 s, 1.1 fewer mounts | yes |
| Full sites exchange datasets | 341 to 339 s; it answers a standstill of 275 s on separate machines | yes |
| No eviction of later jobs' files while others run | 341 to 351 s; one seed 508 s | no |
| A cost of nearly only the makespan | 350 to 360 s | no |
| Twice the weight of the mean turnaround, 40 seeds | 343 to 347 s | no |
| Jobs without the mount do not wait for local space | 350 to 338 s, with 4.6 remote scans instead of about 2 | no: remote scans missed their rate in a real run |
| Four times the search; smaller groups; other fractions of the caches; later deliveries | each within its error of 2% | no; the search was halved |

The first three rows and the last come from 80 runs with 14 random factors. That was too few, and reading traces found more than fitting did.
No heuristic was deleted: the two removals above cost time, and the others were not measured alone.

## What went wrong

- The first moves copied files and left their sources. The copies were then surplus, so the next moves evicted them, for ever.
- The first model let a second job start on a shared group before the group had arrived, and so ranked it first.

## What stands in the way

Without faults the plan predicts 312 s at second 85, and the run takes 312 s. So jobs do follow the plan, and faults add about 30 s, of which the drive's is 15.
The search has converged: 20,000 further moves on saved models gain 1% of the cost. The rest is in the model's constraints. From the states of eight seeds at second 85:

| Model | Predicted makespan, without later faults |
| --- | --- |
| The plan in use | 308 s |
| Optimized for the makespan alone | 294 s |
| And ten times the links; twice the slots and disks; ten times each site's cache | 288; 283; 278 s |
| And no limit on any space | 275 s |

So even unlimited space leaves about 290 s with the drive's failure. The first 85 s are the other loss: their mounts serve few jobs, since most have not arrived.
The largest remaining constraint is a site's cache, which a job without tasks holds from its first delivery to its last exit.

The model lets waiting files move freely among caches and spools, but nothing moves into a spool. So a spool can hold files that are needed sooner
than those that fill a cache, and a job then evicts the latter. About 2% of the bytes are still read twice, and 10% on separate machines.
There one cartridge still has one drive, and a dataset takes up to 90% of a cache, so its staging overlaps no run.
