# A lock on a directory excluded no other mount

**Found by.** A model that tested the locks.

**How it showed.** Two mounts made 12 increments under `flock DIRECTORY`. The counter ended at 6 to 9, without an error.

**Cause.** The kernel handles a FUSE directory's locks itself.

**Fix.** At each lookup or listing of an output, the mount reads `/proc/PID/fdinfo` of the caller and of its ancestors that have one of
its directories open. It gets the broker's grant for each lock there before it answers. `/proc/locks` was not used, because it blocks all
lock calls of the machine while it is read. Exclusive locks on archive files had the same effect, and now take a lease too.

The `flock` call itself reaches no file system, so it can neither wait nor fail. Work outside the mount is therefore not excluded.

**Test.** `tests/cluster/test_mount_locks.py`, `test_lock_on_a_directory_or_an_archive_file_excludes_another_mount`.

**Cost.** A process with an open directory pays a scan of its descriptors for each lookup of an output. The wait ends with `ENOLCK` after
120 s, because the request may have been non-blocking. Output directories have no cached attributes, so that the wait happens in the
GETATTR of a path walk. It first happened in LOOKUP, which blocks creations in the directory, and deadlocked two mounts (R10-8).
