# A lost task repeats appends that are not checked (R13-4)

**Found by.** A model that tested the fixes of local files.

**Symptom.** The job completes with the rows 0, 0, 1.

**Cause.** Only `O_APPEND` on a result is checked: not a seek, SQLite, or shared state under a lock.

**Fix.** None was tried.

**Test.** `test_lost_task_does_not_repeat_an_append_under_a_lock`.
