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
