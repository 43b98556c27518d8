# Read leases

## Problem

Each lookup of an output was a linearizable read of etcd: 1.3 round trips between sites at the broker's site, and 2.4 elsewhere. The mount makes one for each path
component, so `ls -lR` and `cat` took 9 to 18 round trips a file, and `cp -r` wrote 3.3 files a second.

The promise is that a lookup sees every earlier acknowledgement. The history checker asks for more: a lookup also sees whatever an earlier lookup saw, at any site.
Both had to hold.

## Design

An agent already has the whole state, so a lease needs no invalidation: the agent confirms each delta that its watch delivers. A delta is *visible* once every holder
of a lease on its user's directory has confirmed it, or that lease has ended. The broker holds replies until then, and other agents hold the answers that would reveal it.
`ReadLeaseTable` and `ReadLeaseHolder` decide without I/O.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When do holders learn of a change? | After the commit, from their watch. The confirmation takes the same round trip as the log archive, so even a watched save takes no further one. | Revoking before the commit. Readers would never have to wait for each other, but every watched save, and each other request in its delta, would take a round trip more, and `cp -r` would lose its own lease with each file. |
| What does a lease cover? | One user's outputs, all outputs, or the archive. | A directory: each new one would cost a round trip. Everything: a distant or cut-off site would delay saves that nobody watches. |
| What does a lookup wait for? | Only for invisible changes at, above or below its path. One unchanged file proves a directory. | Any change in the lease's scope, which a running job makes all the time. |
| When does a lease end? | 1.2 s after the *send time of the broker's latest heartbeat*. Whatever happens to etcd or the broker, every lease has then ended 1.2 s after the next leader's claim, and 1.2 s after any delta that it lacks. So nothing is stored, and an agent without a broker knows by its own clock when a change is visible. | A duration from the grant, within the leader's 2.2 s. A standby claims an emptied etcd at once, so it would have to wait 3.4 s. |
| A slow site | No lease after one confirmation later than 0.25 s, until it confirms a delta in time, at least 5 s later. | A fixed penalty, after each of which the site delays saves again. |

## The mount

| Question | Chosen | Rejected |
| --- | --- | --- |
| Names of outputs | Each component asks the agent, now inside the site. `ls`, `du` and `tree` take the ancestors from their open listing. | A lease for each mount: any paused process on a compute node would delay saves and cost its site the lease. In the kernel, a name's timeout starts when the reply arrives, so a pause would give a wrong answer. A lease of 0.1 s on directories alone would save an estimated two of the eight requests of `cat JOB/N/result`. |
| Archive names | Valid while the catalog's version is, which one request confirms for all. The kernel keeps those of a large listing for 10 s, and the directory's GETATTR waits until they are valid or gone. | Notifications. `INVAL_ENTRY` takes the directory's lock, which the waiting caller may hold; the epoch needs Linux 6.16; a paused mount sends neither. |
| Memory | At most 200,000 file nodes, and one page for each open directory. A discarded node answers ESTALE, and the kernel looks its name up again. | Evicting by notification, which waits for the lock that `readdir` holds. Directories are not discarded: a working directory has no name to look up again. |

The agent builds a listing in slices of 272 files, with ten iterations of its loop between two. So only a listing of up to that size is one snapshot, where 10,000 were.

## Results

`control.names MODE` and `control.saves mount` on three cores of a machine with a load of 80 to 130, with sites 30 ms apart. "Before" is from the earlier measurements of 0f0e256 and of
[inline commits](inline-commits.md), on other cores.

| Figure | Target | Before | First run | Second run |
| --- | --- | --- | --- | --- |
| Round trips between sites a file, at two sites: `ls -lR` | 0.1 | 9 to 16 | 0.03, **0.16** | 0.06, 0.06 |
| `cat DIRECTORY/*/result` | 0.1 | 10 to 18 | -0.05, 0.00 | **0.14**, 0.05 |
| ms a file: `ls -lR`; `cat`; an fsspec glob | | | 59 to 69; 23; 1.5 | 18 to 23; 22; 0.17 |
| `find -size` over 100,000 names, s | 5 | over 70 | 3.5 | 3.8 |
| The mount's peak memory for 100,000 names; for a million, which take 39 s | 1 GB | 1.1 GB for a million | 136 MiB | 137; 310 MiB |
| A save beside a listing, a glob and a submission over 290,000 names, over one alone | 1.2 | 9.5 | 1.04, 1.11, 1.12 | 1.05, 1.13, 1.19 |
| `cp -r` to the mount, files a second, with the broker at any site | 8 | 3.3 | **7.5** | **5.5** |

The round trips are the time that links of 130 ms add, so a change of the machine's speed shows in them: 0.1 is 10 ms a file. The second run also has the ancestors from open
listings, the shorter search for directory locks, and one listing for a glob. A traced `cp -r` wrote 7.7 files a second at the broker's site, and 5.9 and 6.1 at the others.

One run on the idle machine gave 0.013 and 0.041 round trips, 3.85 s, saves 1.05, 1.17 and **1.22** times slower, and **6.1** files a second.

## Evidence

- `tests/simulation/test_read_leases.py`: crashes, pauses, partitions, lagging watches, late and repeated messages, resignations and losses of control state, with clock rates that differ by 1.6%.
  300 seeds gave no stale lookup. Seven mutations each give one.
- `tests.history.defects --promises read-leases`: with replies that do not wait, the checker reports 6 stale outputs; without the defect, none.
- Three histories (seeds 61 to 63; 62 with drains, a loss of control state and low thresholds) had no violation in 77 faults and 2,410 acknowledged writes.

## Wrong guesses

- The first planted defect went unnoticed. Its schedule cut off whole sites, whose block servers the other sites' saves then awaited for longer than a lease. It now cuts off only the agent.
- An agent without etcd, but with a broker, kept its lease while nothing changed. `LeaseKeeper` counts on such an agent to open no further output, so it now uses none.
- With the round trips gone, `ls -lR` still took 59 ms a file. A third of the mount's time was the search of `/proc` for directory locks, through all of the caller's ancestors.

## What remains of a small save

A trace of `cp -r` at another site than the broker's shows four steps of 35 to 37 ms, with links of 30 ms: the pieces, the request to the broker and its reply, etcd, and the archive.
The holders' confirmations arrived before the archive's. So 8 files a second need a step fewer. The broker could reply after its own site's archive copy, and leave it
to the writer's agent to await the copy at its site. That changes what an acknowledgement rests on, and was not built.

Of the broker's 6.7 ms for a task with three outputs, at 28 tasks a second on three cores, the handler takes 21%, the scheduler's ticks 13%, and requests to etcd and the archive about 25%.
The last two are paid for each delta, not for each task. No function stands out. I expected more workers to share each delta, but 48 on the idle machine
ran only 33 tasks a second, at 6.6 ms. What limits that rate is unknown; [earlier runs](inline-commits.md) had 27 to 38.

## The rules at commit 6b7a550a

For 10 s after a lookup, an agent renews a lease on that user's outputs, or on the archive's names, and answers from its own state. It confirms each delta to the broker.
Until every holder has confirmed a change, or its lease has ended, the broker holds the replies that reveal the change, and so does every other agent.
The confirmations overlap the round trip of the log archive, so only a more distant holder slows a save. Without a lease, a lookup reads etcd.

A lease ends 1.2 s after the broker's latest heartbeat, and a new leader waits that out. So a site that is cut off delays the saves that it watches by at most 1.2 s, once.
A site that confirms a delta later than 0.25 s gets no lease until it is fast again. The sites of a file's replicas may lag by the agent's delay.
