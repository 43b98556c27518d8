# Recalls and saves at the rate of drives and links

## The problem

Release 8d81a88 staged 2 GB files beside readers at 58 to 64% of the drive's rate, and finished 14 to 18 s after the last
tape read (B13). A mover sent nothing until it had the whole file, and then did everything in one thread. One writer of an
output got 167 MB/s (B14).

**Roofline.** With 8+2, a drive's 400 MB/s are 500 MB/s of TLS, and each thread has 2.5 CPU-s/GB. The terms alone, in CPU-s/GB:
tags 0.18, parity 0.29, TLS with the socket 1.2, a write to used page cache 0.1 to 0.3. A write to new page cache takes 0.25 to
0.65, but 2 to 4.5 in a virtual machine whose host takes back free memory.

## Changes

All figures are single runs on virtual machines with 8 cores, which also ran the servers, the disk models and the link. **A** was
shared with other work, and **B** was idle but had slow new memory. No run was made on an idle machine with enough cores.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Send during the read, commit after the checksum | A at a load above 20, flash, 3 x 400 MB: the mover's CPU-s/GB; MB/s | 4.5, 4.1; 154, 94 | 4.0, 3.3; 185, 145 |
| A sending thread for each busy connection | A, 2 x 1 GB: CPU-s/GB of the event loop; MB/s | 2.3; 236 | 0.65, 0.8; 240, 326 |
| | B, `outputs --file-count 1 --file-size 2GB`, MB/s | 102 | 150 |
| | B, `staging --file-count 3 --file-size 1GB`, of the drive | 51% | 53% |
| Threads allocate the spool's page cache ahead of the drive | the same | 53% | 63, 69%; 46 and 82% in two runs that we traced briefly |

With all of them, on A at a load of about 4:

| Case | Result |
| --- | --- |
| Flash, 30 ms, 3 x 400 MB, twice in a row | 350 and 370 MB/s; the mover takes 4.1 and then, with reused spool files, 2.7 CPU-s/GB; the servers 3.0 |
| `staging --file-count 6 --file-size 400MB` | 86% of the drive, 0.3 s after the last read; cores 88% busy; the slowest of 10 readers waits 6.9% |

`outputs --file-size 150MB` gave 204 MB/s on B before the threads, with the cores 83% busy. It was not repeated.

## Decisions

- **The checksum gates the commit.** Servers already keep uncommitted blocks invisible, so only the mover's shell changed. A send
  belongs to one attempt at the read, so the blocks of a failed read cannot be committed by a later one.
- **The drive still writes the spool itself.** A queue in memory would hide every delay, but a crash would then lose bytes that
  tape has delivered. The page cache is the buffer, and fsyncs and deletions run in other threads. The 11% of
  `second-recalls.md` was measured with the spool on the servers' disk; we did not measure fsyncs on a spool disk of its own.
- **A task for each piece** replaces the writer's second pass, which appended a straggler's blocks out of order and so broke its runs.
- **A save sends its parity over the link,** so it cannot exceed 80% of the link's rate. Acknowledging without parity would lift
  that, and would leave an output without redundancy at one site just after `close()`. A save also first writes and
  checksums its local file, which takes 1.1 to 1.5 s/GB and is not overlapped, because the program may still seek.

## Wrong guesses

- We expected encrypting straight into the socket to halve the cost of uvloop's TLS. In CPU-s/GB on loopback, twice each: uvloop 0.96 to
  0.98, `SSLSocket` 0.86 to 0.90, with `TCP_CORK` 1.01, pyOpenSSL with it 0.72 to 0.88. The gain is in parallelism only.
- Keeping every delivered spool file for reuse, up to 5% of the disk, helped to fill a disk that five movers shared. Spares now expire after 10 s.
