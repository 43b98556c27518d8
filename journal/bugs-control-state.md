# Bugs in the control state and in saving outputs

| Bug | Found by | Fix |
| --- | --- | --- |
| A cluster that started with an empty or older control state deleted every output that the state did not list: their generations counted as settled. The manifests on the block servers were written but never read. | Reading the audit code while designing `restore` | [Recovery](recovery.md) |
| An empty output has no stripe, so it was "readable" without any server. Its replica stayed sealed at a destroyed site and was never rebuilt. | The site destruction test | It needs one server of its first row. |
| A replica rebuilt at another site had no manifest, and an empty one had no piece at all. Audits deleted the pieces of empty outputs as surplus. | Reading; then the same test, which counts pieces on the disks | Copies carry the manifest. |
| A restarted etcd member gave the others 3 s to commit, and then voted with a disk of unknown age. An election under load can take longer. | Reading | It waits up to 20 s while a majority of the others runs. |
| No broker could take over while all were indexing a large import, which takes minutes. | Reading | Such a broker only waits longer than the others. |
| A failover made an import start again, because the catalog's version included the epoch. | Reading | The version is the latest segment's id. |
| An import could return before an agent knew the files: it took the sequence to wait for from the peers, and skipped those that were momentarily behind. | Reading | The commit returns the sequence. |
| A scan of the replica table kept reading a page that a checkpoint had made the table copy, and so yielded outdated records. The broker would have turned a tombstone back into a damaged replica. | Reading | Each step reads the table. |
| Segments of output names were never dropped, however many names were removed. | Reading | The oldest is rewritten once two thirds of all archived names are obsolete. |
| After an agent restart, a server that missed 3 s of heartbeats stayed unusable until its audit, and a site's audits take hours at the design target. | Reading, while chasing a hang of the scale benchmark. The hang itself was a bug in the emulator. | The state records the reconciled inventory. |
| A new leader queued every output for a check at 1,000 a second, ahead of real repairs. | Reading | A vectorized scan queues only irregular ones. |
| During a failover, agents retried each request against each standby five times a second. A long poll stayed with a silent leader until its timeout. | A profile of the main benchmark | Standbys hold requests, and one call's discovery redirects all others. |
| **Data loss.** A broker that started while etcd was unreachable copied an agent's state, and so knew only the pages changed after that copy. Its first checkpoint omitted the earlier ones and trimmed their deltas. Removed outputs reappeared, and jobs were lost, at the next load from etcd. Reading the code had missed it. | The history checker, with power losses and partitions on separate machines | Brokers load from etcd, and a state records from which delta it knows the changed pages. |
| 1,000 submissions in 10 s left the cluster without a stable leader for good. | The scale benchmark | [Scale](control-plane-scale.md) |
| With two servers of a layout unreachable, one pass over the running jobs took seconds, and the leader lost its term. | The scale benchmark | Reachability is vectorized. |
| After a restore that reused a layout id, a standby's space accounting crashed on cells of the old shape. | The restore test, in a run of the whole suite | A reload removes such a layout first. |

An etcd member restarted on a full disk took etcd's exit for damaged data and deleted it (found by the checker). It now
exits unless it can allocate 128 MiB. A unit test covers the fix; no cluster test does.

`LogWriter` retried for ever a delta above etcd's request limit of 64 MiB (found by reading the code). It now raises an
error, on which the broker resigns and discards its uncommitted changes. Such a delta is not split.

## Empty outputs were not rebuilt

`tests/cluster/test_durability.py -k destruction` found that after the second site's destruction `stat` reported two
sites for every output, but 16 of 167 had pieces at only one. An empty replica has no blocks, so every check of its
blocks passed:

- An inspection found it whole without asking a server. A site that returned with empty disks sealed its damaged
  replicas again, and the second loss made them durable.
- An audit never requested an inspection of it.
- A copy that got no record from its sources wrote nothing, and succeeded.
- After a layout change its piece was deleted as surplus, and the new server got none.
- The simulator's `is_recoverable` had the same error, so no seed could find any of this.

Every empty replica now has a piece on each server of its first row (`Layout.map_pieces`), and counts while one exists.
Requiring pieces only of durable replicas was rejected: the broker makes a sealed cache replica durable without a copy.

Open (from reading the code): a cache fill of a non-empty output copies its blocks but not its manifest. If that replica
later becomes durable, it alone cannot restore the output's name after etcd has lost it.

## A warning in a cluster without faults

A CI log had `returning to standby: etcd refused its write of /costage/log/leader`. That key is written only by a claim, and
the epoch was of the same second: a broker had lost the first election, not a term. The delay by rank counted from the last
heartbeat, so it had passed for all brokers by the time the agents answered, and the first leader was random. It now also
counts from the moment a broker becomes ready, and a lost election is logged as information.

## Page segments deleted too early

Both were found by reading the code, and confirmed in `tests/unit/test_segment_store.py`.

- An agent that started while etcd was down knew no checkpoint, and deleted its copies of the page segments older than 7 days.
- The retention of a replaced page segment counted from its creation, so an old one was deleted at once.

## Two intact members refused to form a quorum

Found by `test_old_etcd_disk_forms_no_quorum_with_a_member_that_is_behind`, in one of three runs of the whole suite. After
all control processes were killed, both restarted members reported delta 93, an agent had 94, and neither voted. A committed
delta must be in one of those two logs. The launcher took the last position in the log, but the log also holds refused
transactions, and a lost election or a late retry names an earlier delta. It now takes the highest sequence number. The
cause is inferred from the logs and the code, because the test had deleted the disks.

A review against the source of etcd 3.4.16 (`etcdserver/raft.go`, `wal/wal.go`) confirmed that a follower syncs an entry
before it acknowledges it, and that conditions are evaluated only afterwards. It found five more ways to refuse a quorum.

| Case | Fix |
| --- | --- |
| The fix above was incomplete. A fenced leader's late retry has the sequence number of its successor's first delta, but an earlier epoch, and won the tie. The same test provokes this. | Positions are ordered by epoch first. |
| The log lacks the latest delta after a Raft snapshot was received, or after five log files of checkpoint pages. Idleness alone, our first suspicion, does not do it: an active broker commits every 10 s, and without one the log does not grow. | The backend is searched too. |
| A member that was catching up reported the position from before its start, or none, although it acknowledged entries. | It serves its status throughout, and reads its disk again every 5 s. |
| A member with a damaged disk and an uncommitted delta made both intact ones outdated, so only one voted. | After etcd exits, the member is absent for 8 s. |
| A member that has just become etcd serves nothing until it has had a quorum. If its only partner dies in that second, a third member that is behind waits for ever. | See [K22](cause-control-state.md). |

## A long upload lost its channel

Found by reading, and reproduced through a slow proxy. A client's WebSocket ping waits behind its own upload, so any request
that took over 9 s to send closed the channel, on every retry. Servers now send a pong every 3 s unasked.

## At the design target

| Bug | Found by | Fix |
| --- | --- | --- |
| Many overfull servers stalled every leader past its lease, and nothing was evicted for them. | The scale benchmark with a year of outputs | [Scale](control-plane-scale.md) |
| `admin restore` wrote every file page to etcd, about 1 GB. | Reading | It saves the excess as segments, as a checkpoint does. |
