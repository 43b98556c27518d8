# Read-ahead

A worker of the main benchmark runs for 10 s, so it may wait 0.5 s, its first open included. The first version lost that
at the start: each worker fetched whole blocks for a small read, and then read ahead at twice its rate, in front of
the other workers' first reads.

`python -m benchmarks.reading.short_jobs`, then with 60 workers at 1 MB/s and 256 KiB requests; the remote job fills 75%
of a link with a 45 ms round trip. Each cell is one run: the slowest worker's wait, and the median first read.

| Version | Local, sequential | Remote, sequential | Remote, random |
| --- | --- | --- | --- |
| First | 4.7%, 0.35 s | 32.0%, 1.00 s | not recorded; a remote job was revoked |
| Deadlines on servers, parts of 0.25 s, a limit on parts in flight, the site's delay | 2.7%, 0.16 s | 14.3%, 0.50 s | 5.5%, 0.44 s |
| Read-ahead that is not due waits while the link queues | 2.2%, 0.16 s | 6.5%, 0.45 s | |
| Locations written at launch | 0.08 s (random; 0.14 s before) | | 5.0%, 0.42 s |

The remote first read cannot get much shorter: three round trips and the 60 first requests take 0.33 s. Its tail, up to
1.3 s, looks like packet loss in the connections' initial bursts; an MTU of 9,000 shortened it only a little.

Other changes, each by itself:

| Change | Gain |
| --- | --- |
| The link's rules apply inside a site once the servers' queues do not explain the delay. | Eight workers behind one interface at 85% load: the slowest wait fell from 0.88-1.07 s to 0.41-0.46 s (three runs). |
| The time at which read-ahead becomes due grows by 5% of the run time, up to 1 s more. | Without it, a link at 90% never let a buffer form against retransmission timeouts. The slowest 50 MB/s worker rose from 47.2-47.9 MB/s (two runs) to 48.2-49.1 (three). |
| A stream changes to whole blocks within a file, once it is half a block ahead and the servers' queues are short. | 25 workers of the main benchmark read 150 MB in 650 requests, where parts of 128 KiB need 1,200. Without the condition on the queues, and with the small parts of a reconstruction fetched again as blocks, 400 workers at 85% load waited up to 2.7 s. |
| On busy servers, small parts continue for 6 MiB. | Simulated, 400 workers at 85% load: 1.32 and 1.36 s with 2 MiB, then 1.09 and 1.02 s. |
| Python's switch interval is 0.2 ms in a process with one worker. | Beside a GIL-bound thread, the median 4 KiB read fell from 12 to 1.6 ms and a 64 MiB read from 2.7 to 0.3 s (different machines, and with the changes of `read-efficiency.md`). Two GIL-bound threads take the same time as before, 1.6 to 1.7 s. |

What did not work:

- A fixed limit on parts in flight inside a site kept requests from the servers until 0.2 s before their deadline, so the
  servers had nothing to reorder.
- `SO_RCVLOWAT` for the rest of a reply did not change the I/O thread's CPU time for 256 KiB parts. A profile is flat: about
  1.5 ms a request, in the interpreter and in thread wake-ups.
- Opening connections when the client is imported was rejected: it would only move time out of the benchmark's clock.
