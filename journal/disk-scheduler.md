# The disk scheduler

Problem: a block server passed each read to the disk as it came, and measured only its sockets. On hard disks, sequential
readers got 111 to 127 MB/s a disk and sparse ones 36 (B5). A disk at 20% reported its full rate (B6), an urgent read reached
the disk last (B7), writeback began at the commit (B14), and the `rotational` flag was not found under btrfs (B15).

All figures are from modelled disks (200 MB/s, 12 ms) in an otherwise idle virtual machine with 8 cores, unless stated.

## Results

`benchmarks.disks NAME --disk-count 5`, which gives each server 294 MB of run buffers. The release's figures are earlier
ones from another machine: neither it nor XRootD was run alternately with these.

| Benchmark | Release | Now | Target |
| --- | --- | --- | --- |
| `sequential`, MB/s a disk | 111 to 127 | 173.4, 175.5, 175.5 | 170 |
| `sparse`, MB/s a disk | 36 | 59.3, 61.0, 61.6 | 58 |
| The same with 10 disks, 500 MB files and 119 MB of buffers, one run | | **137.6** and **40.6**, with the cores 92% and 77% busy | |
| `cpu`, s/GB, two runs | | **3.1, 3.3** (servers 1.3, 1.4) | 1.0 |
| `cached_reads`, one reader over a raw socket | | **54%** | 70% |
| `greedy_readers --duration 15`, one run | up to 5.5% | 0.8, 1.6, 1.1%; sparse on a link **6.5%** | 2% |

The CPU target is missed. On this machine a bare loop of direct reads and sends takes 0.55 s/GB. A server makes one `sendmsg` a
block, at 0.6 s/GB with the testbed's shaping, and about 0.5 s/GB is Python. Not tried: `vmsplice` would save the copy, but a
buffer could then not be reused until the client has read it.

## Results with just-in-time runs

After [run timing](run-timing.md), on 10 disks. The default size of 1 GB files needs more than this machine's 31 GB.

| Benchmark | Runs | Target |
| --- | --- | --- |
| `sequential --file-size 800MB` (217 MB of buffers) | **167.5, 168.0, 169.9**; a few commits earlier **168.2, 160.0**, 170.0 | 170 |
| `sparse`, the same | **56.7, 52.8**, 59.7; earlier **54.6, 55.3, 56.3** | 58 |
| Files of 760 MB with the default size's memory, 5 s after staging, in variants of the present rule | 173 to 178; 58.2 to 60.2 | 170; 58 |
| `straggler --disk-count 10`, alternately with XRootD's 26.4 s | 11.5, 11.2, 11.2 s | half |
| `greedy_readers --duration 20`, the worst case of each run | **2.2**, 1.8, 1.6% | 2% |

The first two rows read 8 to 10 MB a seek, and the third 12. It was measured before writes borrowed run buffers, so the memory is not
proven to be the whole difference.

## Page cache or own buffers; reading through or skipping

`benchmarks.disks.run_loading` has all three designs, outside the server. One run, in MB/s and CPU s for each GB sent:

| Share of each run | Own buffers, reading through | Page cache, reading through | Page cache, skipping |
| --- | --- | --- | --- |
| 100% | 166, **0.55** | 168, 1.46 | 166, 1.52 |
| 35% | 61, **0.94** | 59, 3.44 | 65, 2.53 |
| 2% | 4.3, 2.9 | 4.2, 34 | **13.8**, 3.5 |

The first plan was the page cache, because `sendfile` needs no copy. That guess was wrong: allocating and freeing its pages
costs far more than the copy. Populating a mapping with huge pages was worse still (1.46 disk bytes a byte, 92 to 104 MB/s, on a
busy machine). Own buffers are also exact: writes cannot evict a loaded run. Their cost is that scanned data no longer stays in the
page cache of a host with much memory.

Skipping wins 7% at 35%, but only if all ranges of a run are known ahead, which they are not. So loads read through. Clients send
none for very sparse reads, and those skip.

`RWF_NOWAIT` is no longer the test for cached pages, since a kernel may start a read for it. `mincore` never does.

## What each step gained

Single runs. The first row is from three disks on a shared machine, which was busier before the change than after it.

| Change | Before | After |
| --- | --- | --- |
| `fallocate` for each written run (ext4 interleaved two writebacks), together with a share of the buffers for each scan that loads early | 9.0 MB a seek; sparse 38.7 MB/s, disks 78% busy | 14.2 MB; 61.1 MB/s, 97% |
| A thread's CPU time is not disk time: page faults in new buffers made healthy disks slow, and clients left them | sparse 51.1 MB/s | 60.0 |
| Parity after a failover is loaded ahead of later runs of the same piece | 3 sparse workers wait 50% with a host down | 6.6%, with 49 MB of buffers |

## Run length in little memory

[Run timing](run-timing.md) has replaced these rules.
A simulation of 10 disks with 20 unpaced scans (MB/s of span a disk, sequential and sparse), and of 20 disks with paced scans
at 80% load (the worst wait), one seed. At 58% load no variant waited over 2%.

| Rule | 46 buffers | 73 | 113 |
| --- | --- | --- | --- |
| 1.4 x buffers / scans | 128, 117, 40% | 134, 135, 28% | 162, 160, 9% |
| 2 x buffers / scans | 133, 117, 37% | 160, 144, 17% | 165, 160, 4% |
| Whole runs while they fit | 150, 120, 23% | 159, 140, 10% | 173, 167, 4% |
| **Whole or half runs** | 151, 122, 17% | 162, 134, 9% | 165, 163, 4% |

Equal shares shorten runs too soon. Whole runs lose when slow scans stay on one disk, as they do with rows of 512 MB: 16 scans
in 80 buffers got 126 of 134 MB/s. A further variant, which waited for 16 free buffers, waited 51% even at the lower load.

## One measurement

A rate in bytes calls a healthy disk under random reads slow. So the server compares service times with those of a reference
disk. The same ratio tells flash from a hard disk, under any file system; btrfs itself was not run. Only reads are samples, since
caches absorb writes. Scrub runs keep an avoided disk measured, so nothing returns to health by a timer. The limit: flash at 20%
is still faster than the reference, and shows only in the queue delay.

## Bookings

A worker stays on one row, so a server sees up to an eighth of a job's rate. An allowance of the server's share of the site would
demote honest jobs. An allowance of an eighth would let a greedy job take five times its booking on 40 disks. So servers
allow an eighth, and the agent, which sees the sum, has them fall back to the site's share while a job exceeds its booking.

The first version charged the allowance when an operation ended. Ten reads then started on one token, and a later job got 73% of its
rate in the model. It is now charged at the start, and that job gets at least 98%.

## The rules at commit 6b7a550a

### Order of disk operations

A run is up to 16 MiB that the disk reads or writes in one operation. The server keeps one run, or ten small reads, at the
disk, and a second run only if that is overdue or no job is reading. It orders the rest by class: reserved reads, then fills, recalls and outputs, then repairs, best effort and scrubbing.
Reserved reads follow their deadlines, and admission order once they are 0.3 s late. The other classes take turns by user or job.
While reserved reads run, the other classes also wait as long as the announced runs, in deadline order, would end less than 0.12 s early.
Queued reads that follow each other within 2.4 MB become one operation. One turn in 16 goes to work that is 2 s overdue
(30 s for scrubbing).

An arriving piece is written back in runs, each allocated contiguously. Once the unwritten data reaches half of `run_memory`, runs get shorter
and acknowledgements wait. Blocks wait in up to a quarter of the run buffers (17 to 67 MB) while the announced loads leave more than 16 free,
and otherwise in the page cache. Blocks for an existing piece are then copied into it, run by run in their class's turn.

### Loads

`LOAD` reads blocks with direct I/O into the server's own buffers, which then answer reads of these blocks or of their pages.
Other reads go through the page cache, and read only what they ask for. A load does nothing on flash, or if its blocks are in the
page cache.

Loads that follow each other on the disk and in time form a **scan**, and share runs. A scan holds a loaded block until it has read that
block whole, or pages of a later one or of the last announced one, or has been idle for 1 s plus twice the announced duration. The block stays
readable until its buffer is reused. A hard disk's buffers are allocated as its data grows, and stay allocated.

| A run starts | Condition |
| --- | --- |
| 0.24 s before its deadline, and 18 ms earlier for each buffer that it leaves free | Eight buffers are free. |
| When a read needs it | Eight buffers are free for a reserved read, or it leaves 16 free, or the read is due within 0.24 s. It then takes the buffers of the blocks that are needed last. Without any, the read goes through the page cache. |

The last eighth of the buffers is for reserved reads, and fills and repairs hold at most half. A run that does not fit is shortened, once the disk is idle.
A reserved run, down to five blocks, also ends where the reserved scans need 1.6 times as many earlier blocks as there are buffers.

### Measurement

The server times its reads, scrubbing included, against a reference disk of 200 MB/s and 12 ms a seek. The **speed** is the
reference's time over the measured time, as the median of three samples of 0.15 s. It falls at once when a run is **overdue**: 50 ms
beyond 1.25 times its time at the measured speed, or at the reference's if that is lower. An early run may take up to 3.3 times,
until 0.24 s before its deadline. If an overdue run ends below half speed, the disk stays slow until one is
faster. Before the first measurement, only a reserved run of five blocks or more can be overdue, after 3.3 times. The speed also falls while no read has returned for 0.5 s. A server that becomes slow sends a keepalive to each client that waits for it.

| Figure | Definition | Used by |
| --- | --- | --- |
| Hard disk | A speed below 2.5, whatever the file system or the device reports | Loads |
| Disk rate | A hard disk's speed times 175 MB/s, the reference's rate in runs | Admission |
| Service rate | The configured `rate`, reduced as far as the disk is slower than both that rate and the reference, or to the interface's measured rate | Each reply |
| Slow server | A service rate below half of `rate` | Clients, agents, the broker, metrics |
| Queue delay | The pending disk and send time of the client's class and those above | Each reply |
| Disk time | The time of each operation, without its wait behind others, by job. A job is also charged for loaded blocks that only spare buffers had kept, since more load ends that saving. | Admission, metrics |

A disk that cannot read is slow from its first error. Flash that slows down counts as slow only once it is slower than a hard disk.

### Bookings

A job's rate counts the bytes that it is measured to transfer, including gaps, page padding and parity.
A server reserves an eighth of that rate, or its share of the site if that is larger, since all workers may be on its rows.
The agent adds up each job's disk time and bytes over the site's servers and the last 4 s. While either exceeds the booking by 5%,
each server reserves only its share of the site of that booking, plus 10%. The excess is best effort, so a job that costs more than it booked
starves no other.
