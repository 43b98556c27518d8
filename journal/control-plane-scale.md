# The control plane at the design target

`benchmarks.control.scale` runs 3 brokers, 8 agents and 5 etcd members with 50 M catalog files, 10 M cached ones, 1,000
emulated servers, 10,240 emulated workers and 1,000 queued jobs. All of it shared one virtual machine with 8 cores and
32 GB, which was saturated and left 2 GB of page cache for a 7.5 GB catalog. Its speed varied: starting the same 256 jobs
took from 25 to 64 s. Each row below is one run, so only large differences mean anything.

## 1,000 submissions in 10 s

| Version | p99 | Start of 256 jobs |
| --- | --- | --- |
| First run | Never finished | 28 s |
| Request gate, one search for the leader, 32 forwarded requests an agent, cheaper submissions | Leaders still changed | 44 s |
| Vectorized reachability, and no probes after a stall of the broker | 1.5 s | 25 s |
| Caches of datasets and capacities | 11 s | 37 s |
| Immediate backfill, and less staging work during rounds | 4.5 s | 43 s |
| Catalog pages prefetched in a thread | 30 s | 34 s |
| No prefetch, ticks limited to 15% of a burst, 64 forwarded requests, early refusal | 57 s | 37 s |
| Chosen: the same with 16 forwarded requests | 9.7 s | 51 s |

The first failure sustained itself. The backlog delayed heartbeats, so a standby took over. Every waiting request then
opened a TLS connection to every broker, and handshakes took 63 to 83% of the brokers' time, so each new leader missed
its heartbeats too.

In one process, a submission of 1,500 files fell from 14 ms of CPU time to 4.2 ms when estimates were left out of bursts
and capacities and datasets were cached. Before that, checking access for the directory instead of each file removed 29%
of the profile.

Wrong guesses: that disk waits dominated, and that the limit on forwarded requests was the bottleneck. With 64, 512
requests were in flight, timed out there and lost their connections; handshakes took 26% of the broker, against 5% with
16. What remains is about 65 submissions a second on this machine, half of whose time is the catalog query. Resolving
datasets on the agents would spread that over 8 processes, and was not tried.

## Failover and admission

A cold broker needs about 20 s to load the state and build its indexes, so standbys maintain them. The new leader is then
active 2.6 s after the crash. The rest, 2 to 4 s, goes to loading the pending recalls, first reports and the first round.

Behind 1,000 queued jobs, a job that could start waited 4.3 s for two rounds. Planning it at once, as the last of the
queue, gives 0.3 to 0.5 s.

## A year of outputs

One array a site in each page of the file table cost 240 bytes an output with 8 sites, because neighbouring outputs come
from all of them. Layers whose rows name their site cost 62.

The target's 58 M outputs and 10 M cached files compress to 860 MB, and their random content ids alone are 540 MB. etcd's
file was 1,043 MB. Blaming its rounding of values to 4 KiB was wrong: four pages under one key (commit 731fdec) gave
1,052 MB. Getting well below 1 GB would take moving unchanged pages into segments.
