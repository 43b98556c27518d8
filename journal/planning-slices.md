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

The 50 ms target is missed while cold jobs are admitted into full caches: one admission is atomic, and takes up to
130 ms, of which the tombstones for 1,500 victims take up to 55. A whole tick then takes 81 ms at the median.
