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
| XCache | 110 | 10.3% | 509; 185 s | 7 | 89 | 18 | 6.7 | 187 |
| ef8c57d2 | 110 | 46.4% | 369; 185 s | 23 | 142 | 17 | 15.9 | 530 |
| XCache | 111 | 12.5% | 453; 179 s | 8 | 78 | 15 | 5.2 | 2 |
| ef8c57d2 | 111 | 52.2% | 321; 179 s | 24 | 108 | 12 | 12.7 | 7 |
| XCache | 112 | 14.7% | 499; 177 s | 12 | 109 | 21 | 5.6 | 38 |
| ef8c57d2 | 112 | 46.0% | 364; 177 s | 25 | 166 | 16 | 13.6 | 4 |

These are three series: the first six runs alternated, and so did the last six. ef8c57d2 is the release, and XCache is `--systems xcache-stage-then-run`.
On seed 108, both commits repeated one recall within its window. XCache repeated five on seed 110 and two on 112; the release had no violation.

**The release shows no gain in goodput over 6b7a550a**: the means are 48.2 and 47.7%, on different machines. It keeps 72 of 78 jobs on rate instead of 68. But two of its three makespans
are longer, with 45 mounts instead of 35, and its drive waits 78 s for cache space instead of 14.

## Where the time goes in the release

The least time is that of tape: the distinct bytes at 400 MB/s, and one mount for each of six cartridges. The makespans are 2.0, 1.8 and 2.1 times that.

| Half, 90%, all; s | Seed 110 | 111 | 112 |
| --- | --- | --- | --- |
| Recalls have ended | 158, 271, 329 | 146, 237, 259 | 166, 285, 298 |
| Jobs have started | 110, 289, 335 | 118, 258, 287 | 91, 285, 327 |
| Duration of a launch | 0.9, 1.3, 1.5 | 0.7, 0.8, 0.8 | 0.8, 0.8, 0.9 |
| Workers have ended | 192, 318, 366 | 197, 277, 320 | 204, 311, 362 |
| Duration of a save | 2.1, 3.9, 4.1 | 2.1, 2.8, 4.1 | 2.3, 4.0, 13.4 |
| Jobs have ended | 277, 331, 369 | 239, 294, 321 | 242, 329, 364 |

The next table covers each whole run, not only its first 90%. The times of single requests were not kept.

| Busy or waiting | Seed 110 | 111 | 112 |
| --- | --- | --- | --- |
| The drive, s: streaming; mounts; seeks | 155; 85; 31 | 149; 60; 19 | 152; 80; 29 |
| Idle: for cache space; failed; after the last read | 42; 15; 40 | 14; 15; 62 | 22; 15; 65 |
| A slot at east, s: used; empty for staging; for tape | 145; 95; 42 | 129; 67; 41 | 144; 114; 26 |
| At west | 119; 111; 38 | 85; 45; 101 | 110; 111; 36 |
| West's disks busy | 26% | 19% | 31% |
| CPU s: block servers; mounts; workers; movers; control plane | 1,171; 396; 350; 293; 245 | 755; 240; 226; 225; 165 | 1,030; 246; 256; 250; 206 |
| The cores' peak | 82% | 62% | 61% |
| Simulated makespan, s | 350 | 277 | 326 |

The slots are empty for 60 to 73% of the time, mostly waiting for staging and tape. The drive spends 79 to 116 s on mounts and seeks, where the bound counts 30.
The last jobs are last because they start last, after the last recall; the tail after 90% of the jobs is 27 to 38 s.

Six jobs missed their rate: five mounted scans (8 to 21%) and one remote API scan (5%). Each ran beside a slow disk and a failed one.

After those runs, once each and with under 1 s stolen:

| Command | Result |
| --- | --- |
| `gateway_reads --clients 400` | Outputs 5,146 reads a second (median 77 ms, slowest 1% 121 ms); archive files 10,100 (36, 100 ms); 32 processes of at most 122 MB |
| `disks sequential --systems costage` | 175.7 MB/s a disk, with 1.01 disk bytes a byte and 12.7 MB a seek |
| `disks fill` | 484 MB/s, 77.5% of the limit |

On 16 cores of another machine, whose other cores were loaded, with the release's first repairs:

| Command | Result |
| --- | --- |
| `disks sequential --systems costage` | 161.5, 175.0 and 174.7 MB/s. The 132 at f87627ea, below, was not reproduced. |
| `gateway_reads --clients 400` | Outputs 5,102, archive files 5,961 |
| `root_analysis --repeats 3` | In a job 1.03, 1.10, 1.05; through the gateway 1.08, 1.23, 1.02 |
| `reading.worker_memory` | 122 and 172 MB |
| `control.saves tasks --workers 48 --count 9000` | 5.7 ms at 38.5 tasks a second |
| `recalls.stampede --systems costage`; `recalls.thrash` | 1.00 three times; stopped after 330 s without a figure |

[Another entry](full-size-runs.md#release-040) has the runs on separate machines.

## Where the time went at 6b7a550a

Each cell gives the time at which half, 90% and all had ended.

| Phase, s | Seed 110 | 111 | 112 |
| --- | --- | --- | --- |
| Recalls | 163, 241, 271 | 141, 232, 253 | 148, 246, 259 |
| Job starts | 139, 344, 376 | 83, 253, 267 | 91, 251, 274 |
| Workers | 227, 364, 406 | 172, 266, 301 | 164, 268, 310 |
| Jobs | 299, 377, 407 | 221, 290, 302 | 203, 284, 311 |
| The drive: streaming; mounts and seeks; after the last read | 155; 75; 135 | 152; 79; 49 | 147; 91; 51 |
| A slot at east: used; empty for staging; for tape | 146; 127; 30 | 129; 69; 35 | 144; 86; 22 |

Of the ten jobs that missed their rate, six were mounted scans (7 to 34%), three API scans (5 to 6%) and one a remote sequential reader (8%).

## The other benchmarks at f87627ea

One run each, one after another, at the default size unless stated. The earlier figures of `random` and `remote` were from two to four workers on smaller testbeds.

| Command | Result | Stolen s |
| --- | --- | --- |
| `goodput --scale small-files`, seeds 701 to 703 side by side on ten cores each | 46.2, 44.4, 43.8% of the bound; 49, 45, 51 of 60 on rate; none revoked; 176, 143, 163 s | 4 |
| The same at 0f0e256 | 20.8, 24.5, 26.0%; 31, 35, 35 on rate; 7, 3, 9 revoked; 230, 190, 180 s. **Void as a comparison**, because of the stolen time. | 1,706 |
| `goodput --scale steady --seed 101 --jobs-per-hour 624 --timeout 420` | **Fails**: 48 of 52 on rate, with a p95 turnaround of 58 s. The four are mounted scans that waited 5 to 22%, beside disks at 81 to 98%. No lower rate was run. | 142 |
| `goodput --scale cold-job --seed 101` | 138 s, 1.15 times the tape time. The drive streamed for 111 s, mounted for 10 s, and was idle for the last 17 s. | 0 |
| `disks sequential --systems costage` | **132 MB/s** a disk, with the disks 95% busy, 1.23 disk bytes a byte and 8.2 MB a seek | 67, with the next two |
| `disks cpu` | 1.77 s a GB: servers 0.85, clients 0.92 | |
| `disks outputs` | 434 MB/s, 69.4% of the limit. Writers logged `sealed replica ... lacks a piece: [Errno 9] Bad file descriptor` at least four times: a descriptor was closed at exit, which 37d3b68d fixes. | |
| `disks random` | 25 workers were admitted, and the slowest waited **87.3%** beside a slow disk and **87.6%** beside a paused server. The disks were 88 to 91% busy, at 0.6 to 0.7 MB a seek. | 81 |
| `greedy_readers --greedy-readers 200 --duration 15` | Sequential and sparse: 0.90 and 1.52% on the same servers, 2.23 and 1.74% on the same link | 39, with the next two |
| `first_byte` | 0.27 to 0.34 s, median 0.30 s | |
| `control.failover --repeats 1` | 3.15, 3.27 and 3.14 s after a kill, a pause and a site's loss; longest read 9 ms | |
| `pilots --tasks-per-worker 4` | 10,000 tasks at once, 490 a second, with the agent at 1.05 cores. The last pilot started after 21 s, and a job ended up to 3.8 s after its last task. | 2, with the next |
| `pilots.slurm_start --repeats 3` | Plain array 1.24, 0.53, 1.07 s; tasks 1.55, 1.26, 1.36 s; with a mount 2.71, 2.42, 2.49 s; shares 1.84, 1.29, 1.34 s | |

The slowest worker's wait with a slow disk, a slow interface and a host down:

| | `disks waiting` (18 s stolen) | `disks remote`, four workers (36 s stolen) |
| --- | --- | --- |
| Sequential, API | 4.9, 7.8, 9.2% of 26 workers | 1.4, 1.6, 3.8% |
| Sequential, mount | 7.7, 9.1, 8.5% | 3.0, 2.1, 3.6% |
| Sparse, API | 2.5, 4.4, 3.4% of 9 workers | 6.7, 11.0, 15.0% |
| Sparse, mount | 5.7, 20.9, 18.7% | **65.9, 65.5, 69.2%**; the first and last were revoked |

In `waiting`, the busiest disk was 87 to 99% busy. In the remote mounted scans the disks were only 18 to 22% busy and the cores 9 to 14%, so neither is their limit. The cause was not traced.

`stalls`, with its eight readers and four of its faults (1 s stolen). Each cell is the slowest 1% in seconds, during the whole fault and in its second half:

| Fault | Cached read | Output read | Save | Large save | Cold read | Job start |
| --- | --- | --- | --- | --- | --- | --- |
| `none`, the worse of two | 0.1, 0.0 | 0.2, 0.0 | 0.3, 0.2 | 0.7, 0.5 | 0.6, 0.0 | 0.6, 0.6 |
| `etcd-leader-2%` | 0.0, 0.0 | 1.8, 0.6 | 2.9, 0.3 | 6.5, 0.5 | 3.7, 0.0 | 4.6, 0.6 |
| `mover-stalled` | 0.0, 0.0 | 0.2, 0.0 | 0.3, 0.3 | 0.7, 0.5 | 0.7, 0.0 | 0.6, 0.6 |
| `host-dead+disk-stalled` | 0.1, 0.0 | 0.2, 0.0 | 0.3, 0.2 | 4.8, 0.6 | 3.1, 0.1 | 0.7, 0.6 |
| `link-100kB/s` | 0.0, 0.0 | 3.7, 0.3 | 6.2, 0.3 | 9.8, 0.5 | 9.5, 1.6 | 9.3, 0.5 |

The time ran out before `disks staging`, `fill` and `rebuild`, and `hot_file`.
