# Feeding a tape library that orders its own reads

## Problem

CTA mounts a cartridge when 500 GB are queued for it, or when its oldest request is 20 minutes old. Release 0.1 requested
two cartridges a mover, so each pair waited its own 20 minutes (C11). The `command` backend had one file outstanding.
A file that nobody needed stayed requested until the other 199 of its request were done (C7).

## Decision

One `StageQueue` holds the requests of both backends; they differ only in five calls to the service. The operator's
`stage_command` takes an action and a list of paths. Running thousands of recall commands at once would need no new
option, but each holds a process and a pipe for an hour, and writes before the spool has room.

The `StageQueue` against `tests/cta_library.py` on a virtual clock: three jobs of 2 TB, each on 20 cartridges, with 8 drives
of 400 MB/s, mounts of 80 s and downloads of 1.6 GB/s. The broker is not part of this run; a cluster test shows that it
hands over all files before the first mount.

| Requested | The jobs' last files arrive after | Mounts |
| --- | --- | --- |
| 8 cartridges at a time, as four movers of 0.1 did | 77, 133 and 206 min | 60 |
| everything | 43, 63 and 84 min | 60 |

The second row is the request age, one mount and the download time, so only more movers improve it.

`buffer_size` is a limit in bytes, because 10,000 files are anything from 1 GB to 40 TB. After one eviction all requests
are polled, so that the evicted files share a mount instead of each waiting for its own failed download.

A mistake found on the way: the 10 minutes for which an unordered file stays requested ran from its last order. A mover
returns its orders during an outage, so after a longer one its first call cancelled everything, and the requests lost
their age. The delay now starts at the first call that lacks the order.

## Short gaps

Transferring the files of a gap would recall them: they would need cache space for a recall window, or break promise 4
at their next request. So the drive passes them without a transfer. The mover knows only its own files, and estimates a
gap from its neighbors' sizes. A drive gives up after `seek_time`, so a wrong estimate at most doubles the seek.
Every second file of 60 files of 1 MB takes 0.07 s of positioning, where 29 seeks take 870 s. Only the simulated drive
implements the call; a real tape system positions its own drives. The broker's estimate still counts a seek for each gap.
