# Bugs in the read path

| Bug | Found by | Fix |
| --- | --- | --- |
| The scrubber's thread probed the page cache into the first byte of the server's shared send buffer, which is a reply's status. A read failed with `AccessDeniedError` and page tags as its message. | The sparse straggler benchmark, and the main benchmark | A separate probe buffer. |
| One server's refusal failed a read although other routes existed. | The same failure | Only an agent's answer fails a read. |
| Workers died with SIGSEGV at exit (3 of 60 jobs): a uvloop timer fired after the interpreter's finalization. The first guesses, a reused buffer and OpenSSL's exit handler, were wrong. | The main benchmark and the history checker; reproduced with a C exit handler that sleeps | The I/O thread is suspended after the last `atexit` handler. |
| One queue served all lookups, so during an etcd outage the open of an output or a missing path blocked the opens of cached files. | Reading the code against promise 5 | A queue for each open, and separate ones for refreshes that need etcd. |
| A blocked read kept asking an agent that had lost etcd, and never learned of a new copy. | The same | Such an agent refuses a blocked reader, which then asks another. |
| A token without the stage scope got an error, not a delay, while the file's servers were only unreachable. | The same | The broker checks the scope, and only for a recall. |
| Read-ahead shared a saturated link with the awaited block, so a job at 75% of its rate was revoked as starved. | The test of rate replacement | `read-ahead.md` |
| A general overload looked like many slow servers, and reconstructions multiplied it until jobs were revoked. | The main benchmark and `short_jobs` | `steering-and-hedging.md` |
| Readers returned to a congested link as soon as it had drained, and ran out of hedge credit while leaving it. | The congested link benchmark | `steering-and-hedging.md` |
| Healthy 25 MB/s servers measured themselves at 10 to 18 MB/s while new connections waited for their clients. | A trace of every reply in the straggler benchmark | The highest of three samples counts, each taken while the interface has a queue. |
| After an idle period, a reader stayed off a recovered link for another 20 s. | A simulated test of the return | The interval counts from the measurement. |
| The first reconstruction imported NumPy on the I/O thread. | Reading the code against the 100 ms target | The import happens with the data path's. |
| A read waited for a mute server until the connection's timeout of 6 s. After a stall of the whole site or of the client, the planner expected that delay from the other servers too, and a blocked reader gets no replies that correct it. | One slow 40 MiB read. 136 runs with a mute proxy and 400 simulated ones did not repeat it; a simulated stall of 2 s before the fault gave 6.0 s each time. | After 0.25 s without a reply from a site that has a delay, the stripe's other servers are probed. The simulated wait is below 0.5 s. |
| A worker that stalled for 9 s and then computed for 18 s got no notice: windows were checked only during reads, and only the newest. | The history checker on 15 machines | A timer checks meters with long waits, and skipped windows are checked too. |
| The waits of one window could lower a job's rate again at every following bucket. | Reading the code for the previous fix | A reduction starts a new window. |
| A direct read that started before the I/O loop had installed the first capability authenticated with an empty one. | A unit test, once in 75 runs | The lookup thread installs it before it releases the file. |
| With remote readers and little CPU time, every server reported itself slow, and sparse readers waited 23% while they avoided all of them. Bytes that TCP held back for the link were missing from the measured progress. | A trace of the greedy readers' benchmark on a saturated machine | They are counted, and a low sample is dropped if the interface may have been idle. |
| Beside a lost server, reads from a straggler stalled for seconds. | The main benchmark on 90 machines | `staging-pacing.md` |

Two reads of a cold file took 65 s in a history check with a control outage of 55 s. That is no fault of the read path.
They began in the second in which the archive's site was destroyed, and no mover was reachable for the first 10 s, so the
extra time preceded the outage. The recalled copy then lay on reachable disks, but readers learn of a replica only when
etcd has recorded it. With etcd and the brokers paused for 50 s during a recall, a read returned 1.3 s after they resumed.

In the testbed, the queue in front of each server held 16 MiB, which is 7 s for a 12 MB/s server at 20%. A 4 KiB read
took up to 6 s while the server's own queue was empty. The queue is now sized like a link's. The longest TCP connect to a
straggler during staging fell from 2.0 s to 0.43 s, and staging took 11.3 s both times (one run each). That is a change
of the testbed, not a gain of the product.
