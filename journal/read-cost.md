# The cost of a read with one I/O thread

This continues `read-efficiency.md` after the direct reader's deletion. All figures are from one 8-core virtual machine, whose speed
drifted by 20% or more, so only alternating runs are compared. Both targets are missed.

## One cached reader

The I/O thread limits the rate: it is 90% busy, and the reader 39%. A raw socket takes about 200 µs a block, so 70% allows 290 µs.

| I/O thread, for one block | µs |
| --- | --- |
| The socket's copy, into memory that another core last used | 155 |
| Other kernel work: acknowledgements, requests, wake-ups | 80 |
| Interpreter, with about 120 calls in the planner alone | 125 |
| Verification | 40 |

| Change | GB/s without and with, medians of 4 to 7 runs | Kept |
| --- | --- | --- |
| No verification, as a bound | 2.75, 3.43 | |
| The reader verifies in its own thread | 2.66, 2.87 | Above 1.5 GB/s |
| That, and fewer calls in the planner | 3.12, 3.60 | Yes |
| A short path for a read that continues a scan | 2.24, 2.21 | For paced reads |
| Refill the pipeline in batches | Within the noise | Yes |
| Wake the reader once a loop iteration; send no request for a block that is due | Within the noise | No |
| Plan all replies of a loop iteration together | 2.75, 2.38: blocks leave the cache before their verification | No |
| 12 or 64 blocks in flight; smaller steps of the window | Within the noise | No |

We expected a flushed L2 cache to explain the interpreter's time, but planning in batches was no faster without verification either.
Running the planner in the caller's thread would take about 415 µs by this table, so it was not built. Only a second protocol client
that bypasses the planner has reached 70%: the release gets 71, 88 and 114% here, in runs that alternated with our 55, 51 and 58%.
It gains nothing for a worker at 50 MB/s, so we kept one client.

Sparse reads have the same cause: 0.38 to 0.60 of XCache's rate, against the release's 0.64 to 1.08. Verifying a whole reply in one pass
gained nothing and was dropped. Probing the page cache once a request, not twice an extent, left the rate within the noise.

## Paced reads

`disks cpu` counts every process on the servers' and the workers' hosts. That includes the benchmark's own pacing and checking, the
agent, a broker and etcd, but not the disk model. The definition is unchanged. With files of 600 MB:

| CPU-s/GB, when the total was 2.2 | Measured | Not reducible in Python |
| --- | --- | --- |
| The worker's thread | 0.56 | 0.36: the same worker on a file in its own memory |
| The I/O thread | 0.54 | 0.24: the kernel and verification |
| Block servers | 1.06 | 0.50: the kernel, with the network's software path |
| Agent, broker and supervisors | 0.10 | |

So this machine's floor is about 1.1, above the target. The rest is a flat profile of code that runs once in 20 ms.

| Change | Gain, CPU-s/GB | Kept |
| --- | --- | --- |
| The short path for a read that continues a scan | 0.04 | Yes |
| Reviews share their wake-ups, a third as many | 0.06, measured together with fewer pings | Without the latter |
| The window moves 0.5 s at a time, so a server wakes once for three blocks | Servers gain 0.08, the I/O thread loses as much | No |
| 0.65 s of blocks in flight, refilled in batches | 0.07, but waits rose from 4.9 to 6% | No |

`sendfile` from the run buffers would save the servers' copy, about 0.2. It was not built: a buffer could be reused while a socket still
refers to it. The total returned to 3.1 when servers began to time their runs; 17% of their interpreter time now chooses the next run,
and the machine had also slowed by about 15%.

## Size

| Lines | Release | Now |
| --- | --- | --- |
| Client: files, scans, buffers, lookups | 1,843 | 1,771 |
| Transfer and the block protocol | 2,311 | 2,289 |
| The block server's network side | 1,482 | 1,538 |
| Heads, probes, and the mount's prefetching | 481 | 171 |
| Total | 6,117 | 5,769 |

There is one protocol client (`BlockConnection`), one `TokenBucket`, and one client buffer (`Window`; a file also keeps the pages of its
last small read). Placement is computed only in `model/striping`, whose `bulk.py` repeats the sizes for arrays of files.
`protocol/` still has modules where the design has the packages `block/`, `rpc/`, `api/` and `auth/`.
