# A lost task may not append to its log (R13-5)

**Found by.** A model that tested the fixes of local files.

**Symptom.** A correct job fails after a loss, until it is retried.

**Cause.** A log looks like a result, and `ftruncate(fd, 0)` does not clear `stale_writers`.

**Fix.** None. Without the check, rows are doubled silently. Clearing `stale_writers` at a truncation
[did that too](bug-r17-1-append-after-rewrite.md), and was undone.

**Test.** The expected failure `test_lost_task_may_append_to_its_log_or_an_emptied_file`.
