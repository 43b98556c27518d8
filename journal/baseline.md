# The baseline

The tag `baseline` is commit 376f726: the first on which `make demo` (52 s) and the main benchmark ran end to end.

`python -m benchmarks.goodput` at that commit: seed 1, with faults, 60 jobs that request 22.2 GB, workers at 1 MB/s, a
bound of 268 MB/s (tape, 82.9 s). Each run had an 8-core virtual machine.

| Run | Makespan | Completed | On-rate | Revoked | On-rate goodput | Of the bound |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 205 s | 57 | 6 | 3 | 11.4 MB/s | 4.2% |
| 2 | 206 s | 44 | 2 | 13 | 3.3 MB/s | 1.2% |
| 3, under a profiler | 218 s | 50 | 2 | 7 | 2.8 MB/s | 1.0% |

We had expected the scheduler to be the first limit. It was the processor: all 8 cores were busy for 130 s. CPU seconds in
run 2: block servers 383, workers 312, link forwarders 136, movers 94, agents 72, etcd 63, brokers 62, job supervisors 33.

Runs 2 and 3 also exposed three bugs that no test had: workers that died with SIGSEGV at exit, a reply header that the
scrubber overwrote, and a submission that found no broker for 30 s.

## Against 2c32c94

The workload was rescaled after the tag (`benchmark-scale.md`). To compare, copy `benchmarks/goodput/*.py` and the testbed's
`forwarder.py` and `network.py` into the baseline's checkout, and compile its bytecode. On-rate goodput in MB/s, alternately on
8 cores of an idle 32-core virtual machine, with the three seeds side by side:

| Seed | Baseline | 2c32c94 |
| --- | --- | --- |
| 201 | 4.5, 6.3, 1.3 | 40.0, 41.8, 39.5 |
| 202 | 2.2, 8.6, 9.4 | 40.8, 33.0, 43.1 |
| 203 | 4.6, 12.6, 11.8 | 39.8, 52.9, 51.6 |

The gain is in jobs that stay on rate. The makespans overlap, and turnaround did not improve.

## Against ab8d182

The same method, with the cache at half of the archive. The copied `workload.py` must lose its `data_count` argument, and the
baseline needs its own virtual environment: the present client does not match its servers. Each version keeps its own
simulated tape. A star marks a run during which the host was heavily contended.

| Seed | Baseline, MB/s | ab8d182, MB/s | Its makespans | Without faults, MB/s |
| --- | --- | --- | --- | --- |
| 301 | 0.9*, 2.5, 5.6 | 65.4, 52.9, 54.7 | 150, 172, 167 s | 62.5 |
| 302 | 0.0*, 7.4, 5.6 | 62.1, 50.1, 66.4 | 128, 133, 121 s | 59.0 |
| 303 | 0.0*, 2.5, 7.7 | 57.1, 53.3, 52.9 | 162, 161, 178 s | 66.2 |

Three baseline runs had a failed or unfinished job. Its second run of seed 301 took 293 s and outlasted an interrupt at 275 s.
With seed 303, ab8d182 runs for 33 to 54 s after the last tape read.

The summary of those runs, without the baseline's contended ones:

| Median and range | Target | Nine runs | The `baseline` tag, six runs |
| --- | --- | --- | --- |
| On-rate goodput | | 54.7 MB/s (50.1 to 66.4) | 5.6 MB/s (2.5 to 7.7) |
| Of the bound | 80% | **54%** (48 to 64) | 5% (3 to 8) |
| Jobs on-rate | 95% | **93%** (75 to 100) | 10% (7 to 17) |
| Jobs revoked, of 60 | 2% | 0 | 3 (2 to 5) |
| Runs with a failed job or a repeated recall | 0 | 0 | 1 |
| Makespan | | 161 s (121 to 178) | 191 s (150 to 293) |
| Turnaround: median, p95, maximum | | 72, 124, 150 s | 83, 161, 185 s |

Without faults, 97, 78 and 100% of the jobs were on-rate. Seeds 201 to 204 gave 62% of the bound (55 to 74, twelve runs). On a
contended host, three runs gave 31 to 37%, with 57 to 65% of the jobs on-rate and one job revoked.

## Against 5a6df19

The same method, with new seeds. `figures-before-0.4.md` has the summary. A run without faults used the fourth group of 8 cores,
beside 5a6df19's runs only. The virtual CPUs waited 25, 4 and 5 s for the host during the baseline's runs, and 86, 43 and 4 s
during 5a6df19's. No run reached its timeout.

| Seed | Baseline, MB/s | 5a6df19, MB/s | Its jobs on-rate, of 60 | Its makespans | Without faults |
| --- | --- | --- | --- | --- | --- |
| 401 | 3.9, 10.8, 5.3 | 55.7, 62.9, 59.5 | 49, 54, 53 | 149, 142, 149 s | 75.8 MB/s, 59 on-rate |
| 402 | 6.8, 7.1, 5.1 | 59.3, 63.8, 58.4 | 52, 57, 55 | 126, 132, 139 s | 70.8 MB/s, 58 on-rate |
| 403 | 5.1, 2.0, 6.1 | 67.4, 68.5, 62.8 | 52, 50, 53 | 138, 130, 151 s | 73.1 MB/s, 57 on-rate |

5a6df19 completed every job, with no violation. The baseline lost one job to SIGSEGV and repeated one recall. Median
turnaround did not improve. The seeds differ from the previous section's, so neither the higher goodput nor the lower share of
on-rate jobs (88% against 93%) can be attributed to the commits since ab8d182.

## Sparse readers: no regression

Sparse readers had waited 24% beside a straggler and 20% beside greedy readers, on an overloaded machine. To separate the code
from the load, 7ff10bc and bc95f2b ran alternately for 20 s on an idle one. The slowest worker's wait:

| Benchmark | 7ff10bc | bc95f2b |
| --- | --- | --- |
| `reading.straggler --loads 0.85 --patterns sparse --stragglers 1 --file-count 80`, 20 cores | 5.9, 4.2, 3.8% | 3.4, 3.2, 3.2% |
| `greedy_readers --bottlenecks servers --patterns sparse`, 12 cores | 0.73, 0.59, 0.67% | 0.71, 0.75, 0.71% |

## Other figures that 5a6df19's replaced

These were not measured alternately.

| Figure | Earlier | 5a6df19 |
| --- | --- | --- |
| 40 sequential readers beside a straggler at 85% load | 0.7 to 1.8%, on 8 cores | 1.0%, on 16 |
| One cached reader | 4.0 to 4.6 GB/s, 76% of a raw socket, 1.6x pipelined XCache | 4.2 GB/s, 65%, 1.2x |
| Eight cached readers | 0.51 to 0.58 CPU-s/GB, 0.50x xrdcp | 0.49, 0.45x |
| 300 workers read one 1 MB file; the busiest server's share | 1.6 to 2.1 s; 11 to 14%, on 8 cores | 0.69 s; 5%, on 16 |
| Peak block server memory | 181 to 186 MB | 162 MB |
| A 4 KiB read, p50 / p99 in ms: cached; GIL-bound; cold | 0.73 / 1.8; 1.6 / 5.0; 1.9 / 4.2, through the I/O thread | 0.33 / 0.64; 0.71 / 1.6; 0.59 / 1.5 |

`cached_reads --scenarios sparse` gave 277 requests/s, 0.56x XCache, on a contended host. Alternately on an idle one, 7ff10bc
gave 773, 681 and 670 requests/s (0.97, 1.01 and 0.98x), and 5a6df19 gave 692, 690 and 686 (1.03, 0.82 and 0.85x). costage's
rates overlap, and XCache's own varied from 653 to 885 requests/s.
