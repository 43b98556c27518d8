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

## Fewer page faults and GIL switches

On one idle virtual machine with 8 cores and 32 GB, which holds the default size only for `fill`. "Before" is one run, and
"after" three. Single runs of `staging` differ by 10 points.

| Benchmark | Before | After | What remains |
| --- | --- | --- | --- |
| `staging --file-count 3` | 59% | 75, 64, 66% | Page faults in the host, for the spool and the disks' images. With a process that touches memory beforehand and frees it on demand: 92.7, 92.4, 86.2%. |
| `fill` | 59%, 71% | 69, 70, 70% | Of 4.4 s in a traced run, the link takes 3.4, the submission and connections 0.4, the first load and TCP's slow start 0.3, and the last run and the seal 0.3. 80% allows 4.0 s. |
| `outputs --file-size 250MB` | 44% | 53, 52, 49% | CPU time. With more cores, the parity on the link would still limit it to 77%. |
| `rebuild --file-size 600MB`, MB/s | 42, 53 (two runs, with earlier probes already) | 77, 67, 65 | 2 to 3 s pass before the first write, then about 125 MB/s. Readers and copies share 49 MB of buffers a disk, so a seek moves only 4 MB. The slowest reader waits 5.0 to 10.9%, against 5.3 and 6.3% before. |

| Change | Its own figure | Before | After |
| --- | --- | --- | --- |
| Servers write runs from reused slots with `O_DIRECT`, without a thread switch for each block | `staging`: the servers' CPU seconds, reads included; of the drive | 52; 59% | 27; 76% |
| pyOpenSSL encrypts a block in one call | the mover's user seconds; of the drive | 11.1; 76% | 8.4; 80% |
| One call for the headers, and room for a whole block in the socket | 12 files of 400 MB: the drive thread's context switches; of the drive | 77,000; 63, 72% | 51,000; 78% |
| A fill's parity starts after its data | `fill` | 71% | 72, 73% |
| Half as many slots, because they cannot be reclaimed under a memory limit | `fill` | 72, 73% | 70% |
| A rebuild on every server, with its reads due at once; the loading of runs changed in between | `rebuild` | 42, 53 | 70 |

These gained nothing, and were not kept: sending from the event loop without threads (64%, ending 4.5 s after the drive), a GIL
switch interval of 2 ms (77 against 78%), a higher CPU priority for the mover (68%), and one more spare spool file (68%).
With that priority, staging reached 61% beside a disk at 20% and 70% beside a host that was down for 10 s, and ended 0.8 and 2.0 s
after the drive.

**One cold job.** `goodput --scale cold-job --set run_time=30`, before these changes, took 51.7 s for 35.6 s of tape. The last task ran
for 12.9 s, and started 1.1 s after its last tape byte (0.5 to 0.85 s while workers are free). The drive lost 1.2 s, saving and
completion took 0.7 s, and the submission 0.1 s. At the full size, the last task alone is 0.11 of the 0.15 that the target allows.
Its eight workers read exactly at the drive's rate, so each task's start-up also accumulates as a backlog.
The changes gained nothing measurable here: 51.7 and 54.6 s before, 58.0 and 53.7 s after. The drive lost 1.2 to 7.9 s, more in
the runs in which every process needed more CPU time. The full size was not run.

## Mechanisms that had to earn their place

| Mechanism | Without it | Decision |
| --- | --- | --- |
| Small outputs through the agent | [2.7 times the round trips](small-outputs.md) | Kept. |
| The gateway's TLS transport | Two alternating runs of `interfaces --workload sequential`: libcurl takes 1.03 and 1.08 s a GB instead of 0.90 and 0.85; `http.client` 1.53 and 1.28 instead of 1.36 and 1.26. | Kept for downloads with curl. Neither goodput benchmark uses the gateway. |
| Layouts without parity | No code placed a replica in one any more. | Deleted. Stored replicas in them are now restriped. |
| The page store, relays, substitutes | See [one read-ahead](one-read-ahead.md). | Already deleted. |

## Wrong guesses

- We expected encrypting straight into the socket to halve the cost of uvloop's TLS. In CPU-s/GB on loopback, twice each: uvloop 0.96 to
  0.98, `SSLSocket` 0.86 to 0.90, with `TCP_CORK` 1.01, pyOpenSSL with it 0.72 to 0.88. The gain is in parallelism only.
- Keeping every delivered spool file for reuse, up to 5% of the disk, helped to fill a disk that five movers shared. Spares now expire after 10 s.

## The rules at commit 6b7a550a

Recalls and saves use one writer (`transfer/write/writer.py`). It computes parity, and sends each server its blocks in
stripe order. A slow server that parity covers delays nobody: the replica is sealed without it, and its piece follows
within 30 s or is repaired.

For a fill, a repair or a restripe, the agent makes one block server the coordinator:

| File | Who moves the blocks | Bytes on the link for each byte |
| --- | --- | --- |
| Above 32 MiB, with a source of the same stripe width | Each server fetches its own piece. The pieces that suffice for reading go first. | 1.25 for 8+2 |
| Above 32 MiB, with another width | Several servers each read, encode and write some runs; one, if many fills are waiting. | 1 |
| Smaller files, and blocks that no source has | The coordinator reads or reconstructs them, and writes them to their servers. | 1 |
