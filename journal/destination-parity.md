# Where a recalled file's parity is computed

Problem: each byte should enter a site once, but a mover also sends parity: 12.5% for large files, and 21% for files of 2 MB.

Commit f921dcc sends only data blocks, and then has the first stripe's parity server read them back and write the parity. The
mover reports the replica only after that, since an earlier seal would let one crash block a job. One run each, on 8 cores:

| Figure | The mover sends parity | The destination computes it |
| --- | --- | --- |
| `recalls.stampede`, seed 1: bytes into the worst site for each distinct byte | 1.10 | 1.02 |
| 300 MB in files of 2 MB: link bytes a byte | 1.21 | 1.04 |
| The same: CPU time of the destination's servers; of the movers | 4.0 s; 3.3 s | 6.8 s; 3.3 s |
| `mover --size 1GB` | 262 MB/s | 252 MB/s |
| The same with `--straggler 0.02` | 265 MB/s | 44 MB/s |

The mover keeps sending parity. It is what lets a recall skip a slow server, and the main benchmark lacks CPU time, not link
capacity. Reading the blocks back also doubles the bytes that the site's servers receive. A fallback for stragglers would fix
only the last row. The other design is worth restoring where the archive's links are scarcer than its drives.
