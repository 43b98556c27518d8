# A lost task may not append to its log (R13-5)

**Found by.** A model that tested the fixes of local files.

**Symptom.** A correct job fails after a loss, until it is retried.

**Cause.** A log looks like a result, and `ftruncate(fd, 0)` did not clear `stale_writers`.

**Fix.** A truncation to 0 bytes clears them. The log case is open: without the check, rows are doubled silently.

**Test.** `test_rerun_may_append_to_a_file_without_results_of_its_earlier_run`, and the expected failure
`test_lost_task_may_append_to_its_log`.
