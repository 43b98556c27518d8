# The start of a job

Problem: in the main benchmark, 53 to 73% of the jobs were on-rate without faults (seeds 1 and 101, one run each). A worker
may wait about 0.45 s in all. We traced each request and connection of every worker, and sampled CPU time, run-queue waits
and TCP retransmissions for each process.

Figures marked "one job" come from single jobs at 0.4 MB/s a worker, which read from nine servers over a link of 24 MB/s and
40 ms, on 8 cores that other work kept 50 to 100% busy. They are the slowest worker's total wait.

## Where the time went

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| The first replies overflow the link's buffer, and connections wait for retransmission timeouts. | 6.5 MB are requested at once, against a buffer of 1.2 MB. Single connections stalled for 0.5 to 2.7 s while their server's queue was empty. | A process paces its requests, in deadline order, at its share of the link's unbooked rate. | One job of 50 sequential workers: 1.37 to 1.70 s, then 0.41 to 0.44 s. Random: 0.73, then 0.45 s. Twelve processes: 0.91, then 0.58 s. |
| Staging traffic is not booked. | A job's requests took 0.06 s until movers sent 24 MB/s over its link, and 1.4 s afterwards. Movers retransmitted about a fifth of their bytes. | Movers and fills are paced (`staging-rate.md`). | Not measured alone. |
| Each worker imported NumPy, only for XOR. | 0.5 CPU-s a process, most of it in BLAS threads that spin during the first reads. | `bitarray`: 21 GB/s against 22 to 26, and a 4 ms import. | That CPU time: 55 of about 820 CPU-s a run. |
| A process makes up to 30 TLS handshakes. | With OpenSSL 3.0 and X25519, one takes 3.9 ms in the client and 3.3 ms in the server. | Clients offer P-256. | 0.9 ms and 0.4 ms. |
| Each process parsed the configuration. | About 9 of the first open's 14 ms, with 42 servers. | The launch writes the parsed form. | That time, which grows with the servers and users. |
| A new process knows no straggler at another site, nor one whose ingress is congested. | Six of ten missed jobs in one run waited for such a server. | The agent probes the planned sources while the processes start. | Not measured alone. |
| Read-ahead starts before the other threads' first reads. | Up to 23 MB were requested in the first 0.25 s, where the first reads need 4 MB. | A slow worker's first two reads do not widen its window. | Not measured alone. With all changes, one local job's longest first read fell from 0.17 to 0.09 s. |
| The booked link is idle for the 0.4 s in which the processes start. | Sequential jobs were over half of the remote jobs that missed. | The agent copies the first 0.25 s of each first remote file, with its tags, into the job's directory. | One job of 26, 36, 36 and 50 workers: 0.38, 0.34, 0.39 and 0.48 s, then 0.15, 0.39, 0.20 and 0.36 s. The 0.39 s was the agent's first launch, without open connections. Twelve processes: 0.21, then 0.03 s. |
| The supervisor imported the client after the workers ended. | 0.11 s of imports. | It imports while they run. | About 0.1 s of each job's slot time. |

Heads do nothing for random and sparse readers, and are not fetched above about 6 MB/s a worker. The agent cannot know which
file a thread opens first, so with threads about half of them go unused: up to 3% of the job's remote bytes.

A remote first read without a head is near its floor: 0.02 s to open, three round trips (TCP, TLS, request), and the job's
first requests at the link's rate. For 50 workers that is 0.02 + 0.12 + 0.29 s.

## The whole benchmark

One run each, on 8 cores, with request tracing on. The scheduler, staging and the read path changed between the runs too, and
the cache shrank from 0.6 to 0.5 of the archive after the second.

| Version | Seed | Faults | On-rate, of 60 | Of those with remote reads | Revoked |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | no | 32 | 4 of 23 | 0 |
| Before | 101 | no | 44 | 9 of 22 | 0 |
| Request pacing, paced staging, no NumPy | 101 | yes | 50 | 16 of 25 | 0 |
| Also P-256, probes and sessions | 1 | yes | 52 | 8 of 14 | 0 |
| Also heads | 101 | no | 53 | 6 of 7 | 0 |

In the last run, six of the seven missed jobs started while the machine was 86 to 95% busy. Their processes took up to
0.7 s to start their threads, against under 0.1 s on an idle machine. The block servers use the most CPU time: 265 of 700 s.
With faults, the other cause is a straggler whose ingress queue staging keeps full, so that any request to it takes 0.5 to 1.5 s.

## Changes of the testbed

These are no gains of the product. Peers and older versions must be measured on the same testbed.

| Change | Effect |
| --- | --- |
| Slow links share one forwarder process. | 87 CPU-s a run, then 37 to 44. |
| Each service, and each process of a peer, leads its own session. | Linux's autogroup scheduling gave all 60 services together the CPU weight of one job. Switched in mid-run, at equal load, the servers' run-queue wait fell from 70 to 25 s in 13 s. A job now has the weight of one service, so workers wait longer for a core. |

## What failed

- **Pacing for only 2 s.** The first read improved, but the queue of read-ahead was then released at once, and the losses
  moved there: 0.50 to 0.68 s. Raising the rate by half each second from then on was worse, 0.75 to 1.07 s. Now the rate
  holds for 10 s, at 94% of the link. It is not permanent, because it would slow a bursty reader whose neighbours are idle.
- **CUBIC instead of BBR** halved some of those stalls, and made no difference once the queue stopped overflowing.
- **Connecting only on demand.** Under load, 30 threads take up to 0.3 s to start, and handshakes that could have
  overlapped with that came after it. A process now connects at once to each site that many of its threads read.
- **Caching the session between opens** saved about 3 ms of the longest open. Not kept.
- **A profile of the worker** is flat: 1.2 to 1.4 CPU-s for 130 MB in 30 threads.

Not built:

- More CPU weight for a job. On a saturated machine, a job's session gets the weight of one service, so a process received
  0.1 of a core when it needed 0.25. In one run of 24 jobs, a third each had the default, an autogroup niceness of -9, and a
  scheduler slice of 0.3 ms. Their median first reads took 0.15, 0.09 and 0.13 s. Slurm gives workers their own cores, so
  this would have tuned only the testbed.
- Staggering a job's processes would move the wait out of the workers' clocks without finishing anything earlier.
- TCP Fast Open would save one round trip, but needs a sysctl on every server.
