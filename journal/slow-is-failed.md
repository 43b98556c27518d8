# Slow is failed

## Problem

Every choice went by errors. Beside two healthy sites, one disk at 1% made a save of 100 MB take 56 s and a cold read 85 s. A slow
etcd leader slowed every site, and the broker moved the leadership back to it. Stalled agents and movers had no warning.

## Options

| Signal | Why not |
| --- | --- |
| The latency of requests, or of a periodic fsync | It includes the queue. Saves in the main benchmark take up to 19 s on healthy disks. |
| The block server's `DiskMeter` | It measures only reads, and only in block servers. It stays for readers, which must react within 0.2 s. |
| etcd's fsync histogram | It covers one role, and includes the other users of its disk. |
| Stopping a slow process | Two members could stop together, and the slow copy may be the last one. |
| **The kernel's busy time, against a hard disk's time for the completed commands** | Chosen. A busy disk completes commands, and the process's own CPU time plays no part. |

`ProgressMonitor` sums the excess. Every service feeds one from its block device, and agents feed one for each path that they probe.
[The manual](../docs/monitoring.md#slow-parts) has the reactions. A verdict never makes a replica lost or unreadable.

A separate process applied the rule to every modelled disk of the machine, at a load average near 100. In the main benchmark's runs the lag stayed below
0.1 s of the 1.2 s. Its disk at 20% is therefore not slow. One run of XCache reached 1.05 s: its disks completed nothing for half a second at a time,
probably because their model's process lacked CPU time.

## The table of stalls

`python -m benchmarks.stalls --reader-count 2 --duration 16`, on three cores of a loaded machine. **That is not the peak load.** Each figure is the longest operation of
one run at the worst site, in seconds, and the rows come from several commits of this change. In parentheses: of those that started in the fault's second half.
The rows with † lasted 24 s. Cached reads took at most 2.4 s in every row.

| Fault | Output read | Save of 100 kB | Save of 20 MB | Cold read | Job start |
| --- | --- | --- | --- | --- | --- |
| None | 0.2 to 0.4 | 0.3 to 0.5 | 1.1 to 1.7 | 0.8 to 1.3 | 0.9 to 1.3 |
| etcd leader at 10% | 1.8 | 1.5 | 2.9 | 4.0 | 2.9 |
| At 5%, before | 11.5 | 9.0 | 12.8 | 15.5 | 8.6 |
| At 5% † | 3.5 (0.6) | 4.1 (0.4) | 6.1 (1.0) | **6.3** (0.8) | 4.2 (0.9) |
| At 2%, before | 7.6 | 8.3 | 11.9 | 11.0 | 8.8 |
| At 2% | **6.0** (0.9) | 3.6 (2.2) | 6.4 (2.2) | **7.2** (3.0) | **6.5** (2.2) |
| Stalls for 3 s in 7 | 2.7 | 3.1 | 3.8 | 3.8 | 4.3 |
| Dead | 2.1 | 2.1 | 3.0 | 2.6 | 2.5 |
| etcd follower at 2% | 0.9 | 0.3 | 1.2 | 0.9 | 1.8 |
| One member dead, the leader at 3% | **18.4** | **20.4** | **20.0** | **21.5** | **18.6** |
| Agent stalled; dead | 0.6; 0.9 | 0.7; 1.2 | 1.9; 2.4 | 1.4; 1.8 | **16.1** (1.4); 16.5 (1.1) |
| Agent at 2% | 0.2 | 0.3 | 0.9 | 0.8 | **15.7** |
| Broker stalled; dead | 0.7; 0.5 | 1.5; 3.2 | 1.9; 3.6 | 2.1; 4.6 | 1.8; 3.2 |
| Mover stalled, before | 0.2 | 0.3 | 1.0 | 10.3 | 0.9 |
| Mover at 1%; stalled; dead | 0.2; 0.3; 0.5 | 0.3; 0.4; 0.7 | 1.1; 1.5; 1.8 | 0.9; 1.1; 1.4 | 1.2; 1.2; 1.7 |
| Both disks of a host stalled | 0.9 | 0.3 | 0.9 | 1.7 | 0.8 |
| A host dead, and a disk at 1%; stalled, before | 0.3; 0.2 | 0.3; 0.3 | 16.9; 16.8 | 18.1; 17.0 | 1.0; 0.9 |
| A host dead, and a disk at 1%; stalled; dead | 0.8; 0.8; 1.1 | 0.9; 0.9; 1.1 | 3.6; 5.7; 3.3 | 3.5; 3.4; 2.9 | 2.4; 2.6; 1.9 |
| Loss of 1%; 5% | 0.4; 0.2 | 0.9; 0.5 | 1.8; 1.2 | 1.4; 0.8 | 1.4; 0.8 |
| A link at 100 kB/s, before | 3.8 | 9.9 | 12.9 | 8.6 | 9.5 |
| A link at 100 kB/s †, the worse of two runs | 3.7 (1.2) | **6.4** (0.8) | **12.3** (2.6) | **10.6** (3.2) | **13.1** (2.0) |
| That link cut, without the probes; with them | 2.3; 0.4 | 12.8; 3.5 | 12.3; 2.9 | 3.1; 3.1 | 1.2; 0.7 |
| That link down for 3 s in 5 | 0.4 | 3.5 | 2.9 | 2.9 | 0.8 |
| A site cut off for 3 s in 5 | 4.8 | **16.1** | **12.9** | **9.9** | 4.7 |
| The broker's clock 2 days ahead, before; after | 0.2; 0.4 | 0.3; 1.2 | 1.0; 2.3 | 16.6; 5.7 | 13.8; 1.9 |

The figures in bold exceed the run without a fault by about 5 s or more:

- **A slow etcd leader** is noticed after 1.2 to 3 s, and an operation needs several commits in that time. The leadership then moves twice, and the broker once. A dead
  leader costs one election, so the first seconds are worse than that.
- **A quorum that needs the slow member** has no healthy alternative. With that member dead, nothing would commit.
- **A job that is launched before its agent's verdict** waits, as at a dead agent. The agent may still start it, so another site would run the command twice.
- **A slow link** has not improved in its first seconds, and is then worse than a cut one. Its queue probably holds the bulk data that was under way; `admin status` showed etcd and
  the agents without contact. Neither the broker nor a recall in progress leaves it. The second half of the fault meets the limit.
- **A site that is cut off** has no alternative for its own clients. The benchmark does not show the other sites apart.

A stalled block server also costs a save 2.4 s more than a dead one, which refuses connections at once.
One-way partitions, reboots, a destroyed site and the clocks of agents and movers were not measured again.

## Repair after a site's loss

`benchmarks.stalls.repair`, with six modelled disks at each site and two readers, on the same three cores. Each figure is one run.

| Change | Outputs of 100 kB a second | Source disks busy |
| --- | --- | --- |
| Before: one copy for each server, each of several round trips | 34 | 24% |
| A small copy counts as a sixteenth | 81; 98 without readers | 39%; 45% |
| Only the server of block 0 is asked for the output's record | 104 | 33% |

The readers waited 0.4%. Outputs of 20 MB are repaired at 140 MB/s, with the disks 25 and 45% busy. The cores were 86 to 99% busy in all these runs, so
**the limit of the disks was not reached**. On the idle 32-core machine, one run of 6,000 outputs beside four readers reached 213 a second. The readers waited 0.1%, and the
busiest disk was 61% busy, which puts the limit near 350. What bounds that run was not traced; the 16 copies for each server are a candidate.

## What failed

- At eight times the expected time, etcd's disk at 5% was noticed after 7 s: the kernel counts each flush as a command.
- A member that gave up the leadership before writing its key got it back from the broker.
- A broker with a wrong clock resigned, and then rejected valid tokens as a standby. Movers took that as final, and an agent exited.
- The first repair benchmark looked up each output in turn, and so measured its own round trips: 12 a second with either version.
- A site's loss beside a flapping link was again not repaired, in one run on busy cores. One tick without a recent report reset the servers' [timers](timeouts-across-failovers.md).
  A unit test shows that reset, and they now pause; that it caused this run is inferred. The next run repaired all outputs after 279 s.

## Not folded in

The monitor replaced the fixed pause after a failed small write. The readers' estimates, the hedges of etcd requests and of the log archive, and the penalties of copy
coordinators remain: they act within a request, long before a verdict. A local repair still waits for a slow disk of its own stripe.
The simulator has slow servers, agents and movers, but neither etcd's disks nor link rates.

## The rules at commit 6b7a550a

Each service reads the kernel's counters of its disk. A disk is slow once its busy time exceeds four times that of a hard disk for the
same commands by 1.2 s, so load alone never makes it slow. It is fast again when later commands have made up for that, after 10 s at the
earliest. An idle disk gets one 4 kB write a second. A file system without one block device, such as NFS or ZFS, is not measured.

| Slow part | While there is an alternative |
| --- | --- |
| Block servers, beyond their site's parity | Saves, recalls, fills and repairs use other sites; a running save moves within 2 s. The log archive uses other servers. The stored blocks still count. |
| The path to a site: below about 400 kB/s, or cut | Saves, and recalls outside jobs, use other sites. An agent probes a path only while they use it or it is slow. |
| An etcd member | It gives up etcd's leadership, and its site's broker resigns. External members are not measured. |
| A broker, or its clock more than 60 s from those of most peers | It resigns. |
| A mover | Other movers get its unread orders. |
| An agent | Jobs for `--site any` start elsewhere. Its own jobs have the reason `agent_slow`. |
