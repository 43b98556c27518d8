# The cluster simulator

Problem: the promises fail in interleavings that a cluster test meets once in thousands of runs, such as a drain that
starts between a site's destruction and its detection. A testbed run takes a minute and does not replay.

## What runs

- The whole asyncio processes on a virtual-time event loop. It would cover the shells too, but they use threads, SQLite,
  aiohttp and etcd, each of which would need a deterministic replacement. Not built.
- The fluid model of `benchmarks/scheduling`. Its sites report what the broker asked for, so it has no ground truth
  that could contradict the control state.
- Chosen: the five sans-I/O cores behind small modelled shells, on a 130-line event kernel. The shells use only the
  cores' public methods, and ran unchanged across a large change of the scheduler.

Disks hold references to blocks. Only a client's read builds bytes, tags and parity, so the real planner verifies real
data while a seed costs 0.47 CPU-seconds (200 seeds in 94 s). The broker and the agents tick every 0.25 s instead of
0.1 s for the same reason.

Each seed enables a random subset of the fault kinds. Several bugs needed two or three faults of one kind, which a
uniform draw from 17 kinds seldom gives.

## Judging a loss

Limiting the faults to what the promises survive would need a second model of the system. The faults are unlimited
instead, and the checks track which copies a fault made unreadable. A repeated recall is accepted only after such a
loss or a failed read, and an output may be lost only if two sites lost it before a repair. A completed drain counts as
the system's own deletion, unless another server of the site has a failure that is not yet detected.

## Wrong guesses

I expected bugs in failover and fencing. No seed found one: the cores rebuild everything from the log, and repeat each
report. The bugs (`bugs-simulation.md`) were in draining, in full disks, and in records that stay for ever after a site
is destroyed. Over half of them broke no invariant and showed only as a failure to converge.

These reports were errors of the checks:

| Report | Why it was wrong |
| --- | --- |
| A job for a destroyed site never ends. | It waits with a reason, and the site might return. Its owner now cancels it. |
| A second mover reads a block that a paused mover has just read. | The first was silent for `server_lost_timeout`, so its spool counts as lost. |
| A corrupt file is read over four times. | The mover's ledger was lost with its disk, or the reads were in different windows. |
| An empty replica is damaged although no block is missing. | It is lost with all servers of its row. |
| A former server keeps a piece. | The replica is degraded, so the piece is not surplus. |

## Sweeps

| After | Seeds | Failed |
| --- | --- | --- |
| No fix | 1,000 | 54, most of them jobs for a destroyed site |
| The storage and mover fixes | 10,000 | 32, all failures to converge |
| The eviction fixes (commit 12088da) | 10,000 | 4 |
| The scheduler, drain and scale work (2c32c94) | 10,002 | 18 |
| The two fixes below (c4bfe4f) | 10,000 | 3 |
| Restriping and the mover fixes, with strict checks (fab372f) | 10,000 | 0 |

The sweep at 12088da took under five minutes on two 8-core virtual machines. Its first 4,000 seeds injected 36,000 faults
into 18,600 admissions, 30,500 saves and 91,000 verified reads. Seeds 8181 and 9000 were the drain with undetected
corruption above. Seeds 3572 and 3993 are the overrun with pinned inputs in `bugs-simulation.md`.

At 2c32c94, most failures were a new IndexError in the retry of a job whose inputs had all been removed. In seed 1679, a
restarted and partitioned agent deleted a piece that was surplus only in its stale layout. That deletion now needs a
current state (`restriping.md`).

Three seeds still failed at c4bfe4f. None lost an output or returned wrong data.

| Seed | Check | Cause |
| --- | --- | --- |
| 5764 | repeated recall | After a power loss, a mover held part of a file. Its drive then failed on another file, and a second mover read that part again, logged as `read_failed`. |
| 9928 | false damage | A drain moved parity to a server that was dead but not yet known to be, and another server of the stripe was dead too. The replica was discarded although the draining server still held the parity. |
| 8120 | unrepaired piece | A server is full, partly with the unaccounted blocks of moved cells, so three repairs never finish. |

Those sweeps ran with two checks that we had relaxed after seeds failed them, so their counts are too low. Both failures
were real, and both checks are strict again.

| Seeds | Check | Cause |
| --- | --- | --- |
| 9000 | unsafe deletion | A drain removes the parity beside a corrupt block that nothing has read yet, which leaves an output at one site. |
| 314 and 1007, of the first 1,200 | missing cause | A mover's ledger was lost with its disk, and the permitted second recall is logged without a cause. |

`restriping.md` has the fixes of 9000, 9928 and 8120, and `bugs-tape.md` those of 314, 1007 and 5764. Convergence now also
forbids surplus blocks and unfinished restripes.

While the scheduler and the layout changed, 4,200 seeds ran on successive commits. Three failed, all with one KeyError in
the new plan search. Another 2,200 seeds with `--faults` weighted towards drains found nothing; the one further drain bug
came from an ordinary seed of CI.

At fab372f, seeds 0 to 9,999 all pass under these checks, in 14 minutes on 6 cores. They injected 90,040 faults into
46,444 admissions, 75,475 saves and 227,986 verified reads, and drained 2,682 servers. The same seeds all pass at 5a6df19.

Each change of a core draws new runs, so the mutation tests search for a seed. The rarest mutations show in one seed of
ten, and `repeated recall` once showed in none of 40. It now also evicts (3 of 6 seeds), and the search covers 150 seeds.

## Limits that remain

- The recall window is measured on the active broker's clock. A failover to a broker whose clock is ahead shortens it
  by the difference, and the check allows that.
- Two lost servers in one stripe still make a replica damaged despite a block on a former server, if the agent has not
  reported that block by then or the restripe makes no progress. The check accepts this where a fault took a block.
- At a site with at most nine servers, a row has no spare server, so it stays without parity after a loss until a
  server joins or the lost one is drained.

## The rules at commit 6b7a550a

| Real code | Modelled |
| --- | --- |
| `BrokerCore`, with the scheduler | etcd as one fenced log with leases; elections and group commit |
| `StorageReconciler`, `JobTracker` | Block servers and their disks, the replica writer, lookups, workers |
| etcd's vote after a restart | The members' positions; forwarding through a third site |
| `ArchivePlanner` and `ChainSelector`, in `test_log_archive.py` | Failovers, and servers that crash, pause, slow down, drain or lose their disks |
| `ReadLeaseTable` and `ReadLeaseHolder`, in `test_read_leases.py` | Failovers, losses of control state, lagging watches and clock rates |
| `Dispatcher` and `PilotSession`, in `test_pilots.py` | Connections that break and repeat frames, the journal, the backend; duplicate, killed and frozen pilots |
| `DriveScheduler` | Drives, spool and ledger |
| `ReadPlanner`, tags and parity, on real bytes | The client's side of the upload protocol; the network |

The faults are crashes, power loss, pauses, mute processes, empty and old disks, corrupt and swapped blocks, write
errors, disks that fail for good under a running server (`EIO`, `ENOSPC`), slow servers, agents and movers, partitions (also one-way), lost, delayed and duplicated messages, etcd outages, drive failures,
tape errors, clock skew, servers that join, vanish or drain, a lasting cut of one link, requests that arrive long after their
answer or their writer's exit, and the destruction or rollback of a site.

| Module of `invariants/` | Requires |
| --- | --- |
| `reads.py` | Every returned byte is right. A read fails only for a file that is corrupt on tape or removed, and waits at most 15 s while a copy is reachable. |
| `durability.py` | An acknowledged output is in the log once, and on disk at two sites. No deletion or drain takes one of its last two copies. |
| `names.py` | A request that was answered, was abandoned or belongs to an ended attempt undoes no later change. |
| `reservations.py` | Slots and links are never overbooked. Inputs are staged at launch and never evicted. A job is created once, runs once an attempt, and starts by its deadline or is revoked. A completed job has one output of each task. Reasons have numbers. |
| `recalls.py` | A block is read from tape once in a window, unless a read failed or a copy was lost; a repeat has a cause. A spool keeps each file whose last replica was evicted because of it. |
| `copies.py` | A replica is sealed or damaged, and a server is lost, only if the disks and links justify it. |
| `convergence.py` | Every job, recall, read and save ends. Outputs are on working disks at two sites, pieces are repaired, and no file is left that two damaged replicas could rebuild. No block, booking or spool file leaks, and the space accounting is exact. |

`test_cluster_mutations.py` breaks the system on purpose and expects each of these to fail.

The simulator does not model link bandwidth, so the cluster tests check workers' rates. They also cover the asyncio
shells, the catalog's segments, and an etcd that loses committed data.
