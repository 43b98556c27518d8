# R18-8: a file that a user updated under an earlier release stays in the result (open)

**Found by.** A model that tested [T16-3](bug-t16-3-updated-file-of-a-failed-task.md) across an upgrade.

**How it showed.** A user appended to a failed task's file before the upgrade. After `retry --exclude`, the result had the excluded file's data.

**Cause.** That release recorded no `task_runs`, so the record equals that of a file which the user has saved there on purpose.

**Fix.** None is exact: that release stored the same record for an append and for a replacement, and its uploads did not say which they were.

**Rejected.** `select_updated_outputs` took the task from the directory if a file had no `task_runs`. The test passed, but that rule also moves a result
that the user has saved by hand for an excluded task, and the job would complete without it. `renamed_at` does not narrow it to the earlier release:
that set it for every replacement, and this one sets it for every save.

**Test.** `test_retry_moves_a_file_aside_that_a_user_has_updated_under_an_earlier_release`, an expected failure.
