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
