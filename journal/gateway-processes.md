# A gateway process for each core

**Problem.** The gateway served 77 small reads a second to 400 clients, against a target of 3,000 a host, and refused ten uproot processes with 429.
Its eight event loops shared one interpreter, and each read of an output made two requests to the agent.

`benchmarks.gateway_reads --clients 250`, on three cores of a loaded machine that also ran the clients and the servers. Rows with 400 clients, which the
old gateway refuses, are from other minutes.

| Design | Archive files: reads/s (CPU ms a read) | Outputs |
| --- | --- | --- |
| Threads | 255 to 352 (3.0 to 3.9) | 43 to 58 (13 to 17) |
| Processes alone, 400 clients | 692 (2.3) | 220 to 257 (5.8 to 6.1) |
| With shared lookups and open files, 400 clients | 841 (1.6) | 730 (1.8) |
| The same, 250 clients | 521 to 783 (1.6 to 2.2) | 412 to 637 (2.0 to 2.6) |

The profile is flat after that: aiohttp, the thread's hand-over, and the block client. The rest must come from cores.

## Dividing the connections

- `SO_REUSEPORT` would let a second gateway bind silently, and would send a lone client to a cold process each time.
- Hashing the client's host would keep each task's records in one process, but would put a node's 400 clients there too.
- **Chosen:** the first process accepts, and passes the socket to the one with the fewest connections. Thirty-two idle processes take 185 MB together.

A task's failures are now spread over processes. A central record would cost a call for each request, and could not see a stalled body's socket. So a
supervisor's final probe asks all processes. Its periodic probes only detect outages, and stay in one; otherwise 1,250 supervisors would cause 80,000
calls a second. If one process exits, all do, because a restart is what tells a task that records may be lost.

## Never an old version

A cache of outputs' entries by time would serve a replaced one. Instead, a request joins only a lookup that has not been sent yet, so the batches grow
with the load. The open file is keyed by token and content id. A `stat` can succeed after a share has ended, if the token has another scope on the path,
so a file that is readable only through a share is opened for each request.

Those batches were for one path. With 32 processes and 20 files, most would have one request, so the single agent probably set the idle machine's 2,965 reads a second
from outputs, against 10,167 from archive files. A batch now has all paths of a token. It waits at most 50 ms for its predecessor, which a recent change can delay.
Alternately on three loaded cores, outputs went from 747 and 624 reads a second to 819 and 1,084, which is the rate of archive files there (659 to 1,017).

## Bulk requests and copies

`StatPaths` answers 10,000 paths in 0.7 s, or 1.5 s if they are missing. That was near the 2 s after which a client tries the next agent, so it gets 6 s.
A third-party copy follows redirects by itself, since each target must be listed. A source that is not listed gets 501, as all did before.
