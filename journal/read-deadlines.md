# The deadline of a read

Problem: a job is as slow as its slowest worker, and that worker waited three times as long as the median. Traces of every
request, in the main benchmark and with 400 workers at 85% load, showed three wrong deadlines:

- A sequential worker's second read was due at once, although the worker was still processing its first. It competed with
  the other workers' first reads: 29 workers sent 66 urgent requests in 0.4 s.
- A random worker's first read had a whole request's time of slack, although the worker had nothing to process.
- A worker that had just waited in one queue had no advantage in the next, so its waits added up: 0.68, 0.54, 0.37 and 1.11 s.

The client now models each worker as processing at its reserved rate (`LagMeter`). A read is due when the previous one is
processed, less the recent waits that processing did not hide. The slack on the wire became signed for this. Hedges keep the
old deadlines, since a worker that lags behind an overload must not add to it.

## Options

The real client against modelled servers under a virtual clock; that harness is not kept. The figures are the slowest
worker's total wait in seconds, with one straggler, for each seed.

| Workers | Before | Less the lag | And the processing time |
| --- | --- | --- | --- |
| 400 sequential at 85% load, small parts for 2 MiB | 1.66, 1.87, 1.23 | 1.32, 1.36, 0.97 | |
| The same with small parts for 6 MiB | | 1.09, 1.02 | 1.16, 1.02 |
| 400 random at 85% load, 10 MB files | 0.63 | 0.73 | 0.58 |
| The same with 1 GB files, for 6 s | 1.90 | 1.36 | |
| 140 sequential at a site of the main benchmark | 0.54, 0.58 | | 0.28, 0.33 |
| 140 sparse there | 0.48, 0.50 | | 0.39, 0.50 |

In the last two rows, "before" makes every blocking read due at once. The median worker of 400 pays up to 0.08 s.

| Rejected | Result |
| --- | --- |
| Twice the lag | 1.64 and 1.82 s, against 0.99 and 1.16 s: the workers overtake each other in turn. |
| Sequential readers take parity instead of a healthy server with a longer queue | 1.30 s instead of 1.68 s by itself, but 0.99 and 1.16 s against 1.05 and 1.16 s beside the other changes, with twice the reconstructions. |
| Hedge a first read as if it had no slack | 0.22 s instead of 0.26 s for sparse workers, nothing for random ones. It would add reconstructions when CPU time is scarcest. |
| Random readers avoid a slow server while the others are idle | 0.03 s better for 60 sparse workers, 0.02 s worse for 140. |
| Four times the hedge credit | At most 0.05 s. |

## Bursts on a link

A starting job paces itself at 94% of its link, while the agent leaves unreserved readers what the job's steady rate does
not need: 188 and 46 MB/s of 200 in `greedy_readers`. Servers now charge a job's reads above its steady rate to the link's
unreserved bucket. Together with the deadlines and the corrected rate measurement (`bugs-read-path.md`), sequential workers
wait 0.8 to 1.4%. This change's own gain was not measured.

## The rules at commit 6b7a550a

### Order of replies

The server keeps its queue in the process and gives the kernel about 15 ms of data at a time, so a new urgent read
overtakes what is queued. Spare capacity is always used.

| Priority | Reads | Order among them |
| --- | --- | --- |
| 1 | A job's reads up to 1.1 times this server's share of its rate | Earliest deadline; admission order among reads over 0.3 s late |
| 2 | A further 0.5 times that rate, for reads that avoid a slow server | Earliest deadline |
| 3 | Fills for admitted jobs | Round robin |
| 4 | Repairs | Round robin |
| 5 | Best effort, and a job's excess | The user or job that was served least recently, whatever its connection count |

One turn in 32 ignores priorities, so that no connection stalls. While a link carries a reservation or recalled files,
the site's agent divides its unreserved rate among the servers and movers. That limit applies to all but priority 1.

The unreserved rate is 95% of the link less 1.2 times the bookings of running jobs, and at least 4% of the link (with the
default `headroom`). A booking counts four times for 1.5 s after its launch. The destination's agent starts fills at
that rate, and in all at no more than 30% of its servers' rates (10% for 1.5 s after a launch at the site). That limits
their mean rate: a single large file travels as fast as the link allows, at up to 90% of each server's rate. Movers and
fills pace their packets, so that they build no queue in a router or in front of a healthy server.

A read that waits for the disk delays no reply from memory.

### Limits

An unknown operation or an invalid body length closes the connection before the body is read.

| What | Limit |
| --- | --- |
| Handshake | 10 s |
| Connections | 16,384, or half of the descriptor limit |
| One page read | 1,024 extents and 4 MiB; the client splits larger reads |
| Pending reads on a connection | 4,096, with 32,768 extents |
| Loads on a connection | 256 pending, of 64 blocks each, with 1,024 pending blocks of one piece |
| Queued disk operations of one job or user | 16,384 |
| One `DECODE`; the operands of all, beyond which they queue; their unsent results | 1 MiB; 18 MiB; 6 MiB |
| Open writes on a connection | 256 |
| A write that stops inside a block while others wait for its buffer | 3 s |
| An output's record; a management message | 64 KiB; 16 MiB |
