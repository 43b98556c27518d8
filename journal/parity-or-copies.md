# Parity or copies, and the block size

The slowest worker's wait in `python -m benchmarks.reading.straggler --loads 0.85 --duration 40`: 400 workers on 40
servers, one run each on an idle 8-core virtual machine. The bytes sent for each requested byte are in parentheses; whole
pages alone account for 1.02 (random) and 1.26 (sparse).

| Layout | Space | Random, 1 straggler | Random, 3 | Sparse, 1 | Sparse, 3 |
| --- | --- | --- | --- | --- | --- |
| 8+1 | 1.125 | 18.4% (1.19) | 49.1% (1.35) | 22.4% (1.46) | not run |
| Two scattered copies, `--data-count 1` | 2 | 2.8% (1.06) | 3.2% (1.15) | 6.7% (1.29) | 10.2% (1.29) |
| 8+1 and a copy 30 ms away, `--second-site` | 2.25 | 2.0% (1.05) | not run | not run | not run |

The sparse runs used 79 to 86% of the CPUs, which adds to their waits.

Parity is free only for sequential readers. A random read that avoids the straggler reads eight servers, so the 0.65
servers' worth of load that the straggler cannot carry becomes 5.2, and 85% load becomes 98%. Even without a straggler,
8+1 left the slowest random reader waiting 10.5% and 18.6% in two runs: with one request of lookahead, nothing hides a queue.
Copies give each read a choice of two queues. The design's queueing model predicted 0.1% for 8+1 because it
models sequential readers only. At 50% load, 8+1 keeps all three patterns under 2% (60 s runs).

8+1 stays the default. Two copies hold 44% less data, and tape is the scarcest resource, so a smaller cache means more
recalls and fewer admitted jobs. Simulated on the main benchmark's workload, goodput falls from 70.6% to 54.9% of the
bound, and 51% of the jobs read remotely instead of 7%
(`python -m benchmarks.scheduling default data_count=1 --topologies tape --seeds 3 --first-seed 101`).
`data_count` in a site's configuration selects copies. `prefetching.md` has the later remedy for small files.

## Block size

`--scale few --loads 0.5 --stragglers 1 --duration 20` with 1 MiB requests, after editing `BLOCK_SIZE`; one run each.

| Block | Sequential wait | First read | CPU use | Random wait | CPU use |
| --- | --- | --- | --- | --- | --- |
| 256 KiB | 3.9% | 0.52 s | 43% | 3.0% | 48% |
| 1 MiB | 2.9% | 0.40 s | 33% | 7.6% | 43% |
| 4 MiB | 4.2% | 0.87 s | 30% | 15.0% | 36% |

Smaller blocks spread one large random read over more servers, but cost sequential readers 30% more CPU time. Most
bytes are read sequentially, so the block stays at 1 MiB.
