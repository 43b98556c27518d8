# A year at 2 million outputs a day

`python -m benchmarks.control.year_of_outputs` gives one follower 73,000 segments of output names, of which 20 have rows. It runs the real catalog, segment
store and namespace, but no broker, no etcd and no file table. One run each, on a loaded host.

| Cost | After a day | After a year | The same, with the fixes |
| --- | --- | --- | --- |
| A new segment, every 7 minutes: lookups of outputs wait | 0.32 s | 0.55 s | 0.47 s |
| Its CPU time on the event loop; the longest step | 33 ms; 4 ms | 292 ms; 97 ms | 117 ms; 42 ms |
| A peer status, which each broker requests every 1.5 s | 0 ms | 12 ms | 0 ms |

The fixes compare the segment lists and files in a thread, and count missing segments only while the catalog is stale.

## What still grows

These are multiplied from the cost of one output, and not measured at full size.

| Quantity | An output | A year |
| --- | --- | --- |
| The index on each broker's and agent's disk, with its mirror | 735 B | **537 GB** |
| Its rebuild, at 0.32 s a segment | | **6.5 h** or more |
| Segments, on each broker and agent, in each backup and in each copy of the log archive | 51 B | 37 GB |
| The file table and its indexes in a broker's memory, from the manual's figures | 35 B | **26 GB**, against a target of 8 GB |

A failover with that file table was not emulated. The next step is to move an old output's replicas into its segment's row, so that memory follows
recent outputs. An index row repeats the path three times, and could be halved.
