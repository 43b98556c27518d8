# The figures before release 0.4.0

The manual's figures at commit 6b7a550a, with their conditions. [The release's runs](release-figures.md) replace some, and
[the manual](../docs/performance.md) keeps one row for each target.

Figures are **measured** on real processes with simulated tape, unless marked emulated or simulated. None is extrapolated.
Benchmarks use default settings, check every byte, and measure at the workers, the tape log, the shapers and the disks.
A range covers three runs, and a single figure is one run or a median. **Bold** marks a missed target.
Figures for task directories, saves and pilots, and those that name a later commit, were then current; the others are from before release 0.3.0.

Commands are `python -m benchmarks.NAME`. Machines are virtual, with AMD EPYC processors: A has 32 cores and B has 8.
Their speed varies by a factor of two or more, so compare only within a row.

## On-rate goodput at full rate

[The main benchmark](../docs/goodput-benchmark.md) describes the workload and the peer.
`goodput --timeout 600` with faults on A, one run a seed: commit bc1a7829 with the seeds 1, 2 and 3, on which the scheduler was tuned in
simulation, and the peer with 101, 102 and 103 on another machine.

| 26 jobs, half with tasks | Target | Result | `xcache-stage-then-run` |
| --- | --- | --- | --- |
| Of the bound | 55% | **28.1, 38.8, 40.0%** | 12.7, 11.1, 12.8% |
| Jobs on-rate | 95% | **69, 81, 73%** | 31, 35, 38% |
| Jobs completed | 26 | 26, 26, 26 | 26, 26, 26 |
| Jobs an hour | 1.75 times the peer | **223, 254, 285** | 228, 185, 175 |
| Makespan, for bounds of 174 to 184 s | | 419, 368, 328 s | 410, 506, 534 s |
| CPU seconds a GB read, models included | 6, without them | **19, 15, 14** | 7, 6, 6 |

The virtual CPUs waited 201, 60 and 9 s for their host. The median scan waits 0.7 to 5.3%, and the median sequential reader 0.2 to 2.1%.
There is no current figure without tasks. The drive reads up to 12 GB ahead into its spool, as the peer's does, and **358**, 400 and 400 MB/s inside files (target 390).
`--scale cold-job` takes **1.19** times its tape time (target 1.15; one run at 5fb58f8a).

The release is commit 8d81a88. `goodput --task-fraction 0 --timeout 420` with faults on A, one run for each of the seeds 101, 102 and 103:

| 26 jobs, none with tasks | Target | Release | `xcache-stage-then-run` |
| --- | --- | --- | --- |
| Of the bound | 80% | **8.1, 4.5, 1.8%** | 16.3, 7.7, 14.8% |
| Jobs on-rate | 95% | **19, 12, 4%** | 38, 19, 35% |
| Jobs revoked | 0 | **12, 7, 19** | |
| Jobs unfinished at the timeout | | 1, 13, 0 | 2, 9, 4 |
| Jobs an hour | 2x the peer | **111, 51, 66** | 206, 146, 189 |
| CPU seconds a GB read, disk and link models included | | 18, 34, 21 | 6, 6, 6 |

The host was short of CPU time in the release's second run.

[`hosts.goodput`](../docs/hosts.md) with seed 733, once, at commit a907280d, on 71 machines with 288 cores. Their network is
tunnelled in software. XCache has not run under these conditions.

| 20 jobs, half with tasks | Target | Result |
| --- | --- | --- |
| Of the bound | 45% | **27.9%**, in 1,549 s |
| Jobs on-rate; completed | 95%; all | **16**; 20 |
| Jobs refused, revoked or failed | 0 | 0 |
| A drive's time: streaming; waiting for cache space; without an order | | 601; 623; 34 s |

One dataset takes 91% of the larger site's cache, and [the jobs mostly wait for that space](full-size-runs.md#the-main-benchmark-again).

[Another entry](full-rate-release.md) has the release's setup, and each stage's distance from its hardware's limit.

## The steady workload

The target of 1.3 times the earlier release is **not shown**. One run each of `goodput --scale steady --seed 101`, on 32 cores. XCache has no figure.

| Version | Jobs an hour | On rate | Result |
| --- | --- | --- | --- |
| 0f0e256 | 480 | 38 of 40 | Passes, with a p95 turnaround of 68 s |
| With pooled disks | 660 | 19 of 55 | Fails, but the hypervisor took 5,577 CPU seconds from the run |

## The simulated week

`simulation --task-fraction 0` over the release, for the seeds 101, 102 and 103. Turnarounds count only completed jobs.
[Sizing](../docs/sizing.md) has today's scheduler, which carries under 550 jobs a day and **misses** the target of 600, and the simulation's error.

| 2,800 jobs | Release |
| --- | --- |
| Turnaround of cold jobs: mean | 5,293, 5,428, 5,314 s |
| The same: p95 | 7,722, 8,433, 7,937 s |
| Jobs revoked | **380, 422, 368** |

## On-rate goodput with small files

`goodput --scale small-files --seed N` with faults, for the seeds 401 to 403. The current code and the release alternated once a seed
on B, whose cores they fill at the peak. The last two columns are three runs a seed on 8 cores of A.
[The journal](baseline.md) has the baseline's setup.

| 60 jobs | Target | Current | Release (8d81a88) | Release, on A | Baseline (376f726), on A |
| --- | --- | --- | --- | --- | --- |
| Of the bound | 55% | **48, 46, 45%** | **43**, 57, **51%** | 61% (49 to 67) | 5% (2 to 9) |
| Jobs on-rate | 95% | **88, 72, 87%** | **77, 85, 80%** | **88%** (82 to 95) | 12% (5 to 18) |
| Jobs revoked | 2% | 0 | 1, 0, 0 | 0 | 2 (1 to 8) |
| Makespan | | 164, 139, 190 s | 153, 133, 160 s | 139 s (126 to 151) | 175 s (162 to 205) |

A job of 10 s may wait only 0.5 s, and the first reads of 46 workers over one link take 0.4 s.

## Tape and staging

One run each, on B.

| Figure | Target | Result | Command |
| --- | --- | --- | --- |
| Tape amplification with working sets of 50, 70, 95 and 200% of the cache | 1.00 | 1.00 at each | `recalls.thrash` |
| Stampede: amplification; mounts a cartridge | 1.00; 1 | 1.00; 1.00 | `recalls.stampede` |
| Stampede: bytes into a site for each distinct byte, parity included | | 1.18 | the same |

## Hard disks

[The hard disk benchmarks](../docs/disk-benchmarks.md), on B and below their default sizes. Waits are the slowest of six workers, or of two
for `remote` (at 625 MB/s) and `random`: fewer than the broker admits.
At the default size, XRootD reads 187 to
189 MB/s a disk sequentially and 55 sparsely; [the journal](disk-benchmarks.md) has those runs and the release's.

| Figure | Target | Result | `disks NAME` |
| --- | --- | --- | --- |
| MB/s a disk, with files of 800 MB and so 217 MB of run buffers instead of 287 | 170; 58 | **167.5 to 169.9**; **52.8** to 59.7 | `sequential`; `sparse` |
| MB/s a disk, sequential, on five disks (†) | 170 | 170.7 | `sequential --disk-count 5` |
| Run time of 100 workers on 40 disks, one of them slow, over XRootD's; alternately on A | 0.5 | 0.40 to 0.45 (the release: 1.58 to 1.69) | `straggler` |
| Wait of the 26 sequential API workers that 10 disks admit, in 11 s; one run for each fault | 2% | **11 to 17%** | `waiting --file-count 30 --file-size 560MB` |
| Wait with a slow disk, a slow interface or a host down, sequential: API; mount (†) | 2% | 0.2 to 0.4%; 1.9 to **2.8%** | `waiting --file-count 6` |
| The same, sparse; the mounts keep the cores 75 to 82% busy (†) | 5% | 2.4 to **5.5%**; **5.4 to 10.6%** | the same |
| Wait 30 ms away with loss and a slow disk, sequential: API; mount (†) | 5% | 0.9%; 2.4% | `remote --file-count 2 --link-rate 625MB/s` |
| The same, sparse (†) | 5% | 3.5%; **5.6%** | the same |
| Four sparse API workers for 5 s on a link that is 85% full: no fault; a slow disk; a host down (†) | 5% | **10%**; **10%**; **24%** | `remote --file-count 4 --file-size 750MB` |
| Wait of random 1 MB reads beside a slow disk or a paused server | 5% | **15 to 19%** | `random` |
| CPU of paced reads, at the default size (†) | 1.7 s/GB | **1.94**, of which the servers take 0.95 | `cpu` |
| Staging beside readers, which wait 0.7% (‡) | 90% | 97% | `staging` |
| A fill of one file, at the default size (‡) | 80% | **76%** | `fill` |
| Outputs of 20 writers, with the cores 93% busy | 80% | **49 to 53%** | `outputs --file-size 250MB` |
| Rebuild onto two disks; the slowest of 15 readers' wait (‡) | 150 MB/s; 5% | **38 to 39**; 1.0 to 1.2% | `rebuild --disk-count 15 --disks-per-host 3 --file-count 15` |

The rows with † ran on five cores of a busy 32-core virtual machine, one to three times. Those with ‡ ran on 14 of them, once or twice.
B's host takes back free memory, and the resulting page faults limit staging; [the journal](write-path.md) has each
write path's limit.

## Paused servers and shared paths

One run each unless stated, on B.

| Figure | Target | Result | Command |
| --- | --- | --- | --- |
| Paused server: a paced reader's longest wait; the longest unbuffered read (two runs) | 100 ms | 3 to 4 ms; 96 to **106 ms** | `reading.paused_server` |
| Congested link: time to the last second with 5% waiting (two runs) | 2 s | sequential 0 s, sparse 1.6 to **2.5 s**, random **2.2 to 4.9 s** | `reading.congested_link` |
| Wait beside 8 greedy readers on the same servers, on five cores of A | 2% | sequential 0.5%, sparse 1.6% | `greedy_readers --duration 20` |
| The same on the same link | 2% | sequential 0.8%, sparse **2.2%** | the same |
| Copies on a link for 300 remote readers of one file, without a job (three runs on two cores) | 3 | 2.1 | `hot_file` |
| Wait of a GIL-bound worker at 50 and 200 MB/s | | 1.8%, 5.2% | `reading.worker_memory` |
| Worker memory at 50 and 200 MB/s | 234 MB | 120 MB, 170 MB | the same |

## Cached reads

`cached_reads --duration 1` on B's loopback, medians of three runs: five block servers, verified, against one tuned XCache,
unverified.

| Figure | costage | Against XCache's best client | Against a raw socket |
| --- | --- | --- | --- |
| One reader | 2.2 GB/s, 1.1 CPU-s/GB | 0.89x | **54%** (target 70%) |
| Eight readers | 8.1 GB/s, 0.9 CPU-s/GB | 0.75x | 33% |
| Sparse | 192 requests/s | 0.41x | |

## Interfaces

On B, with cached data.

| Figure | Target | Result | Command |
| --- | --- | --- | --- |
| Submission to first byte | 0.5 s | 0.25 to 0.30 s | `first_byte` |
| `costage ls` | 0.3 s | 0.26 s | `startup` |
| uproot analysis of 2 M events against a local file: fsspec, mount | 1.1x | 1.09 to **1.29x**, **1.27 to 1.51x** | `interfaces` |
| The same for 20,000 events, which take 25 ms locally | | 1.65x, 1.97x | the same |

On three cores of a loaded A, which also run the clients and the servers:

| Figure | Target | Result | Command |
| --- | --- | --- | --- |
| ROOT over `root://` in a job, against XRootD: 2 of 11 branches; all; RDataFrame | 1.1x | **1.14 to 1.18x**; 1.04 to 1.05x; 1.09x | `root_analysis` |
| The same through the gateway, with TLS | 1.1x | **1.12 to 1.18x**; 1.08 to **1.11x**; **1.18x** | the same |

On an idle A, one gateway serves 400 clients 10,167 reads of 16 kB a second from archive files, and **2,965** from outputs (target 3,000; `gateway_reads`, one run).
Each of its 32 processes takes at most 121 MB.

`reading.formats --size 400MB` reads a third of the columns without a reservation, and computes in turn. One run on five cores of A:

| Time against a local file | fsspec | Mount | fsspec, 30 ms away | Mount, 30 ms away |
| --- | --- | --- | --- | --- |
| TTree | 1.07x | 1.09x | 1.46x | 1.22x |
| RNTuple | 1.16x | 1.25x | 1.52x | 1.62x |
| HDF5 | 1.05x | 1.04x | 1.62x | 1.24x |

## User commands

`features` on B at commit fdcb8a2, with two sites 30 ms apart. The large size ran twice, and the small one, a hundredth of it, once.
Times include 0.2 to 0.4 s for the command's start.

| Large input | Figure | Small | Large |
| --- | --- | --- | --- |
| 500 queued jobs with one list of 15,000 paths | The broker's peak memory | 151 MB | 484 to 493 MB |
| 5,000 jobs with one label | `cancel`; `wait` afterwards | 0.5 s; 0.4 s | 1.5 to 3.4 s; 0.3 to 0.6 s |
| 2,000 tasks with a secondary file, four workers | `submit`, `retry --exclude`, `status` or `logs` | 0.4 to 0.5 s | 0.2 to 0.5 s |
| | The retried job; its merge with `--after` | 1.5 s; 1.2 s | 52 to 53 s; 11 to 26 s |
| A submit directory of 1,000 files and 49 MB | `submit`; 400 short tasks on four workers | 0.8 s; 15 s | 2.8 to 3.4 s; 22 to 35 s |
| 10,000 small outputs | `put -r`; `get -r` | 2.1 s; 1.9 s | 81 to 99 s; 81 to 125 s |
| | `rm -r`; `share` or `quota` | 0.6 s; 0.4 to 0.5 s | 9 to 10 s; 0.2 to 0.5 s |
| A directory of 1 M files | `ls` of a glob with ten matches: with a literal prefix; without | 0.8 s; 0.7 to 0.9 s | 0.5 to 0.8 s; 2.0 to 2.6 s, in 36 MB |
| | `PROPFIND`; the gateway's peak memory | 0.9 s; 110 MB | 26 to 28 s; 125 MB |
| 500 concurrent downloads of 42 MB | Time; the gateway's peak memory (target 1 GB) | 1.4 s; 228 MB | 108 to 126 s; 724 to 740 MB |
| 2,000 open outputs on a mount | Opens in turn, closes and reading back (one run) | 2.1 s | 138 s |

`task_directories`, on four cores of a loaded virtual machine with ext4:

| Case | Result |
| --- | --- |
| `tar x` of 20,000 files in a task, against its plain time | 0.83 to 1.01 times; 2.2 to 2.5 s for the whole job |
| 400 tasks with one small file each, on four workers: `--shared-directory`; returned; `--output` | 2.0 s; 5.3 to 5.9 s; 11.6 to 12.3 s |

## Saves

`control.saves MODE` and `control.small_output`, once each, on four cores of a busy A, with three sites 30 ms apart and outputs of 10 kB.

| Figure | Mode | Target | Result |
| --- | --- | --- | --- |
| Outputs a second, `put -r` | `put` | 500 | 821 |
| Files a second, `cp -r` to the mount | `mount` | 8 | **6.1** on an idle A; **7.7** at the broker's site |
| Hard disk time of an output at one site, at 93 a second | `disk` | 10 ms | 3.0 ms |
| The broker's CPU time for a task with three outputs, at 33 tasks a second on an idle A | `tasks --workers 48 --count 18000` | 1.5 ms | **6.6 ms** |
| Round trips of a save from a new process, by site; of 1 MB | `small_output` | 4 | 3.6 to **4.8**; 3.9 to **5.1** |

## Names

`control.names MODE`, once each on an idle A, with three sites 30 ms apart. The million names ran on three cores of a busy A.

| Figure | Mode | Target | Result |
| --- | --- | --- | --- |
| Round trips between sites a file, in `ls -lR` and `cat` of outputs on the mount | `outputs` | 0.1 | 0.013; 0.041 |
| `find -size` over 100,000 names on the mount | `find` | 5 s | 3.9 s |
| The mount's memory for a million names | `find --count 1000000` | 1 GB | 310 MiB |
| Another user's save beside a listing, a glob and a submission over 290,000 names, over one alone | `save` | 1.2 | 1.05; 1.17; **1.22** |

## Slow parts and repairs

`benchmarks.stalls --reader-count 2` and `benchmarks.stalls.repair --reader-count 2`, once each, on three cores of a busy A. The target is 5 s more than without
the fault. [The journal](slow-is-failed.md) has every fault.

| Longest read, save or job start | In the first seconds | Later |
| --- | --- | --- |
| No fault | 1.7 s | 1.5 s |
| A host down and a disk stalled; a mover stalled | 5.7 s; 1.5 s | 2.4 s; 1.1 s |
| The disk of etcd's leader at 2% | **7.2 s** | 3.0 s |
| An agent's disk stalled | **A job launched there waits** | 1.4 s |
| A link at 100 kB/s | **13 s** | 3.2 s |

After a site's loss, six disks repair 140 MB/s of large outputs there. On an idle A (`--count 6000 --reader-count 4`), they repair 213 outputs of 100 kB a second
while the readers wait 0.1%. The busiest disk is then 61% busy.

## Pilots

`pilots --tasks-per-worker 4` is **emulated**: one real agent with the Slurm backend on stub commands, and 10,000 pilots on the real protocol. They
run 100 followed jobs, whose tasks take 20 s and move no data. One run each, on five cores of a loaded A, with the present code.

| Figure | Target | Result | With `--restart-after 40` |
| --- | --- | --- | --- |
| Tasks at once; tasks a second | 10,000; 500 | 10,000; **482** | 10,000; **478** |
| From the first submission until every pilot runs a task | | 17 s | 22 s |
| Between two tasks: slowest 1% | 0.3 s | 0.001 s | **1.1 s** |
| From a job's last task to its end: median, worst | 3 s | 0.7, **3.1 s** | 0.6, 3.0 s |
| From a log line to its follower: median, slowest 1% | | 0.6, 1.4 s | 0.8, 21 s |
| Cores of the agent; of the brokers | | 0.99; 0.25 | 0.93; 0.23 |

`pilots.slurm_start` times a job's start on real Slurm, from its submission until its last worker runs. All workers share four cores of a
loaded A, so the figures are CPU time: about 0.14 s for each pilot, and 0.25 s for each mount. The target of 1.5 times a plain array is **missed**.

| 100 workers, two runs | Plain array | Tasks | Tasks with a mount |
| --- | --- | --- | --- |
| Seconds | 1.3, 2.3 | 6.1, 9.6 | 15.8, 32.6 |
| Times the plain array | | **4.8, 4.2** | **12.4, 14.2** |

`control.large_job` submits one cold job of a million files in 100,000 tasks, on the same cores. In one run, the submission took 2.5 s, the first
20 tasks had finished after 16 s, and `status` took 0.24 s. The slowest other request took 1.8 s. The broker had 395 MB, and the agent 644 MB.

## Width

[`hosts.width`](../docs/hosts.md) runs real workers under Slurm on 79 machines with 324 cores, in three sites 30 ms apart. Each column is one run, with the save path of
commit 12b5a59a. The faults are the loss of a server machine, and crashes of the larger site's agent for 10 s and of the active broker.

| Figure | Target | 40 jobs of 50 workers | 3 jobs of 650, with faults |
| --- | --- | --- | --- |
| Makespan, for at least 126 s | 160 s | 154 s | 149 s |
| Until the last worker starts | 20 s | 13 s | 10 s |
| Between two tasks: median, slowest 1% | 0.3 s | 0.05, 0.27 s | 0.05, **0.302 s** |
| From a job's last task to its end: median, worst | 3 s | 0.6, 1.4 s | 0.7, 0.8 s |
| A task's save of 100 kB: median, slowest 1% | | 0.10, 2.8 s | 0.13, 13 s |
| Tasks checked; lost, doubled or wrong | | 10,000; 0 | 9,750; 0 |

One agent saves about 110 such tasks a second. A worker takes 120 MB with its pilot and mount.

## Control plane

`hosts.scale --fraction 1 --outputs 58400000 --tasks --backlog 5000` is **emulated**: the real brokers, agents and etcd, with 50 M files, 10 M of them cached,
the replicas (not the names) of a year's outputs, 1,000 queued jobs of 1,500 tasks, and 1,000 block servers and 10,000 workers that
move no data and save no outputs. It ran once, on [eight machines](../docs/hosts.md) with four or five cores, in three groups 30 ms apart.
The tenth is `control.scale --submissions 1000 --backlog 5000` on B, without the outputs. The small job is a one-worker reservation for which the site has capacity.

| Figure | Target | Full size, with tasks | A tenth, with tasks | A tenth, without |
| --- | --- | --- | --- | --- |
| p99 acknowledgement of 1,000 submissions in 10 s | 1 s | 0.79 s | 0.50 to 0.96 s | 0.53 to 0.68 s |
| Broker failover, until a new job runs behind 1,000 others; two or three a run | 5 s | 4.3 to 4.4 s | 3.2 to 3.9 s | 3.1 to 3.8 s |
| Peak memory of a broker, before the backlog; of an agent | 8 GB | 5.2 GB; 3.3 GB | 0.5 GB; 0.3 GB | 0.5 GB; 0.3 GB |
| Start of a small job behind 1,000 jobs: median, maximum | | 0.41, 0.62 s | 0.29, 0.47 s | 0.22, 0.34 s |
| The same behind 5,000 more of one user | 1 s | **2.3, 4.0 s** | 0.32, 0.55 s; **a second run timed out** | 0.24, 0.34 s |
| Start of brokers and agents that fetch the state | | 94 s | 4 s | 4 s |
| p99 of a lookup while the workers start; of a request during planning | | 0.16 s; 0.46 s | 0.23 s; 0.21 s | 0.15 s; 0.20 s |

At full size the broker takes 60% of a core between bursts, and an agent up to 90%, or 130% after the backlog. The index of 50 M files takes 9.4 GB. A planning slice
takes 23 ms (p99 **62 to 82 ms**; target 50 ms; simulated by `simulation.slices` on B). [Sizing](../docs/sizing.md) has the simulated days of the first user.

Except for `failover`, the figures from here on are those of the release (8d81a88). Its cold start of etcd, brokers and agents took 50 s at full size.

| `control.NAME`, on B | Target | Result | Name |
| --- | --- | --- | --- |
| Broker failover on the testbed; longest read meanwhile | 5 s | 2.4 to 3.9 s; 11 ms | `failover` |
| Import of 5 M files, a tenth of the target, beside other work | | 156 s; 0.93 GB of index and 0.14 GB of segments | `catalog_import` |
| etcd after a year with 58 M outputs; the writer's memory (emulated) | 1 GB | 91 MB; 1.9 GB | `history --fraction 1 --skip-days 355` |

`control.year_of_outputs` emulates the names of 2 million outputs a day in one follower. After a year, they take 37 GB of segments and **115 GB** of index on each broker and agent
(multiplied from 200,000 names), and a new segment delays lookups of outputs by 0.4 s every 7 minutes.

## Separate machines

[`hosts`](../docs/hosts.md), with five sites 20 to 45 ms apart. Unless stated, server machines have one core and worker machines two.
Their network is tunnelled in software on those same cores, and the speed of a machine varies by up to a factor of two.

| Server machines, each capped at 100 MB/s | 8 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| Aggregate verified rate, GB/s | 0.60 | 2.52 to 2.54 | 4.94 to 4.97 | 9.53 to 9.80 |
| Of linear (target 90%) | | 105% | 103% | 101% |

| Scenario | Result |
| --- | --- |
| 192 workers at 50 MB/s for 120 s, two to a three-core machine, on 152 two-core servers. The target is 185, all on rate. Two runs. | All 192 on rate in both, at 9.6 GB/s. Median wait 0.27 and 0.12%. Worst wait 0.55 and 4.4%, the latter on a machine that lost 46% of its CPU time to the hypervisor. With half of those cores, **169 to 173 of 188** are on rate. |
| The main benchmark on 90 machines, with workers at 1 MB/s on four cores a site, and files of 5 MB. Seeds 1 and 2, each also losing a server machine for good. | **46% and 62%** of the bound, **85% and 87%** of the jobs on-rate, 1 of 60 revoked in each, no violation. |
| That machine is destroyed with 358 workers running (seed 2, whose peak is 389), or 197 (seed 1, 368) | Their total waits: median 0.09 and 0.08 s, p99 0.22 and 0.26 s, worst 0.39 and 0.30 s. Sparse readers that start later at its site wait up to **9.6 and 5.8 s**; both revoked jobs are among them. They also needed the straggler, whose ingress queue staging overflows in a reproduction; writers now back off, and this run was not repeated. |
| 1,000 block servers, 8 to a machine, with 96 surviving workers at 10 MB/s: a restart machine by machine, then the loss of a site with 200 servers and the active broker | All workers stay on rate, and wait at most 0.35 s at a time after their start. The site's 1,104 outputs have a new replica at most 30 s after `server_lost_timeout`. |
| Then the loss of the archive, which has the next active broker and supplies 96% of the bytes of 24 workers at a sixth site without cache | All workers stay on rate, and wait at most 1.1 s at a time. 3,062 outputs are rebuilt within 37 s of the timeout. Both replicas of all 3,442 outputs verify, each read with the other sites' servers cut off. |

In the main benchmark on these machines, the links and the straggler are capped, but the other servers are not.

## Sparse scans

`python -m benchmarks.scans` runs scanning jobs of the main benchmark on ten disks, as shares and as tasks, beside a fault that moves
every 5 s. It needs five cores. For each job it prints every worker's wait, the causes, and the mounts' CPU time and memory; `--help`
lists the coverages, interfaces, sites and background load. `python -m benchmarks.scans.roofline` measures the kernel's part alone.

| Slowest worker's wait on the mount; `--run-time 12`, two runs on 5 cores of a shared 32-core machine | Shares | Tasks |
| --- | --- | --- |
| 10% of each file | 4.2, **6.8%** | 2.7, 2.7% |
| 30% | 2.4, **6.4%** | 3.1, **10.0%** |
| 10 and 30%, with `--keep-pages` as in the main benchmark; three runs | 2.7 to **8.0%** | 3.0 to **5.6%** |

On cores that are 80% busy, they wait 5 to 30%. [The journal](mounted-scans.md) has the causes.

## The first user's week

8 drives, 120 disks at four compute sites and 20 at the archive, and 40 Gbit/s links. A rate passes if at most 5% of the jobs take over 3 h or
are revoked. This run of 550 jobs a day was stopped after 93 simulated hours, and no whole week has been run:

```sh
.venv/bin/python -m benchmarks.simulation --seed 101 --step-factor 3 --jobs-per-hour 22.917
```

| After | Ended jobs | Over 3 h | Revoked | Together |
| --- | --- | --- | --- | --- |
| 24 h | 566 | 6 | 2 | 1.4% |
| 48 h | 1,113 | 37 | 5 | 3.8% |
| 72 h | 1,662 | 79 | 5 | **5.1%** |
| 93 h | 2,137 | 135 | 6 | **6.6%** |

So the target of 600 jobs a day is **missed**, and 550 hold only for two days. Once the caches evict, jobs at the two sites with 20 disks wait for
fills, which get the disk time that reads leave. Give such sites more disks first. Scans that waited too long
for their site's disks read remotely. The simulation counts them as on rate, but real ones may miss it.
