# Staging beside reserved reads

Problem: jobs were revoked in runs without faults. Request traces showed a remote job's reads going from 60 ms to 1.4 s
when movers began to send over its link, with empty server queues. Movers retransmitted a fifth of their bytes: each wrote
a whole file to several connections at once, into a router buffer of 1 MB. Nothing limited movers at all, and fills only
while the link had a reservation.

## Result

`python -m benchmarks.staging_beside_reads`: 150 files of about 2 MB cross a link of 32 MB/s, alone or while a job with
18 MB/s reads over it. Three alternating runs on an idle 32-core virtual machine. "Before" (57a343e) also lacks smaller
blocks and the pacing of a job's first requests, so the waits are not this change's gain alone.

| Case | Before | After (3c5a2ad) |
| --- | --- | --- |
| Recall beside the job: its slowest worker's wait | revoked in all three runs | 0.35 to 0.38 s |
| Fill beside the job | 2.3 and 2.4 s; one run gave no result | 0.35 to 0.37 s |
| Recall alone, with parity on the link | 16.1 to 23.9 MB/s | 24.2 to 24.5 MB/s (92% of the link) |
| Fill alone | 24.9 to 26.0 MB/s | 28.5 to 29.0 MB/s |
| Its link bytes for each byte | 1.14 to 1.17 | 1.01 to 1.02 |

## Movers

| Option | Decision |
| --- | --- |
| Back off when the round trip grows, like LEDBAT | Not built. A connection sees about 15 packets a second here, and a delayed acknowledgement is as long as a full buffer. |
| A window of unacknowledged bytes | Not built. A mover's share of the bandwidth-delay product is less than one block. |
| Rates in the broker's orders | Not built. The broker does not see the fills and best-effort reads on the same link. |
| The site's agent gives max-min shares, five times a second | Chosen. It already divides the link among its servers. |

A mover starts blocks at its share, and `SO_MAX_PACING_RATE` spreads each block's packets, at no more than 80% of the
receiving server's rate. Without the agent, it keeps its latest rate, or its part of the headroom if that is more.

## Fills

Single runs on a loaded 8-core machine, without a job:

| Option | MB/s | Link bytes a byte |
| --- | --- | --- |
| Always limit each source server to its share of the link, and request whole files | 20.7 | 1.15 |
| And at most 1 s of requests, with 3 s of slack (under a profiler) | 13.0 | 1.06 |
| Chosen: the destination's agent starts fills at the unreserved rate; each requests 0.1 s of its server's rate, and writes blocks as they arrive | 28.5 | 1.01 |

The wrong guess was that the sources' token buckets would do. Their shares change once a second while the demand moves
with each file, so some stayed unused, and blocks that waited for tokens were hedged over the same link.

## The servers of the destination

With the links paced, fills from several links still brought 78 MB/s to servers that receive 96, because each byte passes
through its coordinator. Requests then queued in front of the servers. All fills of a site now start at 30% of its servers'
rates, and at 10% for 1.5 s after a launch there. Three local jobs of 60 workers, one after another beside fills from two
links, twice with each version side by side on 8 cores:

| | Slowest worker's wait | Fill rate |
| --- | --- | --- |
| Links paced | 0.36 to 0.76 s | 39 to 42 MB/s |
| Site paced too | 0.18 to 0.35 s | 23 MB/s |

This is a real trade-off. It was decided for the reads, since a job that waits over 0.5 s counts for nothing. The two
fractions were not measured separately or tuned.

## A straggler's ingress

Writes were paced by a server's configured rate, so they overflowed the queue in front of a straggler. Requests and
acknowledgements were lost with them, and a 4 KiB read took up to 3.9 s. Readers that can use parity hardly notice (2.0 and
2.1%), but beside a lost server they cannot.

Each connection's pacing rate now halves for every 20 ms by which the kernel's round trip exceeds the site's median plus
60 ms. The median keeps a congested link from triggering it. With `reading.short_jobs --conditions straggler+recalls+lost
--patterns sparse --workers 16`, alternating twice on a loaded 8-core machine, the slowest worker waited 17.6 and 17.9%
before, and 7.2 and 3.6% after. Rebuilds alone, without recalls, had not reproduced the waits. With 60 workers the
straggler cannot carry the unavoidable reads in any case; that run gave 65% and a stall of 8.9 s before the change.

## What remains

- Shares follow the configured rate. On a link that is congested by other traffic, movers still lose packets, and they do
  not tell the broker about it.
- A straggler that coordinates a fill still requests blocks at its configured rate, until the agent notices it.
- The pacer added the first `await` to the writer's send loop, and with it a false seal (`bugs-tape.md`).

## Fills beside a straggler

In the main benchmark, fills took 2 to 6 s instead of 0.6 while a straggler was at either end. A server at 20% alone did not
reproduce that; reserved reads take most of its rate, so we used 4%. 140 MB over a link of 24 MB/s, one or two runs each:

| Version | No straggler | At the source | At the destination | Link bytes a byte, no straggler |
| --- | --- | --- | --- | --- |
| Before | 7.5 to 7.6 s | 9.9 to 10.4 s | 11.5 s | 1.01 |
| Fills know their sources' configured rates, and local repairs of cached files get a fifth of their share | 7.9 s | 10.5 s | 10.6 s | 1.01 |
| Chosen: and 1 s of slack instead of 3, and a second coordinator after 1 s instead of 2 | 7.7 s | 8.3 s | 11.0 s | 1.02 |
| And twice the requests in flight | 7.5 s | 7.6 s | 11.1 s | 1.07 |

We expected the second row to do the work. A straggler at the destination still costs 3 s; the cause was not traced.

The shorter delays cause more hedges on a busy link. Beside a remote job, link bytes a byte rose from 1.11-1.12 to 1.13-1.17, and
that job's slowest wait from 0.36-0.37 s to 0.38-0.41 s (two runs each).

## Small files beside a slow interface

Six drives recall files of 2 MB into ten servers of 12 MB/s, one at 20%, and a second such site then fills them. Single runs on
a busy 8-core machine; the delay is that of a TCP connection to the slow server, whose queue holds 0.42 s.

| Change, each added to those above | Median delay during recalls | Fill |
| --- | --- | --- |
| Before | 0.34 s | 120 files in 41 s |
| A repair compares its round trip with 0, not with the median of the only server that it writes to | 0.30 s | 49 s |
| A server whose status poll is late coordinates no copy | 0.15 to 0.22 s | 34 to 40 s; 60 files in 17.0 s |
| A block that waits only for the pacer is kept | not measured | 60 files in 5.7 s |

The last two blocks of every paced stripe had counted as those of stragglers and were loaded again, with or without a fault:
282 repeated reads for 480 blocks. A rate that doubles every 1.5 s after a queue, instead of returning at once, gave 0.15 against
0.22 s at the median and 0.35 against 0.31 s at the third quartile. It was active in the last two rows, and was not kept.
Fifteen senders at the minimum of 100 kB/s still take most of such a server.
