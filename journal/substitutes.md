# Copies of a slow server's blocks

Problem: with one of 40 servers at 20% and 85% load, random and sparse readers of large files wait 20 to 34%. A read around
the straggler needs eight servers, so the load becomes 98% (`prefetching.md`).

A copy costs the same eight reads, once. So no design with 8+1 parity helps data that is read only once. Popular datasets
are read many times, though, and a disk can stay slow for hours.

| Option | Decision |
| --- | --- |
| Move the slow server's cells, as a drain does | Not built. It rewrites the whole disk, and each stripe has no reachable redundancy until its block is rebuilt. A straggler that moves would leave two blocks of a stripe missing. |
| Restripe the files of running jobs into a layout without that server | Not built. It writes 45 times the bytes that are on the straggler, and needs space for a second copy. |
| The agent orders copies of the pinned files' blocks, and lookups list them | Not built. It copies blocks that nobody reads, and clients learn of each copy only at their next lookup. |
| Chosen: a computed substitute, filled by misses | No control state, and no promise depends on a copy. A miss costs one round trip. |

A substitute rebuilds one block at a time at repair priority, and reads its operands one after another. A straggler that
recovers needs no message: clients stop asking, so rebuilding stops.

## Results

`python -m benchmarks.reading.straggler --loads 0.85 --file-size 80MB --file-count 50 --policies parity both`, one run each on
an idle 32-core virtual machine. The workers read each byte four to five times. The cells are the slowest and the median wait.

| Case | Parity alone | With substitutes |
| --- | --- | --- |
| Random, fixed straggler, 40 s, 8 cores | 19.7%, 10.7% | 13.3%, 8.3% |
| Random, straggler that moves every 5 s | 17.3%, 11.9% | 17.8%, 11.9% |
| Sparse, fixed straggler, 60 s, 16 cores | 12.9%, 9.7% | 12.9%, 9.3% |

The target of 2% is missed. At 98% load, the spare capacity that builds the copies hardly exists until they do, so the gain
needs a slowdown that lasts longer than these runs.

Runs at a quarter of the rates on a loaded machine show the final state: once all copies existed, the mean wait of each 5 s
was 2 to 11%, against 13 to 16% without. They do not show how soon. We first took their 25 s for the time to converge, but in the
runs that we checked the job had been revoked, and repairs precede a revoked job's reads.

| Attempt to converge sooner | Result |
| --- | --- |
| Rebuild at reserved priority, up to 8% of each server | Complete in about 20 s, during which the mean wait was up to 37% (CPU-bound). Rejected: with data that is read once, that load on reserved readers would never end. |
| Three rebuilds at a time, so that none waits behind the busiest server | Two runs were inconclusive, for the same reason. Not kept. |
