# Four second recalls that the guarantees permitted

## A failed drive

The next mover read the whole file, although the first one's spool held its beginning. Keeping the order until the drive's
repair would block readers. Naming the first mover in the recall would need a stored field, and fail after a second
handover. Instead, a mover that repeats a read asks all others for its next block, and continues with those that have it.
The archive checksum still covers the whole file; after a mismatch only tape is used.

## Power loss at a mover

Only spool files that had been idle for 5 to 10 s were fsynced. Worse, tags could reach the disk before their data, and the
resumed file then failed its checksum and was read whole. Growing files are now fsynced too, and a read resumes at the first
block that does not match its tag.

`python -m benchmarks.mover --size 1500MB --file-size 500MB --only-recall --unshaped --site archive`, alternating, on 8 busy
cores (load 9 to 11), with the spool and all block servers on one disk:

| `spool_sync_interval` | Tape to sealed replicas, MB/s | Drive use | Read again after a power loss |
| --- | --- | --- | --- |
| 0.1 s (default) | 206, 192, 199 | 57 to 61% | 0.1 s and one fsync |
| never | 233, 229, 207 | 67 to 69% | every unsent file |

The promise outranks the 11%. The cost on a spool disk of its own, and on an idle machine, was not measured.

## A lost spool whose files had been sent

A restarted mover waited 2 s for the destination's agent, which helped only if that agent was up. The broker now marks
such an order until the agent has reported for 3 s without a gap, or has been silent for `server_lost_timeout`. The order
is marked and not withheld, so that a mover whose spool survived goes on. Asking the block servers from the mover would
not need the agent, but would be a second implementation of its inspection.

## Clocks

| Option | Result |
| --- | --- |
| The new leader continues the old leader's clock | The state's time would drift from the clocks of tokens and users for good. |
| A stored step that every reader of a recall time adds | Each present and future reader must know of it. |
| One change that shifts all recall times | Not idempotent, and the log is replayed over checkpoint pages. |
| The new leader rewrites the open windows (chosen) | No new format, and no cost at an ordinary failover. |

A standby follows the leader's time with its monotonic clock. What its own wall clock shows beyond that, if over 0.5 s, is
added to each open window. A broker that starts after all were down cannot tell the outage from a wrong clock, so windows
also pause during such an outage.
