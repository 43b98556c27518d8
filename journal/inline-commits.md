# Small outputs cost one commit

## Problem

A small save took a reservation (2 round trips between sites), cold connections and a write (3), a verification (1), a commit (2) and labels (1).
A task with three outputs made seven requests to the broker. Each piece cost a synced file and a synced directory.

[An earlier path](small-outputs.md) through the agent was [removed](cause-stale-knowledge.md), because nothing bounded or deleted
the pieces of refused saves, and each timeout started another write. The verification was added because
[a disk was erased](cause-stale-knowledge.md) while the other site was still being written. Both faults had to stay fixed.

## Results

`control.saves` and `control.small_output`, on four cores of a busy machine, with three sites 30 ms apart and ten servers at two of them. Each figure is one run.
The first two columns had labels; the last has the log archive, which adds a round trip but syncs on two disks only.

| Figure | Target | Before | Inline, batches, log | With rows, ledger and log archive |
| --- | --- | --- | --- | --- |
| `put -r`, outputs a second | 500 | 43 | 248 on ext4; 598 on tmpfs, with the ledger | 821 on tmpfs |
| Round trips for 10 kB, by site | 4 | 7.5, 9.8, 9.5 | 2.4, 3.4, 3.4 | **4.8**, 3.6, **4.5** |
| Disk time of a 10 kB output, ms | 10 | 128 | 92 | 3.0 |
| Tasks with three outputs a second | | 11 | 27 to 33 | 38 |
| The broker's process, ms for such a task | 1.5 | 22 | 8.5 | **5.7** |
| `cp -r` to the mount, files a second | 8 | 2.5 | 6.1 | **3.3** |

The "before" column ran on ext4. The mount's figure probably follows the broker's site, which the runs did not record or fix.
The gains of the shared rows and of the labels' removal were not measured apart.

| The broker's handlers alone, ms for a task with three outputs, twice each | Exact space sums | A bound, and exact sums near it |
| --- | --- | --- |
| Seven requests | 4.1, 4.3 | 2.3, 2.3 |
| One request | 1.5, 1.4 | 0.93, 0.93 |

The rest of the 5.7 ms is the request's transport, and the work of each delta: a tick, an etcd transaction and the archive. At 38 tasks a second, an estimated two tasks
share a delta. Four cores reach no higher rate. `TaskCompletion` was not measured alone.

| `control.loaded_save`: median save, and the slowest reader's wait | Without | With | Decision |
| --- | --- | --- | --- |
| Pieces of up to 2.4 MB use the log; one writer of 4 MB, twice each | 0.53, 0.53 s; 2.2, 2.3% | 0.33, 0.28 s; 1.1, 1.3% | Kept |
| A piece's last run ranks like a reserved read, for a tenth of the disk's time; four writers of 10 MB | 2.30 s; 1.0% | 1.46 s; 2.4% | Dropped: a job's rate is worth more than a second at its end |
| A piece's last run has the first turn among the writes; the same beside staging | 2.63 s; 1.3% | 1.62 s; 0.8% | Kept |

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who writes a small output? | The agent, from data in the commit. | The client, with receipts that block servers sign. A new process pays two round trips for TCP and TLS, so it cannot reach four. A receipt also ages in the client's hands, which is the erased disk's bug again. The agent's replies are at most 3 s old, where the verification allowed 4 s. |
| What replaces the reservation? | An allowance of each agent on each server, and a generation that states the commit's deadline. A job's space is booked at admission already. | A record for each job or client. It needs a grant, a renewal, an expiry and a recovery rule, and a single save still pays for the grant. |
| Who deletes the pieces of a refused save? | The agent, once its state is past the deadline and has never shown the replica. That is the audit's own rule. | Deleting on the broker's refusal, which is sooner, but needs a proof about every delayed copy of the request. |
| Which content id? | A new one for each write, so a key belongs to one forwarded request. The request's receipt answers repetitions. | The client's upload id. A repetition within one second would write the same key, and a second agent could then delete what the first one's commit had adopted. |
| What if anything is in doubt? | The broker declines, and the client reserves an upload. Only a client's first call carries the data. | Waiting, evicting and moving to a third site in the inline path too, which would be a second copy of that logic. |
| How does a disk sync once for many? | A write-ahead log, then ordinary piece files without a sync. | Packs in the store need an index, compaction, and new code in reads, scrubbing, quarantine and salvage. Packs as replicas also change the control state and readers, and a removal then frees nothing until a repair rewrites the pack at two sites. Neither was built. They would save inodes and padding: a 10 kB piece still takes a file of 16 kB. |
| Which disks? | The agent lowers the content id, so that a second's outputs start on the same rows. | Random rows, on which every disk syncs for a few outputs. |
| Larger outputs | They keep the reservation and the verification, 0.2 s together. Pieces of up to 2.4 MB use the log. | Renaming before the sync, to share one commit of the file system's journal: a name could precede its data. |

The log syncs at most a quarter of the time. Without that pause, a group commit keeps a disk busy at any rate above one piece a seek.
The modelled disk charges no rotation for a sequential append, so a real one pays up to 8 ms more for each sync of an otherwise idle disk.

## Not built

- **Streaming while the program writes.** The main benchmark's workers write an output in their last 0.1 s, and its slowest saves, of 9 to 19 s, came with disks that were 85 to 97% busy.
  It needs a reservation and write grants that grow, and a writer without a size.
- **`cp -r` at 8 files a second.** That is 4.2 round trips a file, and the save alone takes them. The lookups before it need read leases.

## Wrong guesses

- One run of `loaded_save` without the directory's sync took 0.81 s instead of 1.33. The next run of code that did not affect it took 0.88 s.
- Generations first kept the old path's lifetime of 60 s in a recovery's range of lost generations. Every small save of the next 45 s would have looked like an output that the state lacks.
- An inline save writes for 5 s into an outage, before any record exists. A recovery that cannot confirm its state then finds unknown pieces far more often than with reservations.
- `FinishTask` gained a receipt, and with it the refusal of requests that precede a recovery. An independent check found that it failed tasks.

## The rules at commit 6b7a550a

### Saving an output

| Step | Up to 1 MiB: inline | Larger, or after a declined inline commit: reserved |
| --- | --- | --- |
| Space | None is reserved. Each agent may have a share of 5% of a server, and at most 32 MiB, in pieces that no commit has adopted. | The broker checks the name and the quota, and reserves space at two sites. |
| Write | The client sends the data with its commit. Its agent writes both replicas over open connections, within 3 s. | The client writes both replicas. A site that fails is replaced by the next nearest. |
| Evidence | The agent signs a receipt of the pieces that the servers have just synced. | The agent asks the block servers which pieces they hold now. |
| Commit | The broker checks the name, the quota and the space. It declines the commit unless both replicas are readable in layouts that take new ones. | The broker commits the name only if both replicas are readable; otherwise the client saves the output again. |
| A repeated commit | Gets the first reply, from the request's receipt | Gets the result that is recorded under its upload id |
| Pieces without a commit | Their generation states a deadline, 15 s ahead. The broker then refuses the commit, and the agent deletes them. After its crash, an audit does. | A refusal deletes them, and so does `upload_timeout` without a renewal. |

The broker replies once the log archive has the commit at two sites.

One request carries up to 100 inline outputs, and 2 MiB. `put` uses such batches, and each output succeeds or fails by itself.
`FinishTask` carries the first batch of a task's outputs. Its other outputs are staged first, without a name, and one delta names all of them and finishes the task.

### Data directory

| Path | Content |
| --- | --- |
| `disk.json` | The format version and a random disk id, which is new whenever the directory is found empty |
| `pieces/CONTENT_ID-GENERATION` | A header, the record, each block with its number and tags, and an index |
| `incoming/` | Uncommitted writes, removed at each start |
| `piece-log-0`, `piece-log-1` | Write-ahead logs of small pieces, each up to about 1% of the capacity or 32 MiB. A record starts on a page: an epoch, a length, a hash and a msgpack list of pieces |
| `log-archive/` | A copy of the control log, on two servers of each site, and the latest leader's epoch |

A commit writes the index, fsyncs the file, renames it into `pieces/`, fsyncs that directory, and then replies. Blocks
that are added to an existing piece are synced before the index that lists them. A damaged index is rebuilt from the blocks.

A new piece of an output, up to 2.4 MB, is durable after one sync of the log, which concurrent writes share. The syncs take at most a quarter of the disk's time, unless
that would put them more than 80 ms apart. The piece's file follows without a sync, and a checkpoint syncs all such files after 30 s, or once the log is half full.
The last run of a larger output piece goes before the other writes. A start replays the logs over the files that a power failure has damaged. The audit that follows removes a deleted piece that the replay has restored.
