# A result whose writer locked it and failed was complete and empty (R10-2)

**Found by.** A model that tested the fix of R6-10. Its script is lost; a second model found these triggers from the symptom.

**How it showed.** `(flock 9; program >&9) 9>> rows` and `flock rows sh -c 'program >> rows'` left a new `rows` empty and complete
when `program` failed before its first write.

**Cause.** Every file that such a command created, locked and never wrote counted as a lock file.

**Fix.** Once the lock is granted, that needs a lock file's name too, the same as for a task's local files. The system calls
of the two cases are identical, so nothing else distinguishes them.

**Cost.** A failed creator leaves a lock file with another name incomplete, which fails its task. `flock FILE` still works, `9>> FILE`
does not (R6-10). The test of R6-10 therefore now names its file `appended.lock`.

**Open.** A contender on another mount that also creates the file, and whose `flock -n` is refused, still completes it. Leaving it
incomplete would fail every task that polls for a new lock.

**Test.** `tests/cluster/test_mount_locks.py`, `test_result_that_is_locked_by_its_failed_creator_stays_incomplete`.
