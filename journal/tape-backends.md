# Tape systems that schedule their own drives

## Problem

The drive interface was "mount a cartridge, read one file". CTA and dCache hide their drives behind a queue, and order
it themselves. Asking them for one file at a time would cost one mount a file: at 260 s a mount and 0.87 GB a file,
under 1% of a drive's time would be transfer.

## Options

| Option | Result |
| --- | --- |
| One stage request for each `read_file` | No change of the interface, but a mount a file. Rejected on the arithmetic above. |
| A bulk request in `mount_cartridge` | The catalog may have no cartridges, and the mover would wait for files in its own order while others are online. |
| A separate staging process in front of the movers | A second queue, and a second owner of the one-recall promise. |
| `prefetch_files` and `queue_depth` on the drive (chosen) | The mover announces all unread files twice a second, and reads those that are reported online. The call is level-triggered, so a request that the service forgot, or a restart, needs no recovery code. |

Request ids are not saved. After a restart the mover requests its files again, which the tape system merges, and the old
pins last until `disk_lifetime`. A withdrawn file stays requested for ten minutes: when the service is briefly unreachable,
orders move between movers, and an immediate release could make the tape system read the file twice.

## What the specification and the sources showed

- dCache (`StagedFileInfo.java`) sends `state`, and EOS `onDisk`. EOS can send `error` together with `onDisk: true`, so
  an error fails a file only if it is not on disk.
- dCache (`StageResources.java`) refuses an empty `files` and any other top-level key, and validates `diskLifetime`.
- The specification lets a server reject empty files. The mover never requests them.
- Deleting a request cancels its files, so the client needs no `cancel` call, which one unknown path would fail.

## Errors

Three failed reads fail a file for a recall window, so an outage must not count as one. A download error is first followed
by an authenticated health check: if that fails too, the mover is out of service; otherwise only this file is deferred.
Discovery alone is no health check, because it needs no token.
