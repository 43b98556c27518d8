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
