# Bugs in the block server

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| A server refused every site name that its configuration lacked. | Reads from a laptop, or from a site added later, blocked for ever. | Reading an output with `COSTAGE_SITE` unset | Any other site is served over TLS. |
| A job above its allowance waited for the link's unreserved tokens, also after its own allowance had returned. | Best-effort readers could delay a reserved remote read. | Reading the scheduler after a miss in the greedy reader benchmark | The earlier of the two times releases the job. |
| The scrubber read at 3% of the configured rate without a limit. | Five servers configured for 10 GB/s were allowed to scrub 1.5 GB/s. | xxh3 in the profile of a server that only served reads | At most 20 MB/s. |
| A fill's coordinator crashed while it still owed a straggler its pieces. The repairs that had been requested read only their own site, so each waited 30 s for the crashed server. | Two jobs were revoked although other sites had had the files. | A trace of the main benchmark; the cause was inferred from the code, and reproduced in the simulator | Local repairs are cancelled and inspected again when a server stops answering. |
| Servers accepted a write grant without a limit on size or generation. | None yet, since nothing issued one. | Reading the code | Removed. |
| The inventory took 60 bytes a piece, beside 48 write buffers. | With 24 buffers a server still peaked at 210 MB. | `benchmarks.server_resources` | 24 bytes a piece, 16 buffers. |

The cluster tests of flipped, swapped, shifted and truncated blocks, and of empty, old and full disks, passed on their first run.

## Errors in the benchmarks

| Error | Whom it favored |
| --- | --- |
| The kernel's default congestion control was BBR, and only block servers selected Reno. A raw socket cost its sender 0.50 CPU-s/GB with BBR and 0.13 with Reno. | costage |
| XRootD's environment had an older xxhash, which took 87 µs a block for the benchmark's check and held the GIL. Both systems now load the same build. | costage |
| The check compared bytes with a 2 MB pool, at 0.1 CPU-s/GB, which xrdcp does not pay. It now compares 128-bit digests. | xrdcp |
| Warm runs followed cold ones without reading the files again. | neither; runs differed by 5x |

## Deletion of surplus blocks

All were found by reading the code, and confirmed in `tests/unit/test_piece_store.py`.

- A transient read error during the rewrite of a piece erased an intact block.
- Quarantined offsets that were held only in memory outlasted the rewrite, and hid intact blocks of the new file.
- The rewrite erased blocks that an earlier read error had quarantined, although the next scrub would have restored them. A
  former holder whose blocks were all quarantined lost its whole piece. With a second block of the stripe missing, that lost
  the replica. The rewrite now scans quarantined space first, and leaves a piece alone while any of it is unreadable. So a
  permanently bad sector keeps that piece's surplus blocks until the replica is deleted.

## Found by the protocol fuzzer in CI

A management request with a negative content id or generation reached the inventory's `struct.pack`, and gave an internal
error instead of a protocol error. The decoder now refuses it. 300 examples had missed it in many earlier runs, so every
Hypothesis test was then run with 30 times its examples: nothing else failed.
