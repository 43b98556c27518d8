# Outputs after the loss of control state

Problem: agents delete a piece that has no replica record once its generation is settled. That is right while the state
is complete. After a restore, or a start with empty disks, it destroys exactly the data that has no other copy. Small
outputs would have gone within seconds, since their generations expire by the clock.

## When to recover

- Only when a broker sees etcd behind the agents, as first designed. It misses the worst case, in which the agents are
  empty too and the operator starts the cluster before `restore`.
- Only in `restore`. Same gap.
- Chosen: whenever a term starts from an empty, rewritten or restored state. A new cluster pays one listing of empty
  servers, about 0.1 s, and every test cluster exercises the path. That showed at once that block servers refused the
  broker's connections for lack of a site name.

## How to register an output again

The manifest does not name a layout, and the layout may be missing from the state.

- Read and upload it again through a client: simple, but moves every byte through one process and needs the space twice.
- Add a layout for each output: no copying, but each tick iterates over layouts, and the newest one becomes active.
- Chosen: use a known layout if the blocks lie where it says. Otherwise a block server copies the file within its site,
  from a layout that exists only in the request. The copy gets another generation, because parity blocks of the old
  one have the same numbers but may cover other stripes.

The first version looked only at unknown pieces. That loses an output whose blocks were moved to another server after
the backup, so pieces that deviate from their recorded layout count too.

Clients write the manifests of large outputs, so a manifest could name another user's path. The content id is a keyed
hash of the owner and the upload id, and recovery recomputes it.

## Restore

It takes the leader key like a broker and rewrites etcd, so it works whether or not brokers run and needs no new path
in them. Unfinished jobs fail instead of returning to the queue: they may have run since the backup.

## Late servers, cached files and names (A8, A9)

The search skipped lost servers and ended, after which audits erased what those servers brought back. It now stays open.
So that one dead server does not stop all collection, an open recovery protects only generations from before it. An output
that a user removes meanwhile is recorded, or a late server would bring it back.

| Question | Options | Choice |
| --- | --- | --- |
| Where does a rename survive? | Merging the live state helps only `--force`. Rewriting the manifest in place can tear it, and a longer path does not fit. | A label file, written after the commit, so that a rename does not wait for disks. |
| Was an output removed, or lost? | Absence of pieces would silently drop the name of a lost output. | Only a server's tombstone removes a name. |
| The mover refuses a recall that the state has forgotten. | Trusting every order would disable that guard for good. | For one window after a recovery, recalls carry `copies_lost`, and start only after the search. |

What failed: when a layout is unknown and a data block is missing, the stripe width must be guessed. A wrong guess is safe,
since tags refuse its result, but takes a 30 s timeout. With random guesses two tests took 86 and 74 s; with the known widths
first, 27 and 15 s. The first still took 116 s in one run, before copies from two partial replicas set `combines_sources`,
and 23 s in one run after it. These are single runs on a busy machine.

The same test showed 26 deltas a second: restripes of damaged cached files were started and aborted on each tick.

## Outputs left under a fallback name

| Cause | Fix |
| --- | --- |
| "A new leader starts again" was wrong: the search consumes its evidence. A registered output's pieces look expected, and a tombstoned replica's record is gone. Failovers in the simulator failed three of four existing scenarios. | `PendingOutput` records keep the intended name and the suspected removal. Deriving them again would cost a catalog query for each piece. |
| Seed 4572: both sites that held the old version lost their disks after its deletion, and so its tombstones. | A later output at, above or below the path raises the same suspicion as a tombstone. The old name goes once no server has its data. |
| No server had yet deleted the replaced version, so the new one looked like a refused upload. | A commit that replaces an output writes a label. Labelling every output would add an fsync to each small save. |

A server that left the configuration without a drain was awaited forever. Having `restore` drain it would miss a rewrite of etcd and
a removal during the search, so the search reads the configuration file itself.
