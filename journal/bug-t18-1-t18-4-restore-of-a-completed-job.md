# T18-1, T18-4: a retry after a restore lost or doubled results

**Found by.** A model that tested restores.

**How it showed.** A job completed after the backup, and the restore made it `failed`. If its results had been removed, a retry completed without those of the
tasks that the backup calls finished. If another writer had extended its file, the retry appended its rows again.

**Cause.** Neither removals nor writers are tracked for a completed job, which was taken never to run again. The search trusted the present state to know of all removals.

**Fix.** The restore sets `JobStatus.was_completed`. The search then reopens the job's tasks whose outputs have lost their names. The job may not extend a file
that only other writers are known to have saved since its submission.

**Rejected.** Tracking completed jobs: each removal would load its job into the state again, and a shared log's record would grow with every job.

**Test.** `test_restore_reopens_the_task_whose_output_has_lost_its_name_after_its_job_completed`, `test_retry_of_a_completed_job_after_a_restore_does_not_repeat_an_append`.

**Cost.** The status has a new optional field. Such a retry may ask for the rename of a file that has none of its data.

**Limit.** If all control state is lost, nothing says that the job had completed, and the append can still be repeated. A file in the job's directory that another
writer has updated after the completion does not move aside, so a task that runs again may overwrite it.

**R18-4.** A model that tested the first fix found that it took a replaced version for a removed one, so the rerun overwrote a user's correction. A path that has
another version with data now reopens no task: `test_restore_does_not_reopen_the_task_whose_output_was_replaced_after_its_job_completed`.

**R18-7.** It also refuses the copy that the job itself has asked for. That is [open](bug-r18-7-r20-3-requested-copy-after-a-restore.md).
