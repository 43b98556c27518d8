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
16. What remains is about 65 submissions a second on this machine, half of whose time is the catalog query.

### Column pages and one connection

CPU time to resolve a directory of 1,500 files, with the catalog in the page cache:

| Method | ms |
| --- | --- |
| One row and one object for each file | 2.0 |
| The rows as one JSON array | 2.2 |
| Five JSON arrays, one for each column | 1.3 |
| Only the ids, from the path index | 0.3 |

Chosen: the ids from the index, and the other columns from packed pages of 1,024 files, which add 36 bytes a file to the
catalog. Standbys load their jobs' inputs the same way, and the cache of 500,000 file objects is gone. Resolving at the agents
was rejected: a burst comes from one site, and the standbys would still do the work.

| Version, with 1,000 submissions | p99 |
| --- | --- |
| A tenth of the size, on 8 shared cores: before | 11.4 s |
| Compressed column pages, and [one connection](control-api.md) from each agent | 2.0 s |
| Uncompressed pages and rarer garbage collection, with 3.6 cores idle | 0.53 s |
| The same while other work left the brokers half a core | 19 s |
| The same at full size, on 20 cores of an idle 32-core virtual machine, three runs | 0.76 to 1.06 s |

The load of the shared cores varied more than most changes gain, so their own gains come from profiles of the broker: handshakes
had 10% and the catalog 26%; decompressing pages then had 11%. Feasibility's exact demand for each server had a third of
the remaining time of a request, and is now skipped for a job that would fit on any one server. That did not move the tail:
three runs side by side gave 0.70 to 1.20 s, with a median acknowledgement of 0.18 s. The cause of the tail was not measured.

Lookups were never slow. The p99 of 2 to 2.7 s was measured in emulators that opened 1,280 TLS connections each on a saturated
machine; they use as much CPU time as the agents. With idle cores it is 0.4 to 0.5 s, and 0.17 to 0.25 s from a separate process.

## Failover and admission

A cold broker needs about 20 s to load the state and build its indexes, so standbys maintain them. The new leader is then
active 2.6 s after the crash. The rest, 2 to 4 s, goes to loading the pending recalls, first reports and the first round.

Behind 1,000 queued jobs, a job that could start waited 4.3 s for two rounds. Planning it at once, as the last of the
queue, gives 0.3 to 0.5 s.

On idle cores, failover still took 4.7 to 7.8 s. The submission was acknowledged 0.2 s after the takeover, but the job could not be
planned before the jobs ahead of it at its site, and the new leader's first round reached those late. That round now
plans the site of a waiting job first: 4.8 to 4.9 s, in three runs side by side on that machine. Taking over as soon as the leader's port refuses connections would save 2 s more; it was
rejected, because a firewall can give the same answer while the leader still holds its lease.

## A year of outputs

One array a site in each page of the file table cost 240 bytes an output with 8 sites, because neighbouring outputs come
from all of them. Layers whose rows name their site cost 62.

The target's 58 M outputs and 10 M cached files compress to 860 MB, and their random content ids alone are 540 MB. etcd's
file was 1,043 MB. Blaming its rounding of values to 4 KiB was wrong: four pages under one key (commit 731fdec) gave
1,052 MB.

Checkpoints now move the fullest groups of file pages into segments whenever etcd would hold more than 4,096: 91 MB. Moving
every page was rejected, because each checkpoint of a small cluster would then depend on a second site's agent.

| Form of an unchanged page in memory | Bytes an output | One file's replicas |
| --- | --- | --- |
| Rows | 62 | 4.4 µs |
| zlib (not built) | 12 | A page's decompression, and an agent's audits read pages at random |
| Chosen: byte planes, of which constant and equal ones are shared | 21 | 8.6 µs |

The writer's memory fell from 4.4 to 1.9 GB. Not solved: with these outputs in the whole emulated cluster, the cold start took
190 s, and the workers had not all started when the run was stopped about four minutes later. The cause was not examined. Each agent
indexes its 16 M replicas in Python dictionaries.
With the first user's year, 5.8 M outputs at a tenth of the size, jobs start as usual; a broker takes 0.8 GB and an agent 1.1 GB.
