# The cost of a cached read

The first run of `python -m benchmarks.cached_reads` missed every target: one reader got 1.35 GB/s against xrdcp's 1.97,
eight readers cost 1.97 CPU-s/GB against 0.62, and sparse reads reached 282 requests/s against 453.

All figures are from virtual machines whose speed varies by about 30% between runs, on loopback, with five block servers.

## Roofline

| Term for one 1 MiB block | Alone, in the CPU's cache | In the profile of a reader with an I/O thread |
| --- | --- | --- |
| Server kernel: `sendfile`, and loopback delivery | 60 to 90 µs (raw socket) | 190 µs |
| Server interpreter | | 80 to 140 µs |
| Three page cache probes | 4 µs | |
| Socket copy in the client | 30 µs (`memcpy`) | 140 µs |
| Verification | 22 µs | 38 µs |
| Client interpreter | | 190 µs |
| Clearing a buffer, and joining it into the result | 14 and 30 µs | removed |

`python -m benchmarks.cached_reads.roofline` gives the first column; `perf` gave the second. Code runs several times
slower than in a loop, because each copy of a megabyte empties the L2 cache and each sleep costs an interrupt to end.
A raw socket with the benchmark's check costs 0.22 to 0.35 CPU-s/GB in all, which is the floor.

For a 20 KiB extent, `preadv` takes 1.5 µs and verification 4 µs, of which 1 µs is hashing.

## Which thread receives

Three designs against the same servers, three alternating runs on 16 idle cores. Commit a11765b has the prototypes.

| Design | One reader, GB/s | Eight readers, CPU-s/GB | Sparse, requests/s |
| --- | --- | --- | --- |
| Baseline: an I/O thread | 1.1 to 1.7 | 1.74 to 2.02 | 157 to 340 |
| The same with the changes below (8 cores) | 2.1 to 2.5 | 0.78 to 0.87 | 401 |
| Prototype: a receiving thread for each server | 2.5 to 2.7 | 1.24 to 1.43 | |
| Prototype: the calling thread receives | 4.2 to 4.8 | 0.45 to 0.51 | 434 to 536 |
| **Chosen: the calling thread when unpaced, else the I/O thread** | 4.0 to 4.6 | 0.51 to 0.58 | 367 to 508 |

We had expected parallel receivers to win, since receiving and hashing release the GIL. They lose to the wake-ups, and
the consumer then reads each block from another core's cache.

Receiving in the caller cannot be the only path: a paced worker needs blocks to arrive while it computes, and hedging
needs timers. So `client/direct.py` serves only a process that reads above 200 MB/s from healthy local servers, and
handles no fault: it closes its connections and lets the planner repeat the read. The price is a second path of about
300 lines, a second connection to each server, and up to 40 ms and 24 wasted blocks at a fault. **A worker at 50 MB/s
does not gain from it.** Running the event loop in the waiting thread was rejected without a prototype: a
`KeyboardInterrupt` would arrive inside the planner, and notebooks already run a loop in that thread.

## Smaller changes

These are one or two runs each, so gains below 20% are uncertain.

| Change | Gain |
| --- | --- |
| Receive into the uninitialized `bytes` that the read returns, allocated when the reply starts | Eight readers' client: 1.61 to 0.67 CPU-s/GB, measured together with `SO_RCVLOWAT` |
| A 48 MiB window for fast readers | With 32 or 64 MiB the same clients cost 0.51 to 0.58, against 0.65 to 0.92 with 128 MiB, which caused page faults and 2 to 3% of extra bytes. 8 MiB was worse again. |
| Move the window in batches | One reader: 1.75 to about 2.1 GB/s. Nothing for eight. |
| The kernel's read-ahead instead of `POSIX_FADV_WILLNEED` | Server, data not in the page cache: 1.2 to between 0.3 and 0.6 CPU-s/GB |
| Queue reads in the server's read callback | Not separable from the noise |
| Plan and send page requests one server at a time | Overlaps 370 µs of planning with a 400 µs wait; not timed alone |
| Verify all pages of a reply in one call | 40 to 25 µs for 90 pages |
| Cutting pages with `struct.unpack`; CRC-32 instead of xxh3 | Slower by 7x and 2x for a block; not kept |

## Overlapping a sparse read with the servers' latency

Timestamps in a copy of the direct path, on 8 cores, divide a request of 96 extents (2.42 ms) into planning 0.33, five
sends 0.23, waiting 0.46, receiving 0.24, verifying 0.36, cutting 0.21 and assembling 0.05; these are medians, and the
benchmark's check is in the remainder. A server replies 0.65 ms after the send: waking and parsing 0.23, queueing 0.13,
`preadv` 0.16, `send` 0.12. So the client planned while the servers were idle, and then was idle itself.

The designs alternated every 12 requests against the same servers, with 192 requests each. Other processes were running,
so differences below 5% are noise.

| Design | Change of the median request time | Kept |
| --- | --- | --- |
| 1. Send each server's request before planning the next | +4%; the first send is 0.17 ms earlier | Yes |
| 2. Compute the page seeds before waiting | +11%; 0.09 ms less after the replies | Yes |
| 3. Receive into one buffer whose pages are sliced once | +5%; verifying takes 0.06 to 0.09 ms less | Yes |
| 4. `memoryview.tobytes` instead of `bytes` | +6%; cutting takes at most 0.02 ms less | Yes |
| 1 to 4 | 0 to +2% | |
| 5. Receive replies in the order of their arrival | -3% | Yes |
| 2 to 5 | -6% | |
| **1 to 5** | **-10%** | |
| Send the smallest request first | +6% | No |
| 1 to 5, polling without sleeping | -16% | No: on a saturated machine, polling took 48% longer than sleeping |
| 1 to 5, servers `sendmsg` from a mapping of the piece | -18% | No: a page fault would block the event loop on the disk |
| 1 to 5, servers `sendfile` each extent | -17% | No: the same for a partly cached extent |
| 1 to 5, servers send 128 KiB at a time | +1% | No |
| 1 to 5, servers under `SCHED_BATCH` | -14% | No: the mean equals that of 1 to 5 |

We had expected each of 1 to 4 to gain alone. None did: while replies were received in the order of the requests, the
saved time mostly became waiting.

Commit 300826d has 1 to 5, and also slices the fragments before waiting, which was not timed alone. It alternated with its
parent on 16 idle cores, in three invocations each of `python -m benchmarks.cached_reads --scenarios sparse`:

| | Requests/s: median (range) of nine runs | XCache | Ratio of each invocation | Bytes |
| --- | --- | --- | --- | --- |
| Before | 498 (444 to 544) | 701 (606 to 888) | 0.77, 0.68, 0.70 | 1.27x |
| After | 630 (593 to 716) | 674 (333 to 784) | 0.94, 1.05, 0.92 | 1.27x |

The earlier code had reached 0.86x on another such machine, so the ratio depends on the host. The change costs a buffer of
up to 4 MiB for each direct reader. Reads of data outside the page cache were not measured again.

## The cost of a small request

A request costs about 190 Python calls in the client and 100 in the server, and both profiles are flat. So fewer requests
(`prefetching.md`) gain more than cheaper ones. These figures are CPU times for each read. Both versions ran at the same
time on one core, twice, because runs one after the other differed by more than the gains.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A server without a queue replies in its read callback (4 KiB, server) | 186, 208 µs | 166, 169 µs | Yes |
| From 100 reads a second, the calling thread receives (4 KiB, client) | 162, 180 µs | 79, 79 µs | Yes |
| `sendfile` for one large extent (256 KiB, both sides) | 649, 657 µs | 716, 761 µs | No: on loopback the client then copies from cold memory |

Two changes were measured with `cached_reads` on idle cores, in one invocation each:

- A receive buffer for all pending blocks of a direct reader moved a quarter of the client's CPU time to the servers on a
  loaded machine. On idle cores the total rose from 0.44 to 0.59 CPU-s/GB, so it was removed.
- A sparse read is now planned in one pass instead of one for each server. That saves 3 to 8% of the client's CPU time and
  loses the overlap, so the request time is equal; it is less code. With the server's change, sparse reads went from 0.88
  to 0.98 times XCache's rate.

Direct sequential reads now tolerate a stall of 200 ms. We expected that to lower the CPU time of eight readers on 8
cores, but it was 0.47 and 0.46 CPU-s/GB before and after, 0.55 times xrdcp's in both. The earlier 1.34 times came from
another machine, where xrdcp was cheaper too.

## The remaining gaps

**One reader against xrdcp.** Twice xrdcp's rate is 6.7 to 8.5 GB/s, more than a raw socket carries (5.6 to 6.2).

**CPU time on a saturated machine.** On 16 cores eight readers cost half of xrdcp's 1.14 to 1.29 CPU-s/GB. On 8 cores
xrdcp costs only 0.47 to 0.53, and we cost 0.67 to 0.74. Half of xrdcp's is then below a raw socket's 0.27. Our clients take
0.44 to 0.52 where the prototype took 0.27; we suspect that stalls return them to the planner, and have not confirmed it.

**Greedy readers on a link.** Reserved workers wait 0.5% beside greedy readers on the same servers, but 1.6 to 4.6% of a
30 s run on a 30 ms link. Without greedy readers, a sequential job's start alone cost 0.67 s. In one run of six, admission
and clean-up took 18 s instead of 2; the cause is unknown.

**Sparse reads.** Through the planner, a request of 96 extents took 3.2 ms: ranges to pages 0.26, two thread wake-ups
0.23, planning 0.37, five sends 0.30, waiting for the first reply 0.41, receiving 0.40, verifying and cutting 0.85,
assembling 0.12, and the benchmark's check 0.28. The direct path drops the wake-ups and the planner, and takes 1.4 to
1.7 ms; XCache's median is 1.5. The target is still missed, at 0.94x. The difference is work that XCache omits: verifying
460 pages, 27% more bytes, and waking five servers instead of one. Removing the servers' copy gained 7 to 9% in a
prototype, but needs a cheap test that every page of an extent is cached.

**Servers in the main benchmark.** Their profile is flat: 35% interpreter, 14% allocating page cache for writes (the
hypervisor faults each new page in), 12% TLS, 13% scheduling and soft interrupts. We found no single large term.
