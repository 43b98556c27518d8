# Departures from the founding design

These choices were made by reasoning, before any code ran. Measurements that bear on them are in the other entries.

## One replicated state, no commands

Problem: the broker must make agents fill, delete and launch, across broker failovers and agent restarts.

- A desired-state key for each site in etcd: a second representation of what the delta log already holds, and agents need
  every site's replicas anyway to answer lookups during a broker outage.
- Commands pushed over RPC: each needs an acknowledgement, a retry and a fence.
- Chosen: agents follow the broker's delta log and hold the whole `ClusterState`. Every instruction is a record's state,
  and every report is repeated until the state shows it. The cost is one copy of the state in each agent's memory.

Movers do not follow the log, because 40 of them would each hold 10 M replicas that they never use. They poll for their
complete list of orders.

## One transfer engine

The design puts the read planner in `client/` and has fills copy server to server. A destination server that pulls only
its own blocks still has to read a whole stripe for each parity block, so the bytes moved inside the site are the same as
with one coordinator that reads the file and writes all pieces. With a coordinator, a fill is the client's reader feeding
the mover's writer, and inherits verification, parity reads and straggler handling. Both therefore live in `transfer/`.

## Pieces are named by content id

The design starts a file at row `hash(file_id)`. File ids are dense and assigned by the broker, so no block of an output
could be written before a broker round trip. The content id is random already, and for an output it is a keyed hash of
the user and the upload id, so that a client cannot obtain a write grant for someone else's content.

## Space is accounted by layout cell

Accounting by server needs a scan of every replica when a lost server's cells move: an estimated 2.5 s for a layout of
250,000 replicas. Totals kept for each (row, column) cell stay valid, and the sum by server is one `bincount`.

## A lost server keeps the rows that parity cannot rebuild

The first idea rewrote all of a lost server's cells. After a partition longer than `server_lost_timeout`, every server of
a site is lost, and rewriting would have made intact blocks unaddressable when the site came back. Rows are now rewritten
only while the site's agent reports and all other servers of the row are up.
