# Hosts and modelled hard disks in the testbed

## The problem

Release 8d81a88 was tuned on a testbed where each server had a host of its own and every file was in the page cache. Faults B1
to B16 appeared only on hosts with several disks that seek. We needed such disks on one virtual machine, for costage and XRootD
alike, and cheap enough in CPU time to run 40 of them.

## Where the model lies

| Option | Verdict |
| --- | --- |
| Delays inside the block server | Not for XRootD, and blind to read-ahead, writeback and the file system's layout. |
| A cgroup's limits on operations and bytes | A seek costs the same as a sequential command, so the order of reads does not matter. |
| `dm-delay`, `null_blk`, `nbd`, `ublk` | The kernel that we measure on has none of them. |
| **ext4 on a loop device on a FUSE file** | The real page cache, read-ahead, allocator and journal apply. Needs root. |

`fio`, with direct random reads of 1, 8 and 64 MiB, gets 70, 164 and 193 MB/s. The model has no disk cache, its seek time does not
depend on the distance, and it has not been compared with a real disk.

A loop device accepts 128 commands, so the kernel's scheduler never has a queue to sort. A plain upward sweep in the model would
let one sequential writer hold the head for as long as it writes. The model therefore orders commands by the rules of
`mq-deadline`: batches of 16, two of reads for each of writes, and expiry after 0.5 and 5 s.

## CPU time of the model

CPU s/GB of its process, under `fio` with a 600 MB file, on a busy 8-core machine:

| Variant | First write | First read | Second read |
| --- | --- | --- | --- |
| Replies from a mapping of the image, 1 MiB a command (five runs) | 0.95 to 1.11 | 0.49 to 0.61 | 0.40 to 0.51 |
| `splice` both ways, 512 KiB a command (two runs) | 1.12, 2.19 | 0.63, 0.69 | 0.55, 0.65 |
| **The first, with up to four adjacent commands completed together** (three runs) | 0.90, 1.30, 4.12 | 0.39 to 0.46 | 0.28 to 0.36 |

We expected `splice` to win, since it saves page faults and one copy of each write. But a pipe holds 1 MiB including the header,
which halves the commands, and each command costs a wake-up of about 0.15 ms. The rest is one copy. Writes vary widely, probably
with whether the hypervisor has backed the image's pages yet; the measurements on 32 cores filled memory once beforehand.

## Read-ahead: a wrong default

We first kept the loop device's `read_ahead_kb` of 128. The release then read 48 MB/s a disk, 0.5 MB for each seek, although
it asks for 8 MiB with `POSIX_FADV_WILLNEED`. The kernel cuts each such call to the larger of `read_ahead_kb` and
`max_sectors_kb`. Current kernels give a rotational disk twice its largest command, 8 MiB (`blk_apply_bdi_limits`). With that
value, and ample memory, the same three disks gave 104 MB/s against 77, so it is the default.
Older kernels use 128, so the block server must not depend on it.

## Hosts

The servers of a host share one network namespace and address. That needs no extra hop for packets, and the host is then the
configuration's default, so the same testbed starts 8d81a88, which refuses a `host` key. The price is that `fault slow` on a
server slows its whole host.

**To measure 8d81a88,** copy over its source `src/costage/testbed/` of commit 9d5246a, then `hard_disk.py` and
`hard_disk_model.py` of commit 4895d6f, and `benchmarks/` of commit ba329bf. The testbed of later commits uses names that
8d81a88 lacks.

## Failure and clean-up

A failed write aborts ext4's journal, as on a real disk, so the undo of `fail-disk` mounts the file system again, which needs a
restart of the server. We did not drop the journal to avoid that, because an fsync would then cost less than it does for users.

A private mount namespace would clean itself up, but faults and tests must see `data_directory`. Instead the FUSE file is unmounted
as soon as the loop device has it open, and the loop device clears itself, so one mount holds everything. For it and for each
cgroup, a shell waits on a pipe from the supervisor, and removes it when the pipe closes for any reason.
