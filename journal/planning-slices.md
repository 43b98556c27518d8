# Planning in short slices

Problem: with 1,000 block servers, full caches and 1,000 queued jobs of 1,500 files, a scheduler tick took 260 ms at the
median and up to 1.4 s. A sans-I/O core has no clock, so a slice counts work, and it counted every job as 1.

CPU times are from the cluster model during a burst of 1,000 submissions.

| Change | Before | After |
| --- | --- | --- |
| Sum most eviction victims with NumPy, and only the last ones one by one | 25 ms a selection, up to 112 | 5 ms, up to 14 |
| Create at most 256 replicas a tick | up to 153 ms | up to 40 ms |
| Keep sums of pending replicas, free space and capacity | 3 ms a budget estimate | 0.8 ms |
| Charge a slice for loading, placement, victims, state changes and supervision | 200 ms a slice | 52 ms, p99 125 ms |

A failure on the way: limiting replica creation alone made the slices worse (p90 513 ms), because pending replicas piled
up, and every budget estimate summed them again.

Ordering 10 M replicas for eviction would sort a site's whole cache after each admission. Each site now keeps a pool of
its best candidates, with room for four of the largest waiting job, and each tick merges 65,536 file ids into the pools.
The order is therefore approximate in a large cache. Whether a replica is protected is still decided on the present
state. A heap by use time was rejected, because every change of the queue changes the tiers.

The 50 ms target was still missed while cold jobs were admitted into full caches: one admission was atomic, and took up to
130 ms, of which the tombstones for 1,500 victims took up to 55. A whole tick then took 81 ms at the median.

## Meeting the target

`python -m benchmarks.scheduling.slices` times whole ticks, on a busy 8-core virtual machine. They took 59 ms at the median
and 178 ms at p99. The parts were timed inside the slowest ticks:

| Change | Its part before | After |
| --- | --- | --- |
| Write at most 400 tombstones a tick. Planning pauses meanwhile, and each batch is checked again for protection. | 44 to 51 ms | about 14 ms, in ticks of their own |
| Select an admission's victims once, not for the decision, the commit and the eviction | 27 to 72 ms | 5 to 14 ms |
| Leave a tick's remaining steps to the next tick once half of the budget is used | 25 to 45 ms of staging and supervision before each slice | in ticks of their own |
| Count work in estimated milliseconds, and charge placements, budgets, timelines and release curves | up to 107 ms of decisions | up to 34 ms |

Together they give 20 ms at the median and 41 ms at p99. The longest tick, 85 ms, contained 53 ms of garbage collection.

## After the scheduler's rewrite

The work estimates no longer matched the code, and cannot match every machine. The shell now also gives the core a predicate that becomes true after 20 ms of CPU
time. Simulations leave it false, and so stay deterministic. Each row adds to the previous one; the 8-core machine had other load.

| Change | Median | p99 |
| --- | --- | --- |
| None | 31 to 34 ms | 132 to 152 ms |
| End staging and the slice after 20 ms; check only the recalls that may lack a destination | 24 ms | 121 ms |
| A space check sums all candidates once, instead of searching for victims at each of up to 20 tries | 25 ms | 75 ms |
| Estimate no remote budget for a task job with local tasks (four runs) | 22 to 24 ms | 62 to 82 ms |

The target is still missed. One decision is atomic, and a job that finds no space retries its placement four times for each allowance, a task job twice over.
