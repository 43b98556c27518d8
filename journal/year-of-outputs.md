# A year at 2 million outputs a day

`python -m benchmarks.control.year_of_outputs` gives one follower 73,000 segments of output names, of which 20 have rows. It runs the real catalog, segment
store and namespace, but no broker, no etcd and no file table. One run each, on a loaded host.

| Cost | After a day | After a year | The same, with the fixes |
| --- | --- | --- | --- |
| A new segment, every 7 minutes: lookups of outputs wait | 0.32 s | 0.55 s | 0.47 s |
| Its CPU time on the event loop; the longest step | 33 ms; 4 ms | 292 ms; 97 ms | 117 ms; 42 ms |
| A peer status, which each broker requests every 1.5 s | 0 ms | 12 ms | 0 ms |

The fixes compare the segment lists and files in a thread, and count missing segments only while the catalog is stale.

## The index

A row for each output repeated its path three times. The index now has compressed pages of up to 128 neighbouring paths, and tables from file ids and segments to pages.

| 200,000 names, one run each | Rows | Pages |
| --- | --- | --- |
| Bytes an output, with the mirror; a year | 735; 537 GB | 158; 115 GB |
| A new segment: lookups wait | 0.43 s | 0.35 s |
| A lookup of a random old output | 0.03 ms | 0.39 ms |

Neighbouring lookups share a decoded page. A segment whose 10,000 names are all in different pages rewrites each of them, which was not measured.
Rows without the repeated path were estimated at 400 bytes, and not built.

## What still grows

These are multiplied from the cost of one output, and not measured at full size.

| Quantity | An output | A year |
| --- | --- | --- |
| The index on each broker's and agent's disk, with its mirror | 158 B | **115 GB** |
| Its rebuild, at 0.32 s a segment | | **6.5 h** or more |
| Segments, on each broker and agent, in each backup and in each copy of the log archive | 51 B | 37 GB |
| The file table and its indexes in a broker's memory, from the manual's figures | 35 B | **26 GB**, against a target of 8 GB |

A failover with that file table was not emulated. The next step is to move an old output's replicas into its segment's row, so that memory follows
recent outputs. Eighteen modules scan that table's columns, and each
would need a summary of the moved pages.
