# Limits of the tape promises

## What no mover can decide

A mover sees only the replies to its requests. In each row, a bad file and a fault of the service give the same replies for
any length of time, so no rule both fails the first and spares the second. A test read of another file would decide some,
but it is a recall that nobody asked for, and for a delivered file it breaks promise 4.

| Replies | The bad file | The service's fault | Choice |
| --- | --- | --- | --- |
| An unknown error, and no other file is requested | Its tape is damaged | An outage | Defer |
| One unknown error for several files, while others are delivered | Each is damaged | Their pool or cartridge is offline | Defer |
| The same for one file | It is damaged | Its pool is offline | Defer |
| "No such file" for several, and no delivery | A directory was deleted | The namespace is not mounted | Defer |
| The same for the only file of a remote recall command | It was deleted | The same | Fail |

Neither choice gives wrong data. `admin recalls` lists both, and a job's retry clears a failure.

## Second reads

| Limit | Why it stays |
| --- | --- |
| L24: a failed read is repeated | The bytes never arrived, or did not match the checksum. Promise 1 forbids serving them, and promise 5 failing the read. A full spool disk is detected before the read, unless another program fills it meanwhile. |
| L25: a copy that is unreachable for `server_lost_timeout` is lost | A dead host and a long partition look the same. Without a bound, a crash would block reads for ever while tape has a copy. |
| L25: the whole file is read again | The archive's only checksum covers the whole file. Combining surviving blocks with a partial read would be possible for backends with offsets, and was not built. |
| L26: the block in progress and unsynced bytes | Reading and storing are two steps, and power can fail between them. A command without `{offset}` can only start at byte 0. |
| L27: files that were registered after a backup | Only a restore drops their ids. It follows the loss of the control state at several sites, which no promise covers. |
| L27: a restarted mover requests its files again | Its earlier requests keep their pins, so the library reads nothing twice. |
| L27: the library evicts a pinned file | That destroys the only disk copy, outside costage. |

## L33: a file that exceeds every spool

Promise 5 concerns crashes and partitions. This is a configured limit: the file must be verified whole before any block is
served, and waiting would not help. The recall fails before any tape read, with both sizes and the option's name.

## The mocks and the sources

A model compared `tests/tape_rest_server.py` and `tests/cta_library.py` with these sources, not with running services.

| Source | Behaviour | Mock |
| --- | --- | --- |
| dCache `StageResources` | 201 with `requestId`; 400 for a key beside `files`; `DELETE` cancels | Agrees |
| The same, and EOS `TapeRestApiBusiness` | A cancellation with a foreign path is refused whole | Added |
| dCache `StagedFileInfo` | `state` and never `onDisk`; `CANCELLED` after a cancellation | Added: it said `COMPLETED` |
| dCache `ArchiveInfoCollector` | A `locality` or an `error` for each path | Agrees |
| EOS `TapeRestApiBusiness`, `PrepareManager` | `onDisk` and CTA's error for each file, in a successful reply | Agrees |
| The same | `onDisk` and releases go by path, not by request | Differs; the library of `test_stage_queue.py` reports and cancels by path |
| EOS `PrepareManager` | One message for a missing and an inaccessible file | Set by the tests |
| CTA's scheduler | It mounts for enough bytes, enough files or an old request | Lacks the file count, which only mounts sooner |

## The rules at commit 6b7a550a

### Order of reads

The broker assigns all pending files of a cartridge to one mover, and lists its cartridges by urgency. The mover reads
the mounted cartridge in position order, including files that are requested meanwhile. While other cartridges wait, it
makes at most two passes. An idle cartridge stays mounted, but another drive may take it.

If the files in a gap take less than `seek_time` to pass, estimated from the sizes of their neighbors, the mover calls
the backend's `stream_to_position` instead of seeking. Nothing of those files is transferred or recalled. The built-in
backends leave positioning to the tape system.

### Failures

| Event | What the mover does | Second tape read |
| --- | --- | --- |
| The mover crashes | Verifies its spool files again, and resumes a read at the spool's end | none |
| One destination server is slow or down | Seals the replica with parity; the site's agent repairs the piece. Keeps up to 1,000 such spool files, for the recall window or until the space is needed, in case another server fails first. | none |
| The destination is unreachable, or the broker changes it | Keeps the spool file, and sends it again | none |
| No broker answers | Continues with its orders; starts no read after `server_lost_timeout` | none |
| The order is withdrawn | Keeps the spool file until its recall window ends or the space is needed | none |
| An order repeats a read within the window without a cause | Logs an error, and defers it to the window's end | none |
| The drive fails or stalls, or the spool's disk is full | Sends the complete files, and returns the other orders. The next mover fetches the spooled part of the interrupted file from its `address`. | the block in progress, `read_failed` |
| The mover loses power | Resumes each file at its first block that does not match its tag | what was not yet fsynced, `read_failed` |
| The checksum or the size is wrong, on tape or in the spool | Reads the file up to three times, counted over all movers, then fails it and the jobs that need it | `read_failed` |
| A kept file is damaged or lost after its last replica was evicted | Reads it again, from its first damaged block | `copies_lost` |
| The mover returns with an empty or old disk | Keeps its orders, but first waits until the destination's agent has sealed the copies that it had sent | its unsent spool files, `copies_lost` |
| Every disk copy of a file is lost | Reads it for the next job or reader | `copies_lost` |
| The mover is unreachable for `server_lost_timeout` | The broker gives its orders to other movers, which wait likewise | its unsent spool files, `copies_lost` |

A drive has stalled when it delivers nothing for `server_lost_timeout` plus three times `mount_time` and `seek_time`.
Each further stall in a row doubles that timeout. A file that stalled the drive, or during whose reads it failed twice, is
read after the other files, and gets no doubled timeout while they wait.

Each read that may repeat bytes, such as any that was ordered before a reboot of its mover's host, is logged as `recalling PATH again, with cause CAUSE`.
Spool files are fsynced every `spool_sync_interval` (0.1 s), so the spool's disk must write at the drive's rate.
`ledger.sqlite` in `data_directory` holds the reads of one recall window and the highest broker epoch; orders
from an older epoch are ignored. A corrupt ledger is renamed to `ledger.sqlite.corrupt`, and the mover continues as with
an empty disk.
