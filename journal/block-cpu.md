# CPU time of block traffic

## The problem

The product took 12 CPU-s for each GB read in the main benchmark, 5.5 of them in block servers. The target is 6. Block traffic had
three TLS stacks: `ssl` in servers, uvloop's in readers, copies and forwarders, and pyOpenSSL in writers.

All figures are from 5 virtual cores of a machine with a load of 30 to 60, in CPU-s/GB as user + system. Equal runs differ by 10 to 15%.

## TLS alone

One paced connection on loopback, one run each:

| Sender | | Receiver | |
| --- | --- | --- | --- |
| `ssl` | 0.49 + 0.59 | uvloop | 0.74 + 0.16 |
| pyOpenSSL | 0.27 + 0.55 | `ssl` | 0.62 + 0.20 |
| pyOpenSSL through a memory BIO | 0.50 + 0.21 | pyOpenSSL through a memory BIO | 0.60 + 0.13 |
| **pyOpenSSL with `TCP_CORK`** | 0.31 + 0.29 | pyOpenSSL's `recv_into` | 0.42 + 0.21 |
| The same with AES-128 | 0.27 + 0.27 | **`SSL_read` into the target** | 0.29 + 0.16 |

Without the cork, each record of 16 KiB is a packet. `SSL_read` needs two private names of pyOpenSSL, `_util` and `Connection._ssl`.
`tests/unit/test_tls_socket.py` fails if a release changes them. Failures still go through the public method.

## What each change gained

Two sites of ten modelled disks, with 3 GB of data. Each figure covers all 20 servers, with their idle time of 0.1 cores.

| Change | Path | Before | After |
| --- | --- | --- | --- |
| One transport, with pyOpenSSL and the cork | Remote sequential read: servers; client | 2.68; 2.16 | 2.11; 1.64 |
| | Fill, both sites | 5.51 | 4.18 |
| | Staging: servers | 2.42 | 2.42 |
| `SSL_read` into the target | Staging: servers | 2.33, 2.42 | 1.93, 1.98 |
| | Fill; a remote reader's process | 4.18; 1.64 | 3.97, 4.57; 1.53, 1.58 |
| The kernel may hold a whole block unsent | Remote read, servers: sequential; vectors | 1.91, 2.00; 3.13 | 1.62; 2.60 |
| Writes borrow buffers while 16 are free, instead of half | Staged blocks that pass through the page cache, beside five scans | 77% | 10% |
| | Staging with none and with all blocks in the page cache | | 1.95; 2.64 |
| A link-limited turn sends 15 ms instead of 128 KiB | Not measured: these fills had no limit | | |
| One timer for the disk and the heap | Idle servers, cores | 0.11 | 0.09 |

**The target is missed.** With only the first change, the main benchmark took 12.4, 13.6 and 16.5 CPU-s/GB, models included, against 12.0,
12.4 and 19.4 for the release. So it showed no gain beyond the noise there.

## What remains

Profiles are flat. A local sequential read costs the servers 1.0, of which 0.27 is idle time and 0.35 the kernel's send. The rest is about
150 µs of Python for each wake-up with cold caches, and a server wakes 2 to 3 times for a block. The mover, the mounts and the workers are outside this entry.

| Idea | Finding | Decision |
| --- | --- | --- |
| Request four stripes at once | Local sequential read: servers 1.04 to 0.95, client 0.85 to 0.79 (one run) | Not kept: the gain is within the noise, and the read-ahead falls from 1.5 to 1.0 s between batches. |
| `vmsplice` from the run buffers | It would save the send's copy, about 0.25 | Not built: a buffer would stay in use until the client has read it. |
| Receive straight into a run buffer | The copy is 4% of staging | Not built: a stalled writer would hold the buffer. |
| A pause between the scrubber's passes | 40 servers scrub 375 MB/s, a quarter of the main benchmark's disk reads | Rejected: a full-size disk never finishes a pass in that time, so only the benchmark would gain. |

We expected slow functions, and found none: the cost follows the count of wake-ups and of bytes moved. The main benchmark writes 2.3 bytes and
reads 8 from disks for each distinct byte, so fewer copies of files and fewer mounted gaps would gain more than a faster server.

## Programming errors

conda-forge's Python lacks `socket.TCP_NOTSENT_LOWAT`. The `AttributeError` ended a connection's task, its silence timer then reported a lost
connection, and the save was retried for ever. A comparison of both interpreters' modules gave the other missing names, which the linter now
refuses. Only an `OSError` counts as a lost connection; any other exception fails the read or the save with `InternalError`.

## A second profile

A third of the main benchmark (8 jobs, 30 GB read, 20 disks) ran on five cores of a busy machine. The servers took 93 CPU-s, sampled by each thread's CPU clock.
The disk models' time is in other processes.

| Term | CPU-s | For |
| --- | --- | --- |
| `sendmsg` to local readers | 14 | about 50 GB |
| TLS with its system calls: receiving; sending | 9; 4 | 20 GB; 5 GB |
| The copy into a run buffer | 3 | 13 GB |
| Disk threads: runs; the page cache and commits; scrubbing; first use of buffers; others | 4; 3; 2; 2; 4 | 83 GB |
| Python for reads and loads | 20 | 47,000 reads and 9,000 loads |
| Python for written blocks | 7 | 16,000 |
| The disk scheduler, timers, management and connections | 21 | |

A read takes 0.4 ms of Python, for about 55 different functions with cold caches. No function has more than 2%.

| Change | Finding | Decision |
| --- | --- | --- |
| Exchange the received buffer for a run buffer; update the service rate on events; cancel superseded timers; read the resident size from an open file | 46.7 against 48.6 CPU-s, with every second server of one run changed. Not measured singly: each is below the noise, and the profile gave them 3, 2, 1 and 2%. | Kept |
| Huge pages for the Python heap (`MADV_COLLAPSE`) | 55.8 against 58.9 CPU-s in the same way, for 3% fewer requests | No gain |
| Fewer system calls for TLS, through a memory BIO | At most 0.15 CPU-s for each GB on a link, by the profile | Not built |
| A separate short path for a read from a run buffer | About 6 of the 93 CPU-s, by estimate | Not built: it would repeat the reply's logic. |
| Requests by the run | Only dense readers could use them, and the test of four stripes above gained 0.15 CPU-s/GB. | Not built |

Since [writes yield their buffers to scans](scans-beside-writes.md), 46% of the written blocks pass through the page cache instead of 20%, which costs about 4% again.

**6 CPU-s/GB is out of reach of local changes.** At these unit costs, the main benchmark's copies, TLS, hashes, disk submissions, page cache and the workers' own check
take about 4.2 for each requested GB, with no Python at all. The product takes 10.7, so Python would have to fall to under a third.
That needs fewer bytes and fewer requests: the spans read are 2.7 times the requested bytes, and each distinct byte is written 2.4 times.

`disks cpu` gave 1.77 before these changes (files of 800 MB) and 1.94 after them (default size), at machine loads of 30 and 50. Its target is 1.7.
