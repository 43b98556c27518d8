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
- **The slowest 1% between tasks is the machines.** Of the 118 gaps above 0.3 s, 106 were on two hosts that had lost 57 and 39% of their time.
- **The wrong guess was the broker's accept rate.** No listen queue overflowed, because agents keep one channel to it. Every RPC server now has the agent's 64
  listening descriptors all the same, since that only needed a default.
- **`control.scale --fraction 0.02` hung because of its own seed state.** Three servers a site give 2+1 stripes, while it sized the disks for 8+2.
  The caches started 112% full, the broker evicted, and a probe that drew an evicted dataset waited for a recall of 2.55 TB.

### The next limits, in order

1. **One agent's loop, at about 110 tasks a second with a 100 kB output each.** In the first wave, saves queue for up to 3 s (3.9 s in `wide-jobs`).
   The profile is flat: a quarter is encoding and sending pieces, and a third is below Python. Workers do not wait for it until four saves are pending.
2. **The order of tasks, 13 s.** Longest first would take 124 to 127 s. It is not done, because path order is also the order on tape.
3. **The launch, 9 to 13 s.** A pilot and its mount take about 1 s of CPU time to start, and these hosts have eight workers a core. At the agent,
   TLS handshakes are then a fifth of the loop, and first requests wait up to 1.2 s.
