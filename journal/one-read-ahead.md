# One read-ahead for every scan

## The problem

On hard disks, sparse readers cost a seek for each range (B5). Readers that wait for each read lost 27 to 96% of their time
(B8, A26), and the mount predicted only some TTrees (B9). The client judged servers by reply times, which on a hard disk
vary by a whole run's 90 ms. A read could be answered from seven places.

This entry supersedes the designs in `prefetching.md`, `start-up.md`, `substitutes.md`, `hot-files.md` and
`steering-and-hedging.md`, the direct reader of `read-efficiency.md`, and the baskets of `mount.md`.
[Page cache fills](page-cache-fills.md) and [scan waits](scan-waits.md) supersede its stores and its results, and
[mounted scans](mounted-scans.md) and [interleaved scans](interleaved-scans.md) parts of those.

Unless stated otherwise, each figure is one run on an idle 8-core virtual machine, so small differences mean nothing.

## Design

- A detector sees only offsets. For a scan, the planner fixes each block's route when it asks for the load, and the reads
  follow those routes. So avoiding a disk costs no disk time.
- Ranked states replace predicted times: healthy, slow, avoided, silent, failed. A hedge on a late reply would cost eight
  seeks whenever a healthy disk is inside a run. A ping costs none, and tells the cases apart.
- Loads start at 3 stripes and grow by a quarter of the scan. By arithmetic, with 16 workers on each disk of a row, the last
  worker's start-up wait is 1.4 s with whole runs, 0.95 s with 2, 2, 4, 8, 16 stripes, 0.75 s with 4, 4, 8, 16, and 0.44 s so.

## The mount

At 50 MB/s in ranges of 63 kB, a wait of 5% allows 63 µs a read. A request that our mount answers from its buffer takes 300 to
750 µs, and a hit in the page cache 20 µs. So the mount stores its read-ahead with `NOTIFY_STORE`, and leaves holes to learn where
the reader is. `mount.md` had rejected that: a store waits for a locked page and cannot be killed. The risk remains for a
mount that is killed in that millisecond; the supervisor then aborts the connection. Filling the cache by
`POSIX_FADV_WILLNEED` would cost eight requests a MiB, and was not built.

One mount for all workers of a machine would have to move up to 500 MB/s for each under one GIL, so there is one for
each 50 MB/s. That was decided by arithmetic, and not measured alone.

| One worker, after its first request | Local file | Mount |
| --- | --- | --- |
| Sequential, 1 MiB | 1.1% | 2.5%: the kernel's copy from 4 KiB pages takes 0.41 ms, against 0.22 |
| Sparse, 35% | 1.8% | 3.0% from flash, 3.6 to 5.5% from hard disks |
| Sparse, 10% | | 8% |

So the target of 2% is missed on the mount. A sparse worker's first file also costs 0.14 to 0.35 s, and 0.64 s from 30 ms away.

## What was switched off

Commit 7cb7a7d, one job of 40 workers at 0.4 MB/s with files of 2 MB, nine servers of 12 MB/s, and a link of 28 MB/s and 40 ms.
The machine was half busy. The cells are the slowest worker's wait. The whole benchmarks were not run for each mechanism.

| Mechanism | Case | With | Without | The new path | At full rate |
| --- | --- | --- | --- | --- | --- |
| Heads | Remote, sequential | 0.6% | 2.9% | 6.7%, 8.3% | Inactive above 6 MB/s |
| Parts smaller than a block | Remote, sequential | 0.6% | 0.6% | the same | Inactive above 4 MB/s |
| Start pacer | Remote, sequential | 0.6% | 2.8% | the same | Not measured |
| | Remote, sparse | 2.6% | 4.2% | 3.5% | |
| Page store | Local, sparse | 1.4% | 0.9% | 1.4% | Inactive above 64 MiB a file |
| | Slow server, random | 2.4% | 2.2% | 2.4% | |
| Launch probes | Slow server, random | 2.4% | 2.2% | 2.4% | Not measured |

None saves 10% of a job's time, so all are deleted. Together they did keep short, slow, remote sequential jobs under 5%, and the new
path does not: their first blocks are a burst of 10 MB on that link.

The whole benchmarks were run only after the deletion, on the release with one mechanism off, seed 1 and no tasks, on 8 slow cores
that peak at over 90%. The cells are the fraction of the bound, in percent. The one-machine scale does not fit there, so
`development` stands for the full rate.

| Off | `small-files` | `development` |
| --- | --- | --- |
| Nothing | 50.6, 43.7, 46.8, 49.4 | 7.4, 1.9, 0.0 |
| Heads | 44.4 | 1.8 |
| Launch probes | 44.6 | 0.0 |
| Start pacer | 50.9 | 1.8 |
| Parts smaller than a block | 32.4, 46.4, 50.6 | 3.8 |
| Page store | 43.2 | 3.7 |
| Relays | 28.5, 54.8, 48.7 | 1.7 |
| Substitutes | 37.3, 51.1, 54.0 | 2.0 |
| Layouts without parity | 46.7 | 1.8 |

No median differs from the unchanged release by more than the spread of its own runs. The three lowest figures were consecutive
runs, and did not repeat.

These were decided on earlier entries' figures:

| Mechanism | Gain | Decision |
| --- | --- | --- |
| Relays | 6.2 s to 1.8 s for 300 readers of one 1 MB file, on servers of 25 MB/s | Deleted: at 10 Gbit/s the same 150 MB take 0.12 s. |
| Substitutes | 19.7% to 13.3% for random readers, only on data that is read again | Deleted: scans avoid a disk for free. |
| The basket parser | Fewer bytes than the span, for TTrees that it recognized | Deleted: the span serves every format. |
| The direct reader, a second protocol client | Nearly twice the rate of one unpaced reader; nothing at 50 MB/s | Deleted. One cached reader now gets 54% of a raw socket, which misses the target of 70%. |
| The gateway's TLS transport | 1.4 to 0.9 s a GB for an HTTPS download | Kept. |

## Results

`python -m benchmarks.disks waiting --file-count 3 --file-size 600MB`, which is far below the admitted load. A sparse worker
runs for only 4.2 s, so its start is most of its wait. The runs are of several commits during this work.

| Slowest worker | No fault | Slow disk | Host down |
| --- | --- | --- | --- |
| Sequential, API | 0.9% | 0.6% | 0.9% |
| Sequential, mount | 4.4% | 4.3% | 4.8% |
| Sparse, API | 3.3%, 5.2% | 5.1%, 7.5% | 6.6% |
| Sparse, mount | 11.5%, 14.1% | | 11.6% |

From 30 ms away with 0.1% loss (`remote --file-count 2 --link-rate 625MB/s --faults none`), sequential workers wait 1.6% (API) and
5.1% (mount), and sparse ones 11.3% and 23.2%. We did not separate loss from the shaper's own limit of about 340 MB/s.

Unpaced readers on five disks with files of 500 MB get 162 MB/s a disk, and sparse ones 58.5; that machine was not idle.

`python -m benchmarks.reading.formats` reads a third of the columns of 1 GB, and computes in turn, without a reservation:

| Time against a local file | fsspec | Mount | fsspec, 30 ms | Mount, 30 ms |
| --- | --- | --- | --- | --- |
| TTree in a subdirectory | 1.02 | 1.22 | 1.49 | 2.74, cause unknown |
| RNTuple | 1.03 | 1.09 | 1.27 | 1.56 |
| HDF5, whose local run was slow | 0.93 | 0.93 | 1.01 | 0.92 |

When a link drops to 5%, sequential readers do not wait, and sparse ones are on rate after 0.75 s. Random ones wait 0.8 s in all,
the last of it after 11 s. Before three late servers counted as a late link, the waits were 0.6 s and 1.6 s, over 5 s.

A paused server costs a paced reader 1 ms, and an unbuffered read up to 101 ms. A worker takes 120 MB at 50 MB/s, and 171 MB at
200 MB/s. Paced reads cost 1.3 CPU-s/GB in the servers and 1.8 on the workers' host, against a target of 1.0 in all.

## What failed

- A vector read that began before its scan gave a load a negative length, and the loop never ended.
- uproot opens the file for each page of an RNTuple. Keeping only established scans across a close made it 9 to 17 times
  slower than a local file from 30 ms away; the detector's candidate must survive too.
- In a file of 2 MB every forward jump looked like a scan: remote random readers waited 39%. With gaps limited to 1/32 of
  the file, and no scan from a later read at offset 0, they wait 4.7%.
- The next file's copy of a vector scan lost its share of vector bytes, and fetched whole files: 33% against 3.5%.
- A late ping on a briefly full link made slow readers reconstruct, at eight times the bytes: 18% against 7 to 8%.
- After a failover, parity waited at the server behind later runs of the same piece, and sparse readers waited 50%.
- The first version counted none of the bytes that a worker took from the page cache.

## The rules at commit 6b7a550a

Reads that move forwards are a scan, however sparse and whatever the file's format. The client chooses k servers of the
row, and has them load the scan's next runs into memory.

| Access | Recognized from | Servers load | The client fetches |
| --- | --- | --- | --- |
| Sequential | The first 64 KiB of a file, or two adjoining reads and 2 MiB inside it | 2.5 s ahead | Whole blocks, 1.5 s ahead |
| Sparse, one range at a time | The fourth read, or the seventh inside a file | The same | The same, gaps included |
| Sparse, with `read_ranges` | The first call, or the second inside a file | The same | The pages of each call, when it is made |
| Random, or with gaps above 4 MiB or 1/32 of the file | | Nothing | The 4 KiB pages of each read |

So a sparse reader costs the disks its whole span. It costs the network that span too, unless it uses `read_ranges`; such
a reader should compute on one call's data while it waits for the next.

Read-ahead starts small and grows with the scan. It continues into the next files of `COSTAGE_FILE_LIST`, and on a job's
mount into the worker's next task. Without a reservation, it ends 48 MiB of the reader's own bytes ahead. A scan survives eight random reads, and a close if the file is opened
again within a second. A handle follows up to eight interleaved scans, each from its twelfth read. The handles that read
one file through a mount's page cache share their scans and buffered blocks.

While a task's program starts, the servers load the first 1.5 s of its first file. A job's mount puts them into the
page cache, and has 1 s more loaded. A program that scans its files repeatedly gets read-ahead from the last into the first. After a sparse first
pass, 0.3 s of that are read in case another follows, or 1.5 s on a mount. A mount expects as many passes as its
previous task made; during its first task it also buffers up to 96 MiB of the next one.

A job's workers start together. So for its first 10 s, a process fetches from another site in deadline order, at its
share of the link's unbooked rate, of which it can save 0.15 s; tasks are exempt. A worker below 2.6 MB/s buffers parts of blocks, down to 64 KiB.

All handles of a process share a buffer of 128 MiB for each of its workers, and of at least 512 MiB in a mount.
`COSTAGE_READ_AHEAD=32MiB` changes the total.

Up to 300 MB/s of span, a job's mount fetches a run at its own site whole, once that is within 1.5 s, so that servers need not hold it.
The mount copies up to 192 MiB ahead of a reader into the page cache, and leaves holes whose requests show where the
reader is. Between them it assumes that a worker keeps its rate. A page that the kernel evicts before its read comes
from the buffer. The first 96 MiB of a file's next pass stay mapped until it starts, so that a program which evicts the
pages behind it does not evict them.

Each request says when its data is needed, given the reserved rate and the data that the worker is still processing. A
worker's deadlines are earlier by the time that it has waited in about the last 8 s, up to 2 s, so that no worker collects
the delays of several queues.

A process with one worker lowers Python's switch interval to 0.2 ms, so that a thread that holds the GIL does not stall
the I/O thread.
