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

The writer's memory fell from 4.4 to 1.9 GB.

### The whole cluster with these outputs

On one machine the cold start took 190 s, and the workers had not all started four minutes later. We suspected the agents'
dictionaries of 16 M replicas. They explained the cold start. CPU time at a tenth of the size, one run each:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| An agent's index | 11.1 s, 287 MB | 0.17 s, 57 MB | Buckets of sorted 8-byte entries (`model/id_sets.py`) |
| A broker's space ledger | 4.3 s | 1.3 s | One scan for all sites, of only the needed byte planes; two `bincount` calls for the last stripe instead of eight |
| A broker's replica index | 3.3 s | 0.87 s | The same scan |
| A reload after a lost term | 1.9 s, 120 MB | 0.47 s, 6 MB | Unchanged pages are shared, and not compared |

One sorted array with a dictionary of recent changes was rejected, because merging them stalls the agent for seconds.

The workers still did not start. `benchmarks.hosts.scale`, on eight machines, showed a second cause that a tenth of the size
had hidden. The benchmark added the outputs to caches that were 93% full, and so overfilled servers, as the loss of a few servers also does. The broker
searched for victims once for each such server, found too few in its pool of 2,048 candidates, evicted nothing, and repeated
that in every tick of about 10 s. Each leader lost its term and reloaded, which took it to 7.2 GB. A site now gets one search, and a partial
result is evicted. With that the cluster recovered, but evicted datasets that the benchmark expects to be cached, so the
benchmark's servers now have space for the outputs too.

Reading found four more steps that were linear in the outputs and did not yield. None was measured at full size.

| Step | Now |
| --- | --- |
| The index for output recovery, after a restore | Built in a thread: 0.9 s and 49 MB at a tenth of the size |
| The cache classes of the status page; eviction's scans | They skip outputs. |
| An agent queued every replica of a changed layout | It queues 2,000 at a time. |

### Bursts and failover with these outputs

Eight machines 30 ms apart. The first two rows are one run each, under a sampling profiler.

| Version | p99 of 1,000 submissions | Failover |
| --- | --- | --- |
| After the changes above | 1.62 s | 6.7 s |
| Queue marks only for the pages that queued jobs use; standbys keep the tape queue and touch the pin columns | 0.36 s | 5.6, 5.7 s |
| A new leader's first round precedes its other work; the failed leader does not count in the rank delay (0.1 s) | 0.31 to 0.67 s | 3.6 to 4.9 s |

The tail was not the submissions' own cost. Each planning round allocated three arrays over all file ids, and the kernel
cleared their huge pages inside one slice. That had 16% of the broker's time in the burst, and 0.9 s of a failover. By the same profiles, the tape queue
cost a failover 0.3 s and the plans 0.3 s; server maps for idle movers and an output check without outputs cost a burst 5%.
A quarter of what remains is catalog queries, on a page cache smaller than the catalog.

The slowest failover went to a broker that had only just finished its own restart. Of the median 4.0 s, 2.5 s is the
timeout, and about 0.8 s builds the movers' orders and restarts the staging.

## After the scheduler's rewrite

The benchmark no longer imported, so nobody had seen that the rewrite dropped the early backfill of new jobs. A unit test of it still passed, because
its round was short. Unless stated, each figure is one run at a tenth of the size, with 1,000 queued jobs, and runs were not alternated.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Plan a new job that can start within the active round, once its site's first waiting job has a guaranteed start. Measured with [timed ticks](planning-slices.md#after-the-schedulers-rewrite). | Median start of a small job; failover | 3.2 s; 8.2 s | 0.22 s; 5.8 s |
| A new leader orders the queue before it requests all pending replicas again | Failover | 5.8 s | 3.1 to 3.8 s |
| Preview a job that arrives in another user's burst, since only a preview leads to early backfill | Slowest start behind 5,000 jobs | 5.0 s (with tasks) | 0.35 s (without) |
| Count a cartridge's unread files by mover. Scanning them took 10% of the broker's CPU time. | p99 of the burst at full size, with tasks | 1.02 s | 0.79 s |
| Space an agent's reports by 0.3 ms for each server and worker, since a large site always has a task exit to report | Not measured alone | | |

The release backfilled on the previous round's timeline. That is unsafe once the next round has begun to book, so the active round now does it.

Wrong guesses and failures:

- A burst of task jobs had a p99 of 9.8 s at 0.4 of the size. Their submissions cost no more than others': the 8-core machine, which also ran tests, had a load of 30.
- The first full-size run never started its small job. Uneven read shares had taken the spare disk time that the benchmark meant to leave.
- With tasks, the backlog phase at a tenth of the size once had not ended after about 150 s. Its logs were lost.

What remains at full size with tasks: a small job behind 5,000 more takes 2.3 s (at most 4.0 s), although the broker starts it within 0.1 s of its arrival. The site's
agent used 130% of a core, and three of six stack samples were in `Inspector._judge_replica`, which lists every block of a replica. A round over 170 running
task jobs takes 1.5 s. The emulated tasks save no outputs, so `FinishTask` has not run at this rate.

## The rules at commit 6b7a550a

### Commits and checkpoints

The active broker applies changes in memory, commits all that have accumulated as one delta, and only then releases
their replies. It handles requests and continues a planning round while a commit is in flight. A delta carries the digest of its predecessor, so a follower detects a gap or another history and
reloads. After a commit timeout the broker repeats the transaction, which reveals whether the first one succeeded.
If the delta's oldest request expires first, the broker discards its changes and ends its term.

After 2,000 deltas, 200,000 changes or 32 MiB, the broker writes the changed pages in the background, trims the log to
the previous checkpoint and compacts etcd. Changes are idempotent, so the log replays over a half-written checkpoint.
etcd holds at most 4,096 pages of the file table. A checkpoint moves the fullest groups of 256 pages into segments, and a
page in etcd overrides the one in its group's segment. Any page above half the size limit of a delta is a segment too.
Each agent keeps the same pages and deltas on its own disk, and starts from them while etcd is down.

### Failover

| Interval | Value |
| --- | --- |
| Heartbeat of the active broker | 0.4 s |
| Lease: how long after a heartbeat it may answer from memory | 2.2 s |
| Silence after which a standby takes over | 2.5 s |

Each transaction compares the leader key, so a paused or cut-off leader can commit nothing once another has been
elected. A delta also puts a key under an etcd lease that ends before its requests expire. etcd restarts leases at its
elections, so at most 3 s before each lookup the agent has revoked those that are overdue or of an earlier Raft term.
A standby that reaches more agents than the leader for 2 s asks it to
resign. The active broker moves etcd's leadership to its own site, which makes a commit one round trip.

A thread sends the heartbeats while the broker computes, for up to 30 s, but not while it is blocked, such as by a disk.
Long timeouts, such as `server_lost_timeout` and a job's time limit, accumulate in committed `Timer` records. Time without an active
broker does not count, and a failover loses at most a tenth of the time that its predecessor had counted.
Standbys keep the scheduler's large indexes up to date, and hold requests while they take over.

### Overload

The broker handles users' requests in order of arrival, between heartbeats and reports, and refuses more than 2,000
waiting ones, and any that has waited for 3 s; clients retry. Each agent forwards over one connection. Above 20 submissions a second,
the reply has the reason code `planning` and no start estimate; the next planning round supplies one.

### What bounds each table

| Records | Bound |
| --- | --- |
| Finished jobs | Move to a segment after an hour, 500 at a time. The segment expires after 400 days. |
| Output names | Move to a segment 10,000 at a time. Once two thirds of the archived names are removed or replaced, the oldest segments are rewritten. |
| Receipts, and results of uploads | An hour. |
| Replicas | About 60 MB in etcd. Until it is removed, an output takes 12 bytes in segments and 21 in the file table of each broker and agent. Their indexes add 14 bytes an output in a broker, and 16 bytes a local replica in an agent. |
| Segment files that no record names | 7 days. |

### Formats

Every stored value is a version byte, followed by MessagePack in a zlib stream. The byte is 2 for the leader's record, and otherwise 1. Deltas and pages
from after cluster version 3, the present one, start with that version, and a release refuses a later one than its own.

Records are maps tagged with their class name. A release only adds records, requests, enumeration members and fields with defaults, and lists them under
its version in `model/versions.py`. A broker commits none of them before `admin upgrade`, and a request's path has the version that it needs.
`tests/unit/test_schema.py` fails for any other difference from a release after 0.3; `python -m tests.schema` records a release.
 A delta or page
above 3 MiB is stored in fragments, because etcd 3.4.16 sends no reply above 4 MiB.

| Location | Content |
| --- | --- |
| `/costage/log/leader`, `heartbeat` | The epoch and the broker's name; the number of agents that it reaches. |
| `/costage/log/head` | The epoch, sequence and digest of the latest delta. |
| `/costage/log/delta/SEQUENCE` | The previous digest, the time and the changes. |
| `/costage/part/SEQUENCE/EPOCH/OFFSET` | The parts of a delta above 64 MiB. They are written first, and its key then names them. |
| `/costage/log/checkpoint` | A position, the id counters, the page generation and the segments that hold pages. |
| `/costage/slow/ADDRESS` | Empty. That etcd member's disk is slow. |
| `/costage/probe` | Empty. After a failed heartbeat, the broker sends the next one only once two members have confirmed a write of this key. |
| `/costage/commit-lease` | Empty. A delta writes it under the etcd lease that bounds its commit. |
| `/costage/environment/JOB-TIME` | A nonce, and a job's environment under AES-GCM. |
| `/costage/page/GENERATION/TABLE/INDEX` | Records of one table, or the replica rows and recall times of 1,024 files. |
| `DATA_DIRECTORY/store/segments/SHA256` | Up to 20,000 archive files, 10,000 output names, 500 jobs or 256 pages. It is fsynced at two sites before a delta or checkpoint names it. |
| `DATA_DIRECTORY/store/catalog-v1.sqlite`, `mirror-catalog-v1.sqlite` | Two copies of the index of the segments. Each query runs on both. If one is missing or they differ, both are rebuilt, and lookups wait. |
| `DATA_DIRECTORY/store/state-v1.sqlite` | An agent's pages and deltas. Its `user_version` is a digest of all pages; a damaged file is discarded and loaded again from etcd. |
| `DATA_DIRECTORY/store/environments/` | A copy of each `/costage/environment/` key. A damaged one is loaded again from etcd. |
| A block server's `log-archive/logs/HISTORY-ID` | Records under AES-GCM, each between two copies of its length: a checkpoint with the environments, then batches of deltas. Each names the position that it reaches. |
| A block server's `log-archive/segments/HISTORY-SHA256` | A segment as one such record. |
| A backup | A ZIP file with the members `state`, `environments` and `segments/SHA256`. |
