# Single-figure benchmarks on hard disks

## The problem

The earlier benchmarks of stragglers, remote readers and movers read files of 2 to 150 MB from memory, at scaled-down rates,
and some replaced the read planner's policy from inside. They could not show faults B1 to B16, nor outlive a rewrite of the read
path. `benchmarks.disks` replaces them; [its method](../docs/disk-benchmarks.md) is in the docs, and the old ones are in 8d81a88.

## Figures of 8d81a88 and XRootD 5.9.2

Three runs on a virtual machine with 32 AMD EPYC cores and 128 GiB, with [this testbed](hard-disks.md#hosts). To save machine
time, up to four benchmarks ran at once on separate sets of 5 to 26 cores, which were at most 72% busy, and some had smaller
files than the default. Repeat these options for a comparison.

| Benchmark and options | 8d81a88 | XRootD | Roofline |
| --- | --- | --- | --- |
| `sequential --file-size 750MB`, MB/s a disk | 67.9, 65.9, 67.0 | 188.5, 187.3, 189.1 | 200; 175 with a 12 ms seek for each 16 MiB, 156 for each 8 MiB |
| `sparse --file-size 750MB`, MB/s a disk | 39.7, 39.1, 39.4 | 54.9, 54.9, 55.0 | 70; 61 in runs of 16 MiB |
| `straggler`, run time, alone on the machine | 45.3, 46.1, 45.3 s; revoked | 27.6, 27.4, 28.7 s | 10 s, at 64% of the disks' rate |
| `waiting --file-size 500MB`, slowest wait | 99.8% in each; all 12 jobs revoked | | One first read: 0.2 to 0.3% of 10 s. On the mount, see below |
| `remote --file-size 500MB` | 98.5, 98.5, 98.6%; 5 of 12 revoked | | Three round trips and that read: 1.1% of 10 s |
| `random --file-size 500MB` | 91.7, 92.5, 93.0%; revoked | | Two seeks of 5.5 ms or more a read: 62 MB/s a disk, or 12 workers. It admits 35 |
| `cpu --file-size 750MB`, s/GB | 2.98, 3.35, 3.13, of which servers 0.93 to 1.05; revoked | | 0.3 for a raw socket, before the page cache and the hashes |
| `staging --file-count 5`, of the drive | 59.1, 57.9, 63.7%; readers wait 12 to 15% | | 100%; 87% if a file is sent only after its last byte is read |
| `fill`, of the limit | 15.4, 15.5, 15.4% | | 3.2 s on the link |
| `outputs`, of the limit | 74.6, 72.7, 71.8% | | 16 s on the link; 89% if the parity of 8+1 crosses it, 80% for 8+2 |
| `rebuild --file-size 750MB`, MB/s | 12, 16, 12, unfinished; readers wait 60 to 66% | | 310: the 2.8 GB/s that readers leave, over 9 disk bytes a byte |

The slowest worker's wait in each case, in percent, as the range of the three runs:

| Workers | Slow disk | Slow interface | Host down | Remote: slow disk | Slow interface | Host down |
| --- | --- | --- | --- | --- | --- | --- |
| Sequential, API | 93 to 96 | 93 to 94 | 99 to 100 | 12 to 16 | 4.7 to 5.0 | 91 to 92 |
| Sequential, mount | 99 to 100 | 93 to 99 | 100 | 19 to 27 | 18 to 19 | 93 to 94 |
| Sparse, API | 92 to 94 | 84 to 86 | 98 | 60 to 64 | 23 to 26 | 92 |
| Sparse, mount | 98 | 97 | 99 | 96 | 96 | 99 |

In `straggler` the release's disks are 85% busy, and move 3.2 to 3.3 bytes a byte at 1.6 MB a seek. Its first three runs exceeded
the 170 s that we had allowed. Two XCache runs of the main benchmark side by side hung three times, probably for lack of memory.

## What the figures say

- **Admission is furthest off.** The release admits 35 local workers, 175 MB/s a disk, whatever they read, and its disks deliver 67
  at best. With a host down, even perfect disks would give only 160 MB/s for each of the ten.
- **Sequential reads move 2.2 disk bytes a byte,** and 4 under 35 workers, where XRootD moves 1.01. A striped file makes each
  disk serve nearly every reader, each with its own read-ahead in the kernel. That is evicted before it is used:
  with 150, 375 and 1,000 MB of memory a disk, the ratio was 2.6, 2.0 and 1.1 (one run each, 300 MB files). **So the release's
  figures above depend on the memory bound,** which was 190 to 500 MB a disk. A host with more would do better; an earlier,
  separate measurement gave 111 to 127 MB/s a disk.
- **Sparse reads on the mount** move 11 to 13 disk bytes a byte, where reading through everything would take 2.9.
- **A worker on the mount reads and works in turn,** so the mount's own speed is a floor: at 1.8 GB/s it waits 2.7%. The
  target of 2% needs 2.5 GB/s for one reader.
- **A fill leaves the disks 7% busy,** and staging ends 14 to 18 s after the last tape read.

## Tuning XRootD

Sparse reads, in MB/s of one disk with two readers of 200 MB files, one run each:

| `read_ahead_kb` | 128 | 4096 | 16384 | 32768 |
| --- | --- | --- | --- | --- |
| Default server | 7.8 | 20.0 | 7.5 | 17.2 |
| `oss.preread 128 qsize 1024` | 55.0 | | 55.4, 55.0 | |

We expected read-ahead to be the setting that matters, and XRootD to stay near 15. With `oss.preread` the server announces the
ranges of a vector read to the kernel, the disk sweeps over them, and **XRootD beats the release by 40%**. A depth of 1024, which
exceeds the ranges in a request, made the server crash with a segmentation fault.
