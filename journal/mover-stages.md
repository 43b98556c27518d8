# The stages of a tape read

## Problem

At full size a drive read 303 to 336 of 400 MB/s inside files. One thread read, wrote the spool, and hashed.
`python -m benchmarks.recalls.streaming` shows the same when its whole testbed shares three cores.

## Roofline

400 MB/s leave the drive's thread 2.5 s for each GB. Alone, the simulated content takes 0.03 s, adler32 0.01, the tags 0.10, and md5 1.6.
The thread used 1.1 CPU-s/GB, and released the GIL about 14 times for each chunk, 9 of them in the simulated drive. Of the mover's 2.9 CPU-s/GB,
16% allocated page cache and 10% was `futex`.

## The design

A thread that only reads would break promise 4: a chunk in a queue is lost in a crash, and the tape log has it. So the drive's thread writes
each chunk to the page cache, followed by the file's length. That record names the boot, since a power loss can keep it and drop the data.
After a crash the untagged chunks are hashed from the file, and the archive's checksum covers them. Another mover can fetch them too,
because a full disk can refuse the tags of chunks that the drive has already delivered. A disk of 0.3 has no length records, and needs none.

Not built: a ring in shared memory with `O_DIRECT` behind it. It saves the page cache, but every delivery from the spool would then read the disk.

## Measurements

Files of 500 MB, with the whole testbed on three cores of a busy machine and its directory in tmpfs. Each cell lists alternating runs.
The machine's load moved the rates by up to 80 MB/s between series, so compare only within one.

| Series | Version | Inside a file, MB/s | Between files, ms | CPU-s/GB |
| --- | --- | --- | --- | --- |
| 1 | Before | 337, 319, 319 | 19, 16, 18 | 3.03, 3.24, 3.36 |
| | All changes, with batches of 20 ms | 394, 368, 380 | 26, 33, 28 | 2.12, 2.26, 2.22 |
| 2 | The same | 388, 346, 328 | 26, 41, 52 | 2.15, 2.53, 2.64 |
| | With the former GIL switch interval, 0.1 ms instead of 1 ms | 368, 358, 361 | 47, 31, 41 | 2.63, 2.63, 2.60 |
| | With batches of 5 ms | 362, 329, 367 | 39, 51, 32 | 2.47, 2.66, 2.30 |
| | **Without the hashing stage** | 394, 374, 362 | 8, 10, 16 | 2.05, 2.15, 2.25 |
| 3 | Final, with batches of 4 MiB | 367, 321, 277, 348 | 30, 28, 28, 25 | 2.30, 2.04, 2.40, 2.02 |
| | Without the hashing stage | 324, 329, 291, 332 | 12, 11, 13, 9 | 2.23, 2.12, 2.23, 2.08 |
| 4: the mover alone on two cores, a drive of 3 GB/s | Before | 600, 584, 615 | 13, 15, 9 | 3.50, 3.58, 3.44 |
| | Final | 541, 627, 541 | 6, 5, 7 | 3.20, 2.69, 3.19 |
| | Without the hashing stage | 596, 741, 683 | 5, 4, 4 | 2.97, 3.03, 2.52 |

**With adler32, the hashing stage gained nothing here**, and it lengthens the gap between files, in which the last batch is hashed.
The gain comes from the switch interval and from allocating less page cache: deleted files are now reused up to the spool's capacity,
and a file that only its present job needs is not kept. "Before" already kept such files, which 0.3 did not. I did not measure these two alone.

The stage stays for slower checksums. Without senders, and with an unlimited drive:

| MB/s | adler32 | sha256 | md5 |
| --- | --- | --- | --- |
| One thread | 2,058 to 2,542 | 923 to 1,106 | 507 to 557 |
| Batches of 20 ms, up to 128 MiB behind (another series) | 1,440 to 1,460 | 833 to 901 | 488 to 520 |
| Batches of 4 MiB, up to 32 MiB behind | 2,098 to 2,142 | 1,200 to 1,229 | 612 to 649 |

In the first version, a drive that reached the limit waited for the whole batch, so the stages took turns.
Files under 8 MiB are hashed on the drive's thread. With 4 MB files on the three cores, the drive gave 127 MB/s before and 152 after, in one run each.

A sender now loads eight spool blocks in one call on a thread. `RWF_NOWAIT` always fails on tmpfs, where each block cost an exception
and a thread switch: 0.52 to 0.65 CPU-s/GiB before, and 0.27 to 0.39 now. On cached ext4 it rose from 0.20 to 0.26, of which the event loop has 0.02.

## What stands in the way

These are single runs on 32 idle cores, with batches of 20 ms and before the senders' batches:

| Benchmark | Result |
| --- | --- |
| `recalls.streaming` | 390 MB/s inside a file, 383 from the mount to the last read, 24 ms between files, 4.3 CPU-s/GB |
| `goodput --scale cold-job` | 2 s lost inside files, beside 110 s of streaming: 393 MB/s. 1.19 times the tape time. |
| `goodput`, seeds 1 to 3 | **47, 47 and 25 s lost inside files**, beside 153, 149 and 146 s: 304 to 342 MB/s. The mover took 274 to 342 CPU-s, against about 260 for 0.3. |

So the target holds beside one stream, and **not in the main benchmark**. There the mover also empties its spool in bursts, to 40 servers with a thread each.
I infer that those bursts saturate the GIL, for which the drive's thread queues about a dozen times a chunk. Three cores cannot show that, and I have no profile of it.
The longer switch interval may make it worse.

The next step was [a sending process](send-process.md), which reads the spool and shares no GIL with the drive. A process for the drive instead would go on reading while
its mover is paused. Making the simulated drive keep the GIL would raise the figure, but the real backends release it too.
