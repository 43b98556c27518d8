# Slow fills and a full cache

Problem: real runs took about 20 s longer than the cluster model (`tape-plan.md`), and their last jobs started long after
the last tape read.

## The causes

The first guess was a weak search. On four models saved at 39 s, 25,000 moves of annealing, also on the makespan alone,
gained 0 to 2 s. The plan was good, but it slipped by 16 s while it was carried out.

A trace of every copy in a real run (seed 303) showed why. The model gave fills the whole link. Beside the straggler, real
copies took 2 to 6 s instead of 0.6 s, single ones 10 s, and a job waited for its slowest file. Repairs took up to half of
a site's fill rate, and a mixed plan's booking leaves fills little of its link. Drives also lost 3 to 4 s between files.
The model now has the limits on fills and the slow fills. With the limits alone, a full cache costs it 6 points, not 2.

## Method

A run's result varies by 2 to 3.5 points with any change, so comparing variants one by one on 16 seeds finds little.
`benchmarks.scheduling.factorial` draws all values at random in each run and fits their effects. Figures are points of the
bound, with the standard error. The model changed between the experiments.

| Change | Runs | Its own gain | Decision |
| --- | --- | --- | --- |
| Admit a job when it would wait 3 fill times after staging, not 1.5; then 8 | 65; 72 | 2.3 ± 0.7; 1.2 ± 0.7 | Kept. The guess had been that early pins waste the cache. |
| Start without late fills, and read those files remotely | 65 | 1.7 ± 0.7 | Kept. |
| Read only the workers' later files remotely; at 0.3 of the price | 154 | 0.7; 2.2 ± 0.8 | Kept at 0.25. |
| Count the slots that a large job makes unusable in a site's load | 154 | 1.7 ± 0.7 | Kept. |
| A cost for files that two sites hold at once | 154; 142 | 0.9 ± 0.6; 0.6 ± 0.4 | Kept. |
| 800 search moves instead of 2,000 | 142 | 0.8 ± 0.4 | Kept, for the broker's CPU time. |
| Keep no space for the next jobs' fills | 154 | 1.1 ± 0.7 | That code is deleted. |
| Drives wait one mount time for space instead of four | 154 | -1.2 ± 0.6 | The wait now restarts whenever any drive finds space. |
| Place recalls by a forecast of each site's space (0f2e652) | 154; 142; 65 | 0.0 to 0.1 | Dropped. |
| Simulate each site's pins and fills in the search (0f2e652), with 0.95 of its space; 1.25; 1.25 | 24; 142; 65 | -1.8; 0.7 ± 0.4; 0.1 ± 0.7 | Dropped. |
| Avoid sites whose files wait in the movers' spools (0f2e652) | 142 | -0.1 ± 0.4 | Dropped. |
| Admit by the planned start time (0f2e652) | 142 | -0.5 ± 0.4 | Dropped. |
| Run a site's jobs on one dataset together (5a3304d) | 154 | -0.7 ± 0.7 | Dropped. |
| Fill ahead for jobs that wait for slots (5a3304d) | 154 | -0.2 to -0.6 ± 0.8 | Dropped. |
| Other weights while jobs still arrive (5a3304d) | 154 | 0.3 ± 0.6 | Dropped. |
| No cost for the pins of admitted jobs | 72 | 0.2 ± 0.7 | That code is deleted. |
| Three times the cost of a mount | 154; 72 | -0.5; -0.7 ± 0.7 | It gives `drive_use` 2 points. Now 1.4 times, and more where slots are plentiful. |

Old and new scheduler in the final model, on seeds that chose nothing, with the mean p95 and maximum turnaround in seconds:

| | Tape-bound (12 seeds) | Slot-bound (3) | Link-bound (3) | Cache-bound (3) |
| --- | --- | --- | --- | --- |
| Before (440ef35) | 63.2%, 116, 132 | 54.5%, 172, 190 | 31.4%, 293, 312 | 52.8%, 151, 173 |
| After (f1edd5c) | 68.7%, 109, 123 | 54.1%, 162, 190 | 29.9%, 305, 339 | 59.2%, 133, 159 |

## On real processes

One run each on 8 cores of an idle 32-core virtual machine: the makespan, the jobs on-rate of 60, and the fraction of the bound.

| Version | Seed 301 | Seed 302 | Seed 303 |
| --- | --- | --- | --- |
| Later files remote, at half the price (0f2e652) | 153 s, 58, 65% | | 159 s, 58, 58% |
| The same at a tenth of the price | 164 s, 57, 60% | 122 s, 58, 62% | |
| Final (f1edd5c), which also has faster fills and movers | 143 s, 56, 67% | 123 s, 56, 60% | 161 s, 56, 55% |

So these runs confirm the second half of the model's gain on one seed of three. Half of the jobs now read some files
remotely, and they account for at least 7 of the 12 that missed their rate. In seed 303, nine jobs
each need more than half of one site's slots and run one after another, which the bound ignores.

## What it costs

In `benchmarks.sizing`, the maximum turnaround of a week rose from 3.3 to 4.6 h with 6 drives and from 8.8 to 13.9 h with 4,
and the p95 by at most 0.2 h. The earlier figures predate `tape-plan.md`, so either change may be the cause.

## Not built

- Starting before the last files have left tape. A worker's first file is nearly always among the last on a cartridge, so
  even with exact knowledge a job could start only 1.1 s earlier on average (seeds 1 to 5). A drive failure would starve it.
- Dropping the parity of replicas that are only retained. They take a tenth of the cache in mid-run, so it would free under 2%.
- Links in the search. When links are scarcest, the drives are idle for half of the run.
