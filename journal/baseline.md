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
