# Promise check after read leases, archiving and `root://`

A model that wrote none of this code read the changes since 8bc3ed73: read leases, the recovery quorum, `costage archive`, expiry, group directories,
the paged index of outputs, `root://`, the gateway's shared files, pull copies, issuer discovery, and every changed test.

## Bugs

All were found by reading, and then reproduced.

| Trigger and effect | State |
| --- | --- |
| `xrdcp` closes its destination also after its source has failed. It reported the error, but 45 of 60 MB were saved as a complete output. | Fixed: a `close` below `oss.asize` saves nothing. A copy from standard input announces no size, and is not covered. |
| An administrator saves an output for a user who owns none. A group with that user's name could read and remove it. | Fixed: a group gets only an empty directory, or one that it has claimed. |
| An output is archived while it is open, and the caches then evict it. The reader gets `VersionConflictError`, although tape has the file. | [Open](open-faults.md#failures-and-hangs) |

## Kills

At b38d18b0, 40 kills in about a minute hit movers, the gateway, brokers, agents, block servers and etcd. Every byte was compared.
`costage archive` moved 18 files of 314 MB in all, with equal bytes on tape and in the cache. `xrdcp` made 117 correct downloads and 17 correct uploads.
Six uploads failed with an error, and each left a whole version.

## Histories

`python -m tests.history --duration 300`, at b38d18b0, on three cores each. Neither was repeated. They use neither `root://` nor `costage archive`, and no job read remotely.

| Seed | Options | Faults | Reads | Acknowledged writes | Jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 4107 | `--admin-operations control-loss drain` | 57 | 7,564 | 1,310 | 68 | **8 delayed reads**; no wrong byte and no lost output |
| 4108 | `--slow-parts` | 55 | 11,028 | 1,630 | 96 | Clean |

The checker prints four of the eight. They took 59 to 81 s, in the two losses of all control state, and ended with the recovery. During the first, further faults took
etcd's quorum twice and all brokers twice. In the second, the broker awaited one paused block server for 38 s, after another site's servers had been rolled back.

## Tests that are less strict

- `test_vector_read_transfers_only_its_ranges` takes the best of three passes, so it misses excess traffic that is intermittent.
- The xroot tests' stream timeout rose from 2 to 5 s, and their stall from 6 to 8 s. That still outlasts the timeout.
- With `--slow-parts`, a disk at 2% of its speed could excuse a repeated recall. The load of seed 4108 passes without that excuse, so it is removed.
- Recalls ahead of a scan may be four times its opens, instead of once. That is a change of policy.
