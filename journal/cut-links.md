# Reads across one cut link

With only the link between east and west cut, a read at east of a file at west blocked (A30). So did a cold read with the link
between east and the archive cut, because the mover could not reach the recall's destination.

| Option | Assessment |
| --- | --- |
| The broker copies the file to the third site | Not built. It needs space there, an etcd quorum, and a report of who cannot reach whom. |
| Extend `RELAY` to other sites | Not built. It holds 24 blocks for 10 s each, so 2.5 MB/s a server, and carries no writes. |
| **Forward the connection** | It lies below the planner and the writer, so reads, fills, recalls and saves all use it, without the broker. |

A connection that is not open after 0.5 s is probed with a plain TCP connection. A paused or overloaded server answers that,
so load causes no detours. The forwarder is random, and the direct link is probed until it returns.

In the tests, a 16 MB read at east takes 3.6 s with the link to west cut, and a cold one 17.6 s with the link to the archive cut.
The throughput of a forwarded connection was not measured. Its second hop is outside the link's token buckets.
