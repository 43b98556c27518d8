# Archiving the control log

**Problem.** After a loss of control state, [a search](recovery.md) rebuilt a third history from labels, markers, tombstone files and guessed stripe widths,
and `restore --force` merged two more. 30 source files knew of it, and 48 of 344 bug entries mention a restore. It recovered only outputs, so D10, K21, K48
and R9-7 stayed open. Each save also wrote a label file, with two fsyncs, on four or more disks, and packed outputs would have needed a new search.

**Decision.** Deltas already form a digest chain, so two block servers of each site store them. [The manual](../docs/recovery.md) has the rules.
`ArchivePlanner` and `ChainSelector` decide without I/O.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to send a delta | After etcd's commit: one more round trip between sites. Every copy is then a prefix of etcd's log, and a copy that is ahead proves a loss. | During the commit. An uncommitted delta would look like a lost one at every failover, and a replay could apply a request after its deadline. |
| Which servers a reply awaits | The fastest server of the two fastest sites, and all after 50 to 500 ms: 2 syncs a batch, and one in 2 s on the others. | All copies at once: 10 syncs a batch at five sites, on disks that serve scans. |
| What counts as a copy | Only a whole one, with checkpoint and segments. | A chain spread over servers. A new server would count sooner, but any lost disk could break the chain. |
| The checkpoint's source | etcd's pages and deltas, as for a backup. | The broker's memory, which has uncommitted changes, and would have to be encoded. |
| A new term | Continues each copy from the last 300 deltas in etcd. | A new checkpoint: up to 60 MB between sites before the first save after each failover. |
| Finding the copies | Every server is asked. | A recorded membership. Changing it needs two sites, so with two sites the loss of both holders of one would stop the archive for good. |
| Detecting a loss at a failover | Agents and brokers ask their own site's servers, inside the existing status request. | A survey by the new broker: TLS to every server before its first commit, and agents would still deny the output. |
| Launches | They do not wait, and a replay fails every unfinished job. | Waiting adds a round trip to each start, and saves only the queued jobs from a `retry`. |
| Fewer than two sites answer | Jobs and settings are acknowledged with what answers; they had no protection before. Names wait. | Two servers of one site for names, as with labels. A replay could then never go on without a site. |
| Salvage | Reads the blocks, and saves them again through the client. | Registering the pieces in place, which was the search: it needs their layouts. |

A replay from the archive alone keeps unknown pieces until a background search finds no output among them. The only surviving copy may be an old one, and
nothing else could tell.

## Measurements

Commits 9d67ca85 (labels) and eca18888 (archive) ran alternately on two cores of a loaded host, before inline commits.

| Figure | Labels | Archive |
| --- | --- | --- |
| `control.small_output`, 100 kB, worst site's median in round trips of 40 ms; three runs | 11.4, 12.7, 11.3 | 12.1, 12.7, 12.4 |
| `control.failover --faults kill`, until the next admission; three kills in one run | 2.7 to 3.0 s | 3.2 to 3.4 s |
| Source lines | | 2,344 added, 2,295 deleted |

I had assumed that a label also cost a round trip between sites. Two servers of the broker's site sufficed, so the archive is slower by up to one, and safer.
The design expected 750 new lines. The salvage, the search for unknown outputs and the replacement of servers take most of the difference.
A history of 160 s (`--seed 11 --admin-operations control-loss --low-thresholds`, with kills and pauses) lost all control state under load, and had no violation in 349 acknowledged writes.

## What failed

- **A drained site did not count.** If all servers of the second site were draining and silent, one site sufficed. The simulation lost acknowledged deltas in 3 of 40
  seeds, when those servers returned with an old copy. Only the configuration file now says how many sites there are, as it does for the replay.
- **Deleted pieces refused writes until a restart.** A recovered state may have such a replica again, and its recall then never ended; the upgrade test
  hung in all three runs. The refusal now lasts 10 s. An audit deletes what a later write leaves.
- **Only outputs' deletions waited for the archive.** A cached file that was restriped just before the loss was recalled again. Restripes wait too. Evictions do not.
- **The broker's error named the awaited servers, but `admin status` did not show it,** since it keeps only one broker's error. The cause is now in the peer status.
- **Silent servers counted as having nothing later.** If etcd and all agents returned with old disks before the servers, the broker went on from the old state, and audits
  deleted later outputs. An independent check found that. Without a witness, a broker now waits for one copy. Lookups do not, and answer from the old state meanwhile.
- **A peer that lacked the archive's last delta confirmed nothing,** so a loss of etcd under load could fail all jobs and ask for a salvage. A lag of 15 s is now allowed.
- The new timing of restripes made seed 83 of the cluster simulation hang: a buffered recall was never sent to a replica that was already filling. That bug was older.

## Limits

- A large import delays saves until its segments have reached two sites. Sending them when they are staged would avoid that.
- If both holders of a site fail, and there is no third site, saves wait for a whole copy.
- A copy's segments are verified only when they are read. Its log is written anew daily.
- [A quorum rule](recovery-quorum.md) has since replaced the wait for one copy, the lag of 15 s, and the wait for dead servers.

## The rules at commit 6b7a550a

### The log archive

Two block servers of each site, on different hosts if possible, each have a complete copy: a checkpoint, every later delta, the
segments and the jobs' environments. The active broker writes it after each commit to etcd, encrypted with a key derived from `capability.key`.

| Event | Waits until |
| --- | --- |
| The reply to a save, rename or removal; the state `completed` of a job with `--output`; the deletion of an output's pieces, or of those that a restripe has replaced | Two sites have synced the delta. |
| The reply to a change of jobs, settings or the catalog; any other final state of a job | The same. While the servers of only one site answer, two of them suffice; while none answers, etcd does. |
| Recalls, reads, launches and reservations of space | Nothing. |

Until then a change is visible, but its request waits, or times out with `not yet durable` and the sites that lack it.

| Quantity | Value |
| --- | --- |
| Cost of a reply | One round trip between sites and one `fdatasync`, on the fastest server of the two fastest sites. Concurrent replies share them. |
| A server that is late | After 50 to 500 ms, every copy gets the delta. After 1 s, another server of the site gets a copy, and the surplus one is later erased. |
| Other copies, and deltas that nobody awaits | One `fdatasync` every 2 s at most. The assignment of a recall and the end of a job are sent at once. |
| Size of a copy | The checkpoint and the segments, plus deltas of 4 MiB or the checkpoint's size. A copy is then written anew, and at least daily. It is not part of the server's `capacity`. |

### Replay

A new broker reads the archive if etcd is empty, or if an agent, a broker or a block server has a delta that etcd lacks. It asks every
server in its configuration file, and continues from the longest chain of the highest epoch, unless a peer has as much. Without
witnesses at half of the sites, etcd may be old, so brokers and agents compare it with the archive in the same way.

| The servers that answer | Suffice if |
| --- | --- |
| Have a copy | Every server answers. Or at all sites but one, every server answers and one has a copy on a confirmed disk. |
| Have pieces, but no copy | Every server answers. |
| Have neither, as in a new cluster | Every server of two sites answers, or all but one do. |

A server that the latest state lists as unreachable is not awaited, if its site had another copy. When it returns, its copy counts only once
other servers of two sites have stored that return. In a cluster of two sites, one site stores it, so this exception needs a confirmed copy at both.

Meanwhile lookups and requests wait, and `admin status` names the servers. Give up one that is gone by removing it from the brokers'
configuration file, which needs no restart.

After a replay:

- Open uploads start again. A request that was sent before the loss may end with `OutcomeUnknownError`.
- Job ids skip a million, so that none is used twice. In an empty state whose servers have pieces, they continue from the Unix time.
- If the archive is ahead of every peer, and fewer than half of the sites have a witness, unfinished jobs fail, and the broker searches all servers in the background for outputs that the state lacks, such as an upload in
  progress. If it finds one, `admin status` asks for a salvage. Until the search or the salvage ends, no unknown piece from before the
  loss is deleted, and no drain ends. A lost server is given up once it is drained, or absent from the configuration file.
