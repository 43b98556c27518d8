# The runs for release 0.4.0

Each series ran on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. Its host had other tenants:
"stolen" is the time for which the virtual CPUs waited for the host's. [The manual](../docs/performance.md) has the rows of the targets.

## The main benchmark

`python -m benchmarks.goodput --seed N --timeout 600`. All 26 jobs completed in each run. CPU time includes the disk and link models.

| Commit | Seed | Of the bound | Makespan; least | On rate | GB written | Mounts | CPU s a GB | Stolen s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ffe43202 | 107 | 45.3% | 360 s | 23 | 150 | 11 | 14.7 | 3 |
| 170c9484 | 107 | 57.8% | 297 s | 24 | 141 | 11 | 12.9 | 1 |
| ffe43202 | 108 | 33.3% | 431 s | 20 | 189 | 15 | 15.2 | 344 |
| 170c9484 | 108 | 30.4% | 401 s | 17 | 184 | 16 | 15.0 | 4 |
| ffe43202 | 109 | 45.1% | 373 s | 23 | 161 | 13 | 11.2 | 1 |
| 170c9484 | 109 | 50.2% | 348 s | 24 | 157 | 14 | 12.7 | 81 |
| 6b7a550a | 110 | 40.2% | 407; 185 s | 22 | 152 | 11 | 16.8 | 50 |
| 6b7a550a | 111 | 49.4% | 302; 179 s | 22 | 114 | 12 | 12.2 | 1 |
| 6b7a550a | 112 | 53.6% | 311; 177 s | 24 | 162 | 12 | 13.5 | 30 |

The first six alternated. On seed 108, both commits repeated one recall within its window. The last three are a series of their own.
