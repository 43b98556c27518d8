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
