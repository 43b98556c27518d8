# Both full-size runs on separate machines, with pilots

## The questions

One machine cannot answer these: it has neither the memory for 2,000 real workers, nor the disks and cores of `separate-machines`.

1. Do 2,000 real workers under Slurm finish 126 s of work within 160 s, now that supervisors are [pilots](pilots.md)? If not, what limits them?
2. Is a task lost or doubled when a server host, an agent and the active broker fail at that width?
3. What part of its bound does the main benchmark reach at full size, and what is the next limit?

Five small hosts tried the scripts first. The full runs have the host counts of the runs at 0f0e256, so that the figures compare. The hosts
are virtual machines whose network is tunnelled on their own cores. The hypervisor took 6 to 10% of the mean compute host's time, and up to 77% of
one host's for seconds. No host was replaced for being slow. Every figure is from one run. [docs/hosts.md](../docs/hosts.md) has the steps.

## Width

79 hosts with 324 cores, in three sites 30 ms apart: 1,350 workers at east and 650 at west, 33 to 35 on each four-core host.
The limit is **126 s**: the largest job's bytes over its workers' rate. "First" is b9f45460. "Second" is 2c13ecda with the inline commits of
12b5a59a, on other hosts.

| | Target | 0f0e256 | First | First, faults | Second | Second, `wide-jobs`, faults |
| --- | --- | --- | --- | --- | --- | --- |
| Makespan, s | 160 | over 480 | 153.4 | 155.1 | 154.4 | 149.0 |
| Last launch, s | 20 | 367, or never | 15.8 | 14.6 | 13.0 | 10.0 |
| Between tasks, slowest 1%, s | 0.3 | 8.3 | **0.38** | **0.42** | 0.27 | **0.302** |
| Last task to job end: median, worst, s | 3 | 131, 282 | 1.0, **4.3** | 2.9, **13.9** | 0.6, 1.4 | 0.7, 0.8 |
| Save: median, slowest 1%, s | | 0.9, 4.8 | 0.39, 5.5 | 1.1, 20 | 0.10, 2.8 | 0.13, 13 |
| Tasks checked; lost, doubled or wrong | | | 10,000; 0 | 10,000; 0 | 10,000; 0 | 9,750; 0 |

The faults: at 60 s one of east's eight server hosts is destroyed, and at 62 s east's agent is killed for 10 s and the active broker for 20 s.
No job got a notice, and no task ran twice. No request after a task's first took over 0.8 s. Saves waited for the agent while the workers went on.
"Bad file descriptor" did not recur in 39,750 tasks. Its cause stays unknown: the shared directory and the code that used it are gone.

### Where the time goes, in the second run

| s from the start | Half | 90% | Last |
| --- | --- | --- | --- |
| A submission returns (40) | 0.9 | 1.5 | 1.5 |
| A worker starts its first task, east (1,350) | 8.4 | 10.7 | 13.0 |
| The same, west (650) | 8.2 | 10.4 | 11.5 |
| A task ends (10,000) | 83.7 | 134.0 | 153.8 |
| A job ends (40) | 147.3 | 150.6 | 154.3 |

| ms | A task's first request | A later one | Between tasks | A save |
| --- | --- | --- | --- | --- |
| Median | 2 | under 1 | 53 | 98 |
| Slowest 1% | 953 | 6 | 267 | 2,761 |

| Until 90% of the tasks had ended | Busy or waiting; in parentheses the peak of one host over 5 s |
| --- | --- |
| Slots | 92% in a task, 6% launching; the median task waits 27 ms of its 25 s for data |
| Compute hosts | 35 to 39% busy (100%, in the launch). A pilot takes 0.018 cores, a mount 0.010, and a worker 120 MB with both. |
| Server hosts | 17 to 23% busy, sending 61 to 80 MB/s (163). They have no disk models, and their data fits in memory. |
| East's agent | 0.68 cores (1.03), and 31 MB/s (82) of outputs' pieces |
| Broker; etcd; `slurmctld` | 0.31 (0.45) cores at 20 commits a second; 0.11; 0.03 (0.37) |

**The last job was last because it had more work in one slot.** Its last worker started at 8.8 s and drew five tasks of 29 s, with 0.1 s between
them. Of the 28 s beyond the limit, 13 s are the order of the tasks: with no overhead at all, a list schedule in path order takes 136 to 139 s.
9 s are the launch, and about 6 s that schedule's sensitivity to when each worker starts.

### What the first run found

- **East's agent was full for the last 25 s, although fewer tasks ended then.** Saves took 5 s, and jobs ended up to 4.3 s late. Each of a job's last
  tasks lowers its booked rates, which changed the reservation's version, so all of the job's mounts located their files again. Each
  finished task also woke all of the job's watchers. Both costs grow with the square of a job's width. Now only a change that concerns readers does
  either. Saves from 130 to 145 s went from 3.9 to 5.3 s to 0.1 s. The inline commits came in the same run, so the two gains are not separated. But at
  higher task rates the first run's saves took 0.3 s, and the second run's first wave still takes 2.5 s.
- **The slowest 1% between tasks is the machines.** Of the 120 gaps above 0.3 s, 106 were on two hosts that had lost 57 and 39% of their time.
- **The wrong guess was the broker's accept rate.** No listen queue overflowed, because agents keep one channel to it. Every RPC server now has the agent's 64
  listening descriptors all the same, since that only needed a default.
- **`control.scale --fraction 0.02` hung because of its own seed state.** Three servers a site give 2+1 stripes, while it sized the disks for 8+2.
  The caches started 112% full, the broker evicted, and a probe that drew an evicted dataset waited for a recall of 2.55 TB.

### The next limits, in order

1. **One agent's loop, at about 110 tasks a second with a 100 kB output each.** In the first wave, saves queue for up to 3 s (3.9 s in `wide-jobs`).
   The profile is flat: about a quarter is encoding and sending pieces, and over a third is below Python. Workers do not wait for it until four saves are pending.
2. **The order of tasks, 13 s.** Longest first would take 124 to 127 s. It is not done, because path order is also the order on tape.
3. **The launch, 9 to 13 s.** A pilot and its mount take about 1 s of CPU time to start, and these hosts have eight workers a core. At the agent,
   TLS handshakes are then a fifth of the loop, and first requests wait up to 1.2 s.

## The main benchmark

`separate-machines` with seed 733 at f5bdd25e, on 71 hosts with 288 cores, with all faults. **It reached 5.7% of its bound, against a target of 45%, and six
jobs had not ended at the timeout of 1,400 s.** No job failed, was refused or ended as revoked, and no worker read a wrong byte. The timeout was
lowered from the default to save machine time. The link was congested from 296 to 446 s, 16 s later than the workload says. A wrapper timed each request.

0f0e256 reached 10.2% in 991 s with seed 721, and lost 10 of its 20 jobs. **The two do not compare**, and no run says whether this commit is slower:
here one dataset of 114 GB serves seven jobs, and east holds 125 GB after parity, outputs included.

| | Result |
| --- | --- |
| Makespan | Over 1,400 s |
| Least | 517 s of tape; 717 s for a system that stages a job before it starts, from the packing of east's slots |
| Jobs | 14 completed, 3 on rate; 179 of 3,128 MB/s |
| Tape | 438 GB read for 341 GB of distinct files, in 27 mounts of 8 cartridges |

| Phase, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Recall: a file is read, from the start (167) | 400 | 1,292 | never |
| Fill: a job without tasks is staged, from the start (10) | 754 | 1,180 | never |
| Launch: a worker starts, from its job's launch (305) | 1.4 | 2.4 | 1,150, in a second attempt |
| Read: a worker or task ends, from the start (722) | 399 | 1,210 | never |
| Save: a completed job ends, from its last read (14) | 2.4 | 7.1 | 13.4 |
| A job ends, from the start (20) | 1,060 | never | never |

| Request, ms | First of a worker | Sequential API | Sequential mount | Scan API | Scan mount | Status |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 103 | 0.1 | 0.2 | 100 | 3.7 | 46 |
| Slowest 1% | 1,228 | 1.0 | 2.5 | 640 | 380 | 198 |

| The whole run | Busy or waiting |
| --- | --- |
| The mean drive | 547 s streaming, **499 s waiting for cache space, 218 s without an order**, 98 s of mounts and seeks, 22 s failed, 20 s lost inside files (119 s at 0f0e256) |
| Disks | East 25% busy at 162 MB/s, west 24%, archive 13%. They wrote 997 GB. |
| Movers | 197 MB/s each on average, and at most 726; 33% busy, of which 15 points were stolen |
| Slots | East 24% processing, 1% waiting for data, 75% empty. West 14% processing. |
| CPUs, with stolen time | Servers 23 to 26%, compute 13 to 22%; the broker 0.19 cores |
| Jobs, by `reason_code` | `tape` 7,000 s, `cache` 4,000 s, `staging` 3,900 s, `slots` 1,000 s; running without a reason 677 s |

**The machines mostly waited, and the last jobs were last for lack of cache space at east.** From 750 s on, east mostly held one or two datasets,
pinned for jobs that ran one after another, while the drives stood still for minutes at a time and jobs with tasks waited with their remaining files on tape.

| Jobs | Result | Cause |
| --- | --- | --- |
| 3 | Never started | It was staged at 227 s. At 241 s it was queued again, because "it pins 108 GB at east, where an output has waited for 9 s". It then waited for slots, and lost its files. It was admitted again at the end. |
| 16 | Unfinished | Five of its 36 shares starved at 257 and 304 s. With 31 done, it needed as much cache as job 3 with none done: all 114 GB. It ran again at 1,396 s. |
| 5 | Never started | `tape` for 893 s, `cache` for 472 s |
| 12, 14, 17 | Unfinished | Jobs with tasks, waiting for `cache` for 332 to 429 s each, and otherwise for tape |
| 0, 10, 15; 1, 6, 18 | Waited 11 to 26% | All six completed scans, API and mount. 19 to 53% of each one's workers or tasks were above 5%, and four had a starved one. The notices name slow block servers. During the worst task the site's disks peaked at 54 to 80%, beside a slow disk. |
| 2, 11, 13; 9, 19 | Waited 5 to 11% | Sequential. One to six workers or tasks of each were above 5%, and the worst waited 2 to 4 s. Job 2 read over the congested link. |

The median worker waited 0.2% (sequential API), 1.9% (sequential mount), 3.1% (scan mount) and 4.4% (scan API). Single server and compute hosts lost up to 78%
of their time for 5 s, so the machines may explain the few late sequential workers, but hardly half of a scan's tasks. This run does not separate that from the faults.

### The next limits, in order

1. **Cache space is held for jobs that cannot run.** From 420 to 590 s at most 5 GB was pinned at east, while 108 to 115 GB was "kept for queued
   jobs or not recallable". Jobs 3 and 16 lacked 2 to 16 GB, and job 1's last task waited for 3.75 GB with 2.6 GB pinned. One drive read nothing from its failure at 231 s until
   595 s, although it worked again from 276 s, and over ten jobs waited for tape. Then the dataset was evicted after all.
2. **A further attempt of a job without tasks books its whole dataset**, and not the files of its unfinished shares. A few starved workers so cost 1,000 s.
3. **Queueing a staged job again for a waiting output** lost job 3 its turn, for 9 s of one save.
4. **Jobs with tasks stop beside evictable files.** At 800 s four of them waited for `cache` with "0 B free", while the metrics showed 36 GB evictable.
   The cause is not traced.
5. **No scan is on rate**, and five of the eight completed sequential jobs miss it through a few of their 24 to 57 workers. So a perfect schedule alone would not reach the target.

The first four are decisions of the scheduler, as read from the jobs' statuses and the metrics.
**The simulator does not show them.** With this seed and commit it completes all 20 jobs on rate in 1,085 s (47.7% of the bound), and its drives wait 151 s for cache.
No worker starves there, so no job needs a second attempt for that. Add starved shares and slow saves to it before the next run on separate machines.

## The main benchmark again

The questions, for one run of seed 733 on the same number of hosts:

1. Do all 20 jobs end, after the [changes for a full cache](full-cache-stalls.md)?
2. The simulation with starved tasks and slow saves takes 1,060 to 1,240 s. What does it still lack?
3. Are scans on rate on separate machines, now that block servers stay within their memory?

**At a907280d it reached 27.9% of its bound, against a target of 45%. All 20 jobs completed, 16 of them on rate, in 1,549 s.** No task starved, no process died,
and no recall was repeated within its window. It is one run, on other hosts, which lost 1 to 7% of their time to the hypervisor on average. The link was congested at the workload's times.

| | f5bdd25e | a907280d |
| --- | --- | --- |
| Makespan; least: the tape time of the distinct bytes, with one mount a cartridge | Over 1,400; 517 s | 1,549; 517 s |
| Least for a system that stages a job before it starts | 717 s | 717 s |
| Jobs completed; on rate; scans on rate, of 10 | 14; 3; 0 | 20; 16; 6 |
| On-rate goodput, of 3,128 MB/s | 179 | 872 |
| GB from tape; distinct; mounts | 438; 341; 27 | 481; 398; 39 |

| Phase, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Recall: a file is read, from the start (192) | 453 | 1,361 | 1,422 |
| Fill: a job without tasks is staged, from the start (10) | 709 | 1,265 | 1,376 |
| Launch: a worker starts, from its job's launch (390) | 0.9 | 1.4 | 1.7 |
| Read: a worker or task ends, from the start (847) | 751 | 1,317 | 1,547 |
| Save: a job ends, from its last read (20) | 2.6 | **75** | **147** |
| A job ends, from the start (20) | 1,131 | 1,466 | 1,549 |

| Request, ms | First of a worker | Sequential API | Sequential mount | Scan API | Scan mount | Status |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 70 | 0.1 | 0.1 | 60 | 2.5 | 38 |
| Slowest 1% | 710 | 0.7 | 1.9 | 370 | 140 | 132 |

| Machines | Busy or waiting |
| --- | --- |
| The mean drive, in the whole run | 601 s streaming, **623 s waiting for cache space**, 140 s of mounts and seeks, 127 s after the last read, 34 s without an order, 22 s failed |
| Disks, in the whole run | East 28% busy at 165 MB/s, west 23%, archive 12%. They wrote 1,076 GB. |
| Slots, in the whole run | East 29% processing, under 1% waiting for data, 71% empty. West 13% processing. |
| CPUs, until 90% of the jobs had ended | Movers 22%, sending 210 MB/s each; servers 14 to 19%; compute 11 to 17%; the broker 0.17 cores |
| Jobs until then, by `reason_code` | `cache` 6,200 s, `staging` 3,600 s, `tape` 3,300 s, `recall_window` 1,200 s, `slots` 1,400 s; running without a reason 1,200 s |

**The machines mostly waited, for cache space at east.** The last jobs were last because their files were read last, at 1,320 to 1,422 s. The tail after 90% is 83 s:
the last job ran its last tasks nearly alone. Jobs 0 and 10 (remote API scans, 6 and 9%) and 6 and 16 (mounted scans, 11 and 24%) missed their rate.

### What stands in the way

These causes are read from the jobs' statuses and the metrics.

1. **Outputs and a dataset of 114 GB compete for east.** The archive had reached its limit for outputs, so every save needed east. From 245 to 335 s, saves waited for the pins of two
   admitted jobs, which waited for the slots of the saving workers, until the timeout queued both again. No reader moved, probably because the links were booked. Since then each file is
   tried by itself, and a job that has not started ignores other jobs' readers. That has not run at full size.
2. **A save evicts the next job's file.** Twice, at about 350 and 620 s, a save took one file of a job that had all of them, since east held nothing else and the other sites had no unneeded file.
   The first time that cost 70 s. The second time job 3 lost its rank and 30 GB more, and started 310 s later. These delays and the first one add up to the gap to the simulation.
   The remedy to try: space that is freed for a save stays reserved until its next request, and a later job's file at another site goes first.
3. **Six jobs without tasks each need nearly all of east's cache, and run one after another**, for about 75 s each, while the drives wait. The simulation has that too, and with all jobs on rate
   45% needs 1,149 s.

Before readers could move, 5 of 35 simulated runs had a save of over 50 s. But a simulated worker holds no slot while it saves, so the first deadlock cannot occur there. The metric `spool_bytes` showed empty spools in this run, because it
omitted files that had never had a replica. That is fixed.

## Release 0.4.0

The questions, none of which one machine can answer:

1. What does `xcache-stage-then-run` reach at full size, with seed 733 and the same hosts, links and faults?
2. Does the rewritten save path lose an acknowledged output when machines, a site or all sites really lose power under load?
3. What do the main benchmark and the width benchmark reach on the release's code, and where does the time go?

Every figure below is from one run, on virtual machines with a tunnelled network.

### XCache at full size

XRootD 5.9.2 under the harness of 6b7a550a, on 71 hosts with 288 cores. Each site has its own `slurmctld`, so a wrapper of `srun` chose the configuration by
partition. Five small hosts tried that first, also with a timeout. The link was congested 3 s later than the workload says.

**It reached 4.9% of the bound: 3 of 20 jobs were on rate, in 1,527 s.** The least makespan is 517 s of tape, or 717 s with staging and packing.

Two jobs each lost one worker through the harness. One worker got an `IndexError` in our client, most likely from a size that was too short after the disk failure.
The client now fails over in that case, which has not run at this size. One `srun` could not bind a port. Other workers of both jobs waited too long, so neither
would have been on rate. Count all 20 for the throughput: 47 jobs an hour.

| Phase, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Recall: a file is first read, from the start (192) | 472 | 952 | 1,047 |
| Fill: a job without tasks is staged and has its slots, from the start (10) | 1,010 | 1,401 | 1,464 |
| Launch: a worker starts, from its job's launch (379) | 0.6 | 0.7 | 1.0 |
| Read: a worker or task ends, from the start (846) | 621 | 1,437 | 1,527 |
| Save: a job ends, from its last read; outputs stay local (20) | 0.4 | 0.5 | 0.7 |
| A job ends, from the start (20) | 978 | 1,401 | 1,527 |

| Machines | Busy or waiting |
| --- | --- |
| The mean drive, in the whole run | 743 s streaming, 401 s idle, 292 s after the last read, 91 s of mounts and seeks. It read 595 GB for 398 GB of distinct files, in 23 mounts. |
| Disks, in the whole run | East 23% busy at 113 MB/s, west 10%. They wrote 721 GB. |
| Slots, in the whole run | East 29% processing, 10% waiting for data, 61% empty. West 13% processing. |
| CPUs, until 90% of the jobs had ended | Origins 17%, sending 259 MB/s each; caches 13 to 15%; compute 7 to 12%. Of each group's time, up to 4 points were stolen. |

**The machines mostly waited.** The last three jobs got east's cache at 1,149 s and then ran one after another, since they needed 27, 50 and 50 of its 60 slots.
No scan was on rate: the median worker waited 20% in the API jobs and 49% in the mount jobs. The median sequential worker waited under 1%, but seven of those ten jobs had a few workers
that waited 16 to 59%. A file is on one disk, so a slow or shared disk delays its reader alone. Single requests were not timed, and the variant that takes its slots first did not run.

### Power losses

The [history checker](history-checker.md) ran on 15 machines with 36 cores, in three sites 30 ms apart, with outputs of up to 80 MB and its own process, disk and tape faults.
A power loss kills a machine's processes and drops its unsynced writes. The harness for separate hosts had not run since the save path was rewritten.

| Run | Result |
| --- | --- |
| Trial at 6b7a550a, 100 s, one loss of a site and one of all | 20 reports, all from the harness. Six were copies that only the piece log had kept, or that the killed observer had not yet seen. Ten came from collecting the observers' records before the audit had ended, and four from a submit directory that other sites lacked. |
| Seed 401, 540 s | Void: the bundle had no etcd. Its build had failed after modules moved, and I had discarded the error output. |
| Seed 401 at e8c606c5, 480 s | 4,452 acknowledged writes, none lost. **Not clean:** 404 writes exceeded the default quota, because the harness dropped the load's `output_quota`. A check 25 s after the load also found 77 versions not yet collected, and one after 325 s none. |
| Control at e8c606c5 without the piece log's `fdatasync`, 60 s, one loss of all sites | 5 `unsynced_copy` among 844 writes, so the checker still finds a missing sync. One loss exposes few of them. |
| **Seed 401 at ef8c57d2, the release, 480 s** | **No violation.** 4,032 acknowledged writes of 3.4 GB, 177 of them within 1 s before a power loss; 18,807 reads; 158 jobs. Then the archive site was stopped and erased, and all 1,804 outputs were read again. |

Both runs of 480 s had 118 power losses of machines: six of all sites, five of one site, and three of one machine.

The observer reads only the pieces' files, which a server rewrites from its piece log about 0.5 s after its start. The harness now reads those logs before any service starts,
and counts a block in them only if the same server has it in a file afterwards. A second model accepted that, and noted that a repair to the same server looks like a replay.
The runs had no partition, restore or final disk failure, which the histories on one machine cover.

### The main benchmark on the release

Seed 733 at ef8c57d2, on 71 hosts with 288 cores, with all faults at the workload's times. A wrapper timed each request.
Ten small hosts tried both benchmarks' scripts first. There, the development scale left two of eight jobs unfinished at a timeout of 150 s; an earlier trial had needed 145 s.

**It reached 21.3% of its bound, against a target of 45% and 27.9% at a907280d.** All 20 jobs completed, 235 s sooner, but only 10 were on rate instead of 16. There was no violation.

| | XCache | a907280d | ef8c57d2 |
| --- | --- | --- | --- |
| Makespan, s; the least is 517, or 717 with staging and packing | 1,527 | 1,549 | 1,314 |
| Jobs an hour | 47 | 46 | 55 |
| Jobs on rate; scans on rate, of 10 | 3; 0 | 16; 6 | 10; 1 |
| On-rate goodput, of 3,128 MB/s | 154 | 872 | 666 |
| GB from tape, for 398 distinct; mounts | 595; 23 | 481; 39 | 419; 35 |
| CPU seconds a GB read, tunnels included | 23.2 | 32.1 | 36.3 |
| Stolen time of east's servers; compute hosts | 3%; 4% | 4%; 4% | 7%; 8% |

| Phase, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Recall: a file is first read, from the start (192) | 429 | 1,089 | 1,165 |
| Fill: a job without tasks is staged, from the start (10) | 782 | 1,131 | 1,141 |
| Launch: a worker starts, from its job's launch (390) | 1.1 | 1.8 | 89, in a job with starved workers |
| Read: a worker or task ends, from the start (847) | 605 | 1,174 | 1,312 |
| Save: a job ends, from its last read (20) | 2.1 | 10 | 14.5 |
| A job ends, from the start (20) | 874 | 1,279 | 1,314 |

| Request, ms | First of a worker | Sequential API | Sequential mount | Scan API | Scan mount | Status |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 98 | 0.1 | 0.2 | 76 | 3.5 | 43 |
| Slowest 1% | 712 | 1.0 | 2.6 | 420 | 360 | 169 |

| Machines | Busy or waiting |
| --- | --- |
| The mean drive, in the whole run | 524 s streaming, **296 s waiting for cache space, 196 s without an order**, 148 s after the last read, 125 s of mounts and seeks, 22 s failed |
| Disks, in the whole run | East 32% busy at 164 MB/s, west 30%, archive 14%. They wrote 1,082 GB. |
| Slots, in the whole run | East 34% processing, 1% waiting for data, 65% empty. West 15% processing. |
| CPUs, until 90% of the jobs had ended | Movers 29%, sending 215 MB/s each; servers 19 to 27%; compute 11 to 25%; the active broker 0.21 cores |
| Jobs until then, by `reason_code` | `tape` 4,400 s, `staging` 3,300 s, `cache` 2,100 s, `recall_window` 1,500 s, `slots` 850 s, `disk_time` 700 s, `link` 400 s; running without a reason 1,100 s |

**The machines mostly waited, for tape and for cache space at east.** The tail after 90% is 35 s. The last two jobs had their files from tape at 1,026 and 1,107 s,
and then waited for the link, the scan rate and the slots that the other late jobs held. Saves no longer stall: the slowest took 14.5 s instead of 147 s.

What stands in the way, as read from the jobs' statuses and the metrics:

1. **Nine of ten scans missed their rate**, with waits of 5 to 40%, and so did one sequential job, with just over 5%. With all jobs on rate this makespan would give 39%.
   The median scan worker waited only 1.6% (API) and 2.6% (mount). During each miss's worst task, a disk was slow at one of the sites, as in most of the run, and the job's site's disks peaked at 41 to 93%.
   Compared with a907280d, the jobs overlap more, 16 instead of 12 read remotely, and the hypervisor took twice the time. One run of each does not separate those causes from a regression.
2. **Two starved workers held up a site.** Job 16's other 34 workers had ended by 477 s, and those two ran again until 550 s. Meanwhile its 36 slots stayed booked, job 3 waited for slots,
   east had 131 GB pinned, and the drives hardly streamed.
3. **Jobs of 50 to 57 workers still run one after another**, each with most of east's cache pinned. 45% needs 1,149 s with every job on rate.

The metric `used_slots` once showed 76 of east's 60 slots, although at most 60 workers ran there at once. The cause is not traced.

### Width on the release

ef8c57d2 with `many-jobs`, on 79 hosts with 324 cores. The limit is 126 s. The run without faults came first; the other had the faults of the earlier runs.

| | Target | Without faults | With faults |
| --- | --- | --- | --- |
| Makespan, s | 160 | **191.6** | 155.0 |
| Last launch, s | 20 | 19.2 | 14.1 |
| Between tasks, slowest 1%, s | 0.3 | **16.1** | **0.42** |
| Last task to job end: median, worst, s | 3 | 0.8, 1.6 | 0.9, 1.6 |
| Save: median, slowest 1%, s | | 0.25, 7.9 | 0.28, 20 |
| A task's first request: median, slowest 1%, ms | | 3, 2,679 | 3, 1,937 |
| A later request: median, slowest 1%, ms | | under 1, 11 | under 1, 7 |
| Tasks checked; lost or wrong; run again after a notice | | 10,000; 0; 52 | 10,000; 0; 0 |

| Half, 90%, last; s from the start | Without faults | With faults |
| --- | --- | --- |
| A submission returns (40) | 1.2, 1.8, 1.9 | 1.0, 1.6, 1.7 |
| A worker starts its first task, east (1,350) | 9.8, 13.8, 19.2 | 8.2, 12.0, 14.1 |
| The same, west (650) | 9.0, 12.2, 14.6 | 7.4, 10.5, 12.7 |
| A task ends (10,000) | 86, 137, 191 | 84, 134, 154 |
| A job ends (40) | 152, 188, 192 | 146, 151, 154 |

| Until 90% of the tasks had ended | Without faults | With faults |
| --- | --- | --- |
| Slots in a task | 90% | 92% |
| Compute hosts: busy; of that, stolen | 41 to 46%; 10 to 13 points | 37 to 38%; 6 to 7 points |
| Server hosts: busy; sending | 27 to 28%; 60 to 80 MB/s | 24%; 63 to 86 MB/s |
| East's agent: mean and peak cores | 0.89, 1.07 | 0.83, 1.07 |

**In the first run the last jobs were last because east's agent was saturated.** In the launch, 52 tasks of 20 jobs starved, and their notices name the wait for the agent's lookups.
A starved task runs again after its job's other tasks, so those started at 150 to 165 s, and their workers were idle before. West had no notice, and its jobs ended by 150 s.
In the second run the slowest first request took 2.3 s and nothing starved; its 28 s beyond the limit are as in the earlier runs, the launch and the order of the tasks.

The agent's host lost no time to the hypervisor, yet the agent took 0.83 to 0.89 cores, against 0.68 at 2c13ecda on another host. It was not profiled, so we do not know whether
the processor or the code is slower. **One agent has no slack for 1,350 workers.** The next steps are that profile, lookups ahead of saves and handshakes in its loop, and an earlier repeat of a starved task.
