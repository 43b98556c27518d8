# The scale of the main benchmark

Problem: at the first scale (workers at 1 MB/s, 3.5 MB files, 22 to 25 GB read), the run took about 1,000 CPU-seconds.
Eight cores were 85 to 98% busy, and 2 to 3% of the jobs were on-rate.

| Scale | CPU use in mid-run | Jobs on-rate, seed 2 with faults |
| --- | --- | --- |
| 1 MB/s, before the read path's changes | 85 to 98% | 2% |
| 0.5 MB/s, 2 MB files, before them | 45 to 70% | 8% |
| 1 MB/s, after them | 75 to 100% | 27% |
| 0.4 MB/s, 2 MB files, 128 KiB requests, after them (chosen) | 45 to 85%, by machine | 40 to 67% |

Wrong guess: that CPU saturation alone kept jobs off their rate. At half the scale the machine was not saturated, and
8% were on-rate. The first read of each worker fetched a whole 1 MiB block, which is seconds of data at these rates.

Scaling down saves less than expected, because the costs are per file, per request and per process. Files cannot shrink
further: at two blocks a file, parity adds 55%, against 28% before. The raw cache therefore grew from 0.5 to 0.6 of the
archive, which keeps the fraction of the archive that it holds at 39%. All other ratios are unchanged. In the cluster
model the same scheduler reached 69% of the bound before the change and 64% after it, with a job overhead raised from
1.0 to the measured 1.5 s, so the workload did not get easier.

Not done, although each would raise the figure: more slots at the smallest site, longer jobs, a larger cache, or leaving
the first read out of the wait. With 80 slots, two jobs above 40 workers cannot overlap, and the bound ignores that.

One reading is lenient. "Total data about twice the cache" is applied to the archive, and the jobs touch only 40 to 75%
of it, depending on the exponent. The `cache` topology of `benchmarks.scheduling` has requested data of twice the cache.
