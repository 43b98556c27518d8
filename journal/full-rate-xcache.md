# XCache at full rate

The peer of `comparison.md` assumed files in memory and one machine. A weak peer would fake a gain, so it was rebuilt.

| Part | Choice | Reason |
| --- | --- | --- |
| Placement | The emptiest disk; space is limited for the site | A scaled disk holds one or two whole files, so hashing would overflow it |
| Queues | First fit; shared files count once | Jobs on a pinned dataset run together |
| Origin | 30 s of each drive, in memory, on top of the disks | It matches the mover's spool. Moving half of the disks there was not tried again |
| `read_ahead_kb` | 16 MiB | One seek then costs an eighth of a read |
| `oss.preread 128` | On | A plain data server scanned at 55 instead of 8 to 20 MB/s a disk. Our one test on XCache was served mostly from memory, and showed no difference |
| `pfc.cschk off` | | CRC32C is slow on virtual machines |
| `pfc.blocksize 4m`, `pfc.prefetch 8` | | 32 MB in flight covers a drive's rate at 45 ms. Not swept |

## What failed

- **Staging ended early.** We held a file open and polled with `only-if-cached`. That open succeeds whenever another handle
  has the file open, so the origin dropped files that were incomplete, and workers waited 78 to 94%. Staging now reads a byte of
  each block, closes the file, and then checks.
- **Asynchronous reads leak** in the Python binding of 5.9.2: workers grew to 1.3 GB. Read-ahead now uses a thread.
- **`oss.preread` crashes the server**, apparently on vectors shorter than its depth: twice in 45 s with staging vectors of 8 ranges.
  With vectors of 2, there was no crash in three runs on one machine and one on separate machines. The benchmark restarts it.

## Not measured

Only `xcache-stage-then-run` ran at full size. The variant that takes its slots first ran only at the development scale, so
"the best variant" is assumed, from `comparison.md`. Neither has run with small files since the rebuild.

With tasks, both ran only at the development scale: 335 jobs an hour with slots first, and 327 with staging first. Three runs at full size gave no
figure: we stopped each 60 s after its timeout of 420 s, probably during its teardown. Allow more, and keep the progress lines.
