# A retry after the upgrade counted a task twice

**Found by.** A model that tested upgrades.

**How it showed.** A job failed under release 0.1, and its retry after the upgrade completed with the failed task's rows twice.

**Cause.** That release recorded no `task_index`. Such outputs counted as those of a writer that never runs again.

**Fix.** Outside a task's directory, they count as any task's. One in the job's directory, or the removal of one, makes all tasks run again. A later
attempt's append or update is refused.

**Test.** `tests/unit/scheduler/test_outputs_of_unknown_tasks.py`.

**Cost.** Such a job repeats its finished tasks, and cannot extend its own old checkpoint. Each requeue of a partly finished job scans its directory.

**Still open.** If another writer has appended since, nothing records that the file has the job's data.
