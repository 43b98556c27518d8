# T13-4: a retry moves a shared file aside, but keeps its tasks' checkpoints (open)

**Found by.** A model that tested jobs.

**How it showed.** Each task appended a row to one output, saved a checkpoint, and skipped the append if it could read that checkpoint. One task failed.
After a retry, the job completed with 0 of 3 rows. They remain in `earlier-attempts`.

**Cause.** `plan_append_undo` moves only the shared file. Nothing records which data a checkpoint describes.

**Tried.** Moving all outputs of the rerun tasks with the shared file. This case then had its 3 rows. But tasks with a shared log, a result file each and
local checkpoints completed with 0 of 3 rows, and have all 3 without the change.

**Rejected.** Failing a task that reads a checkpoint after its shared file has moved. A job with a shared log could then not resume, and a task that only
tests for its checkpoint would still be missed.

**Test.** `test_retry_keeps_the_shared_rows_of_tasks_that_resume_from_checkpoints`, an expected failure.
