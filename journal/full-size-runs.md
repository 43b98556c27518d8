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
