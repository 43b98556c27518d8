# A failed shell left its lock file unusable

**Found by.** Two models that tested the locks.

**How it showed.** After `( flock -n 9 || exit 1 ) 9> LOCK` had failed, `flock LOCK` got `EIO`.

**Cause.** The shell is a failed writer, so the empty file is incomplete.

**Fix.** `flock` gets a handle that can lock an incomplete output but not read it. A file that `9>> LOCK` created, and that was locked
and never written, is complete if it has [a lock file's name](bug-r10-2-locked-empty-result.md). Completing a truncated one was rejected: a result whose program failed
before its first write looks the same. So `9>> LOCK` is still refused after a failed `9> LOCK`, like any append to an incomplete output.

**Test.** `tests/cluster/test_mount_locks.py`, `test_lock_file_of_a_failed_shell_can_be_locked_again`.
