# Benchmarks that can detect thrash, the stampede and idle drives

An amplification of 1.00 means nothing unless the same workload can give another figure. So each benchmark of
`benchmarks/recalls/` also runs a control with the same tape, workers and measurements: a plain LRU cache that recalls at
submission, merges nothing and pins nothing. Patching the broker instead would have tied the control to its internals.

Seeds 1 to 3:

| Figure | Control | costage |
| --- | --- | --- |
| Thrash at 50% of the cache, tape amplification | 1.00 | 1.00 |
| At 70% | 1.64 to 1.68 | 1.00 |
| At 95% | 1.88 to 1.91 | 1.00 |
| At 200% | 1.94 to 1.96 | 1.00 |
| Stampede, tape amplification | 16.4 to 17.5 | 1.00 |
| Stampede, mounts a cartridge | 10 to 15 | 1.00 |
| Stampede, bytes into the worst site for each distinct byte | 4.6 to 5.4 | 1.09 to 1.25 |
| Drive efficiency | 0.36 to 0.48 | 0.84 to 0.92 |

- LRU thrashes well below a full cache because running jobs refresh their files while staged ones age. A single burst of jobs
  would not show that, so jobs keep arriving as fast as they end.
- A drive's busy fraction does not detect the failure: the control's is 0.75 to 0.92, and costage's 0.97 to 0.98. The figure is
  therefore the least drive time over the time taken. It misses 0.90 on two seeds, through 1.19 and 1.25 mounts a cartridge.
- A mover sends parity over the link, which is up to 1.14 of the bytes into a site. The rest was not traced.
- The job that takes 90% of a cache first had 60 files of 13 MB, and was refused on one of three seeds: a server holds only 100
  blocks here, and such files spread too unevenly. With 12 files of 68 MB it runs on all three. The product did not change.

With the smaller blocks of `small-files.md`, that job has 60 files again and runs on all three seeds. With the paced fills of
`staging-pacing.md`, 1.08 to 1.12 bytes enter the worst site for each distinct byte. Computing parity at the destination
would remove most of the rest, at the cost of one more local copy of each byte; it was not built.

## The rules at commit 6b7a550a

The testbed's library (`costage.testbed.tape.TapeLibrary`) is a directory that all drives share.

- A cartridge is in one drive at a time. A mount takes `mount_time`. Another drive may take a cartridge whose own
  has been paused or stalled for 5 s.
- A read of a file that has moved to another cartridge is deferred, and one of a file on no cartridge fails.
- A read that does not continue at the head's position takes `seek_time` first. Positions are file sequence numbers.
  Streaming past a gap takes its size over `rate`, which the log counts as `seek_time`.
- A drive streams at `rate`, at most 0.25 s ahead of its consumer.
- The log has one `mount` event a mount, and one `read` event for each MiB that reached the consumer. Besides the
  documented fields, events have `duration`, and reads `seek_time`. After 0.1 s in which the buffer was full, a read has
  `thread_times`: the seconds for which the drive's thread ran, queued for a core, or was blocked. A transfer that a crash interrupts has no event.
  `costage.testbed.tape_log.summarize_tape_log` computes amplification and repeated reads.
- Each drive writes to a cartridge of its own, and logs a `write` event for each block. `TapeLibrary.corrupt_writes` flips a bit in a file's next writes.
- Content is a copy of a local file, or `module:function` of `(path, offset, length)`. The default,
  `costage.testbed.tape_content.generate_content`, differs by path and offset; `matches_content` checks it.
