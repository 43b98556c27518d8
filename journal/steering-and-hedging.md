# Steering and hedging

All figures are the slowest worker's wait in `python -m benchmarks.reading.straggler`, with one of 40 rate-capped servers
at 20%, on an idle 8-core virtual machine. `few` is 40 workers with 1 MiB requests, and `many` 400 with 256 KiB. A single
figure is one run. Sequential workers wait almost only in their first two seconds, so compare equal run lengths.

## The problem, and each mechanism alone

| Mechanisms | `few`, sequential, 85% load, 20 s | Bytes sent for each requested |
| --- | --- | --- |
| Neither (50% load, 8 s) | 62%, and the median worker 51% | 1.085 |
| Steering alone | 24.3% | 1.025 |
| Hedging alone | 5.0% | 1.013 |
| Both | 2.9% | 1.007 |
| XRootD, two copies | 26.9%, 40.5% | 1.001 |

We expected steering to do most of the work. Alone it is the weaker one, because the requests that were sent before the
slowdown was known stay in the straggler's queue. Hedging alone wastes little, because a cancelled request that has not
left the server's queue costs nothing.

XRootD has a multi-source client here, with four pipelined requests, 2 s of read-ahead across files, a 2 s stream timeout,
even placement, and all files open before the start. At 50% load and 20 s, `few`:

| Pattern | costage, 1.125 times the space | XRootD, one copy | XRootD, two copies |
| --- | --- | --- | --- |
| Sequential | 2.9% | 67.0% | 9.4% |
| Random | 7.6% | not run | 1.8% |

XRootD wins the random case: each of its workers has a server to itself, while striped random reads collide.

## What changed, and what failed

The first version waited 23% and 32% at 50% and 85% load (60 sequential workers, 15 s), with first reads of 2.9 and 3.8 s.
The changes without a figure of their own were measured only together.

| Change | Reason or gain |
| --- | --- |
| A new client takes each server's rate from the lookup. | It assumed 200 MB/s, so every first reply of a 25 MB/s server seemed late and was hedged. |
| The median delay of five servers counts as the site's. | Parity cannot avoid a congested link or a busy CPU. With the CPUs saturated, sequential readers now cause 1.3% extra bytes. |
| A hedge is charged for its extra parts, and a winning hedge is not refunded. | In an overload half of all hedges win by chance, each at eight times the bytes. |
| Probes read one page. | Whole-block probes from 60 clients alone exceed a 5 MB/s straggler's rate. |
| A slow server sends its load at once to every waiting client. | A client learned it only from a reply, which its own hedge usually cancelled. |
| Reconstruction around a healthy server pays for the queues that it lengthens. | Extra bytes of random readers at 85% without a straggler fell from 12% to 4 to 7%. |
| A congested link's delay is held until it has carried duplicates of all requests; leaving it needs no hedge credit. | Sparse readers were back on rate after 9 to 17 s, since a drained link answers a few probes quickly. |
| Read-ahead leaves a congested link at once, and connections to the new site open together. | With the previous change: sequential readers never wait, and the others recover in 0.6 to 1.9 s. |
| A reader with a local copy stays during the first 10 s, and while the local network is the bottleneck. | On separate machines, workers that started together overloaded their site and then opened TLS connections to three others. Behind a client interface at 85% load, the slowest wait fell from 1.05-1.07 s to 0.37-0.53 s (three runs). |

Probes of a silent site (`bugs-read-path.md`) at first also cleared a link's delay. In one run of `congested_link` with
them, a sparse reader still waited 7.8 s after the fault. We blamed the probes, which now apply to a link only if the file
has no other replica, but later runs still gave 3.0 and 10.6 s. A trace showed that the held delay was about as large as the
cost of the other site, because the congested link's requests had been cancelled after 0.3 s. Any brief delay there sent
some parts back. The held delay is now three times the measured one, which a simulated test confirms. Real runs since then
shared a saturated machine and gave 0.5, 2.9 and 11.5 s, so they do not show a gain.

Ranking servers by the queue depth in their replies was dropped for healthy servers: with deadlines, most of that queue is
read-ahead that an urgent read overtakes.

## The rules at commit 6b7a550a

Servers report their speed and their disk's backlog in each reply, and a worker starts with its agent's list of slow
servers. When a reply is late, the client pings that server and then three others of the row. A ping needs no disk, so it
tells a busy disk from a paused server or a congested path.

| Situation | Reaction |
| --- | --- |
| A disk is slow, or a server has failed | Its coming runs are loaded from parity instead. That takes no extra disk time, and for whole blocks no extra bytes. A read of pages needs the same pages of k blocks. At another site, the parity block's server combines them, so the link carries no extra bytes. |
| A slow server does not answer the read of a loaded block at once | It has reused that buffer, so its other loaded blocks move to parity too. |
| Over a quarter of a site's servers, and more than two, are slow | Planned loads stay where they are. |
| A server cannot combine the pages | The client fetches them itself, for ten times as long as that attempt took. |
| A disk's backlog exceeds the row's by 0.25 s | Parity replaces it for the next run of a scan that fetches whole blocks. |
| Only one server's ping is late: by about 35 ms, or 0.3 s over a link | It is avoided until it answers, and for up to 3 s more. For the first 0.25 s, only urgent reads leave it, and none for a slow disk. For unbuffered reads of a file with one copy at another site, the limit is 1 s. |
| A read is overdue by 0.5 s plus three times the site's usual delay | The same. A general overload so causes no parity reads. |
| A server refuses a block or returns wrong bytes | Another route starts at once. Corruption is reported to the server, which checks its copy. |
| The pings of three servers behind a link are late | Reads move to another site's copy for 20 s. A reader leaves its own site only after pings of 2 s. |
| The link to a site is cut | A block server at a third site forwards the connection until the link returns. Fills, recalls and saves do the same. |
| An avoided server recovers | Pings find that out, and it is used again. |
| No copy is reachable | The read blocks until one is, until the job is revoked, or until the `timeout` given to `open`. |

The workers of a job divide their reads of a one-block file among that block and its parity blocks.

A random read around a slow server costs k seeks. A site that runs such readers near its disks' limit can set
`data_count = 1` in its `[[sites]]` table, which stores copies instead of stripes, in at least twice the files' size. The
setting applies to layouts that are created afterwards.
