# A handled signal made files look missing

**Found by.** A model that tested the clients.

**How it showed.** A program with a SIGTERM handler saw `exists` return False, empty globs and failed saves.

**Cause.** The mount freed a caller at any termination signal, and the kernel does not restart an interrupted FUSE
request.

**Fix.** A caught signal interrupts only a read or an open that stays blocked for 2 s, or a lookup of a revoked job.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_handled_signal_does_not_fail_a_lookup`.

**Cost.** During an outage, Ctrl-C no longer ends Python's blocked `stat` or `close`. A fatal signal does.
