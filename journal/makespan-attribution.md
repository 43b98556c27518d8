# Why a real run is slower than its simulation

**Problem.** Real runs of the main benchmark took 22% longer than `benchmarks.simulation` on the same seed, and the report
said only that a drive was "idle". It now gives each idle second of a drive and each empty slot the `reason_code` that the submitter saw.

## Where the time goes

Real runs of `one-machine` on 32 idle cores at 5fb58f8a, one each. The limit is the tape time of the distinct bytes, with one mount a cartridge.

| Seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Makespan; limit, s | 395; 183 | 422; 184 | 327; 176 |
| Completed; on rate, of 26 | 26; 16 | 26; 24 | 26; 23 |
| A file is read: half, 90%, last, s | 183, 306, 333 | 163, 295, 320 | 163, 258, 280 |
| A job starts | 127, 314, 363 | 85, 358, 385 | 88, 258, 295 |
| A job ends | 170, 347, 395 | 287, 391, 422 | 179, 302, 327 |
| A launch takes | 0.9, 1.4, 1.5 | 0.7, 0.9, 1.1 | 0.7, 0.9, 1.0 |
| A save takes | 1.9, 4.8, 7.0 | 1.7, 3.0, 7.1 | 1.8, 4.6, 11.3 |
| Drive: streaming | 153 | 149 | 146 |
| Mounts and seeks | 111 | 103 | 88 |
| After the last read | 62 | 102 | 47 |
| **Lost inside files** | **47** | **47** | **25** |
| The drive's failure | 15 | 15 | 15 |
| No order; no cache space | 6; 1 | 4; 1 | 5; 0 |
| A slot at east: used | 146 | 168 | 135 |
| Its jobs wait for tape or staging | 144 | 150 | 127 |
| For disk time or cache space | 39 | 6 | 11 |
| No job needs it | 38 | 64 | 26 |

The drive now waits for the scheduler for 5 to 7 s of a run. The last jobs are last because their files are read last, and a cache holds
two datasets at a time.

## The gap

| Seeds 1, 2, 3 at that commit | Makespan, s | Real over simulated |
| --- | --- | --- |
| Real | 395, 422, 327 | |
| Simulated, with the defaults | 355, 368, 322 | 1.09 |
| Simulated with the measured drive (0.79 of its rate) and disks (0.67) | 409, 450, 312 | 0.98 |

A simulated run varies by about 6% with any change, so these means are good to 4%. The mean gap of 33 s is about the 40 s lost inside files.
That is the mover's time, and it is 2 s in `cold-job`.

- **The control plane adds nothing measurable.** Seed 3 with a tenth of all sizes and rates, sequential readers and no modelled disks took
  292 s on real processes and 294 s simulated, with 12 mounts in both.
- **Planning during a commit** saves at most one commit, about 40 ms, for each slice of a round. It was not measured alone. It exposed a bug:
  a change that is applied during a commit is in the delta after the next, but drains and damage reports assumed the next. Requests could already hit that.
- **The bytes are copies, not waste.** 58 GB become 132 GB on disk through parity, outputs at two sites, and files that both sites read.
  The simulation moves as much over the links: 145 GB against 135 to 177.
- **A site that is idle beside waiting jobs** appeared in the simulation for three reasons: its jobs' files were still in the spool behind a congested link;
  a remote scan had booked all of its disks (the simulation overstates the disk cost of a scan that its link limits); or its cache was full of later jobs' files ([plan order](plan-order.md)). The one real case was not reproduced.

Not explained: nothing was run on separate machines.

## The accuracy of the simulation

With the defaults, against single real runs: `one-machine` on 32 cores, and the others on 8. "An eighth" divides sizes and all
rates but the disks' by 8. One run on separate machines took 1,549 s, and its simulations 1,060 to 1,240 s.

| Workload | Real makespan | Simulated | Jobs on-rate: real, simulated |
| --- | --- | --- | --- |
| `one-machine`, seeds 1 to 3 | 395, 422, 327 s | -10, -13, -2% | 16 to 24, 25 to 26 |
| The same with their drive and disk efficiencies, 0.79 and 0.67 | | +4, +7, -5% | 25 to 26 simulated |
| `full-cache`, an eighth | 235 s | -2% | 8, 8 |
| `small-files`, short of CPU time | 175 s | -12% | 31, 60 |
| `development`, short of CPU time | 101 s | -32% | 2, 8 |

Its assumptions, at commit 6b7a550a:

- A job reads one dataset of 1 to 3 TB with 20 to 60 workers at 50 MB/s. Half of the jobs read 10 to 50% of each file.
- Dataset popularity follows Zipf's law with the exponent 1.2. The drive count depends strongly on it, so measure yours.
- A drive reads 400 MB/s, mounts in 80 s and seeks in 30 s. Caches start with what LRU would hold.
- Disks serve reads in admission order. Each mover, each job's outputs and the fills then get equal turns. Outputs take cache space until their job ends; in the week, only
  link and disk time.
- In the week, the broker decides in steps of 10 s, and takes about 300 s to measure a job, against 3 s in a real cluster.
