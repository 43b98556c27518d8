# One mover at a drive's rate, and fills that do not wait

## Problem

The first run of `python -m benchmarks.mover` staged 219 MB/s from a 400 MB/s drive to a site 30 ms away, at 6.5 CPU-s/GB
in the mover.

## Roofline

Each term alone, on 1 MiB blocks. 400 MB/s allows one thread 2.5 CPU-s/GB.

| Thread | Term | CPU-s/GB |
| --- | --- | --- |
| drive | simulated content, adler32, tags | 0.04, 0.02, 0.13 |
| drive | `write` into new page cache | 0.83, and up to 4 where the host reclaims free memory |
| loop | `pread`, block tag, parity | 0.08, 0.02, 0.39 |
| loop | TLS, for 1.14 bytes a byte | 0.78 |
| loop | socket writes (not measured alone) | about 0.3 |

The sum is 2.6, and the mover now takes 2.7 to 2.9. The loop's 1.6 allows about 620 MB/s.

## Changes

Rates are from an idle 32-core virtual machine, three runs each, with files of 100 MB.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Overwrite delivered spool files, and read cached blocks with `RWF_NOWAIT` instead of a thread (measured together) | 3.46 to 5.16 CPU-s/GB, 297 to 312 MB/s | 2.93 to 3.73 CPU-s/GB, 287 to 321 MB/s | yes |
| Send two files at a time, and do not count those that wait for fsync | 310 to 342 MB/s | 347 to 363 MB/s | yes |
| Higher `malloc` trim and mmap thresholds | 347 to 363 MB/s | 318 to 375 MB/s | no |
| Enlarge the receive buffer of a new connection with `SO_RCVLOWAT` (a loaded 8-core machine, two runs) | first 150 MB in 3.6 and 6.1 s | 0.95 and 1.0 s | yes |
| All, with a drive of 600 MB/s; the block server was improved in between as well | 282 to 342 MB/s | 423 to 442 MB/s | |
| The same with files of 1 GB | 269 to 318 MB/s | 399 to 427 MB/s | |
| The same with files of 4 MB | 191 to 202 MB/s | 265 to 296 MB/s | |

The first guess was contention for the GIL, and the planned fix a separate sending process. The profile showed 72% of the
samples in one `write` call instead: faults for new page cache. Removing those saved CPU time and gained no rate, because
the sender was the next limit. That one was invisible in profiles: `ss -ti` showed new connections limited by the receive
window for half of their busy time, with no retransmission.

A reused file has its full size from the start, so the tags file now records how far a read came.

With a drive of 400 MB/s the drive streams 94 to 96% of the time. The rest is about 12 ms between two files, in which the
simulated drive, unlike a real one, does not fill its buffer. That is why the mover's limit is measured with a faster drive.
On 8-core machines whose kernel reclaimed idle memory in the background, rates were 150 to 260 MB/s before the receive buffer
change, and were not measured after it.

## Fills

One server coordinates a file's fill: it reads the data blocks, computes parity, and writes both locally. Letting every
server pull its own blocks would save one local copy, but parity would have to cross the link; it was not built.

| Change | Before | After |
| --- | --- | --- |
| Repeat a fill elsewhere once its coordinator has received under half of the median server's bytes (one server a site at 2%; one run on a loaded machine) | 88 MB/s | 304 MB/s |
| Give a fill's blocks 1 s of slack (stampede benchmark, one run) | 1.30 bytes into a site for each distinct byte | 1.16 |

Both were made in one commit, and each is listed with the figure that it aimed at. The old rule waited for three times the
duration of a fill's peers, 11 s here. Blocks that were due at once looked late behind the fill's own queue, so every
coordinator spent its whole hedging budget on the busy link.

Fills are also paced at 60% of their coordinator's rate, and those up to 32 MiB no longer ask each server what it has. The gain of
neither was measured. Pacing and slack cost little: 80 MB in 2 MB files cross a 24 MB/s link in 4.5 to 5.1 s with both, 4.4 to
5.0 s without pacing, and 4.5 to 4.9 s without slack. A fill costs all servers together 6.6 to 10.8 CPU-s/GB, which includes TLS at both ends and new page cache;
that is about twice the sum of its terms, and the rest was not profiled.

## The cost of a small piece

Smaller blocks (`small-files.md`) doubled the number of pieces. A paced piece of 256 or 512 KiB cost its server 5.0 to 5.5 ms
on a loaded machine, of which TLS and hashing were a tenth. The rest was 26 context switches, and Python code that ran
with cold CPU caches after each. These changes were measured together, side by side with the old code: 3.1 to 3.2 ms and
16 to 17 switches.

- `SO_RCVLOWAT` wakes the server once for a block, not once for each packet.
- `WRITE_PIECE` writes and commits a piece of one block in one request and one thread switch.
- A plain thread pool replaces `ThreadPoolExecutor` and `wrap_future`, and strings replace `pathlib` in a commit.

Not measured alone: a committed piece stays open for its first read, and the scrubber wakes once a second instead of three
times a piece. A mover reports four times a second instead of ten, and probes its spool only after an error; its CPU time
on 2 MB files fell from 13.3 to 18.8 CPU-s/GB to between 9.8 and 11.1. In the main benchmark the servers still take about
260 CPU-seconds, against 229 with large blocks (single runs).

A mover now creates a spool file at its first chunk, while the drive streams. The gaps between reads in the main benchmark
fell from 1.8 to 1.45 s a drive (one run each). Letting the simulated drive read ahead across files would hide the rest, but
would change the hardware and not the product.

With 4 MB files one mover reaches 328 to 349 MB/s, against 298 to 338 for the old code in alternating runs: no clear gain,
and below the target. Its drive thread is busy nearly all the time, with no dominant term: writing 15%, hashing and tags 20%,
opening files 12%, the ledger 5%, the simulated drive a quarter. Each of its system calls also waits for the GIL, which the
sending thread holds. A separate sending process is the next thing to try.

## The gap between files, and requests for each file

A drive idled 4.1 ms between two files of 2 MB: 1.7 for the last chunk, 1.6 for the round trip through the event loop, and
0.8 for the ledger and the checks. Each file also cost a mover's report, an etcd commit, and one request to each of its
servers for each inspection.

150 files of 2 MB were recalled by three drives and then filled to a second site, with the versions side by side on a loaded
8-core machine, once. The three changes ran together; each is listed with the figures that it aimed at.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| The drive's thread calls the scheduler itself, under a lock | Mean gap | 6.1 ms | 3.4 ms |
| A streaming mover reports every 0.8 s, and at once only for the last file of a request | Broker, movers: CPU-s of the recalls | 1.54, 3.57 | 1.06, 3.15 |
| Inspections start at multiples of 1 s, or of 0.25 s while fills queue | Agents, servers: CPU-s of the fills | 1.79, 6.41 | 1.24, 5.76 |
| | The same of the recalls | 1.76, 4.59 | 1.22, 4.27 |

A third version added a GIL switch interval of 0.1 ms, which cut the gap to 2.4 ms and was kept, and `SCHED_BATCH` for the
disk threads, which saved 4% of the servers' time and was not. A server's remaining profile is flat: 45% kernel, of which
fsync is 8 to 12 points, and 38% interpreter.

With 4 MB files and a drive of 600 MB/s, drive use rose from 48-56% to 60-66%, but the rate did not: 284 to 329 MB/s before, 272
to 328 after (three alternating runs on 8 cores of a 32-core machine, whose other cores were busy). The limit moved to the sending
thread, which ends 2 to 4 s after the drive. Half of its time is TLS and socket writes.
