# A lost task repeats appends that are not checked (R13-4)

**Found by.** A model that tested the fixes of local files.

**Symptom.** The job completes with the rows 0, 0, 1.

**Cause.** Only `O_APPEND` on a result is checked: not a seek, SQLite, or shared state under a lock.

**Fix.** A lock no longer exempts an append, except to the lock file. A seek and SQLite are open: the tracer sees only a read-write
open, as for a task that repairs or resumes its file.

**Test.** `test_rerun_repeats_no_append_under_a_lock_or_after_a_partial_truncation`, and the expected failure
`test_lost_task_does_not_repeat_an_append_by_a_seek`.

**Cost.** A lost task that appends to a hidden or outside log under a lock fails until a retry, as with any other log.
