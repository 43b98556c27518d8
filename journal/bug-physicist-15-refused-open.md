# A task that its ended token refused counted as finished

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** After `cancel` and `retry`, a job completed without the outputs of workers that had logged the refusal and
exited with 0.

**Cause.** A refused open left no record, and the broker took finished tasks from the last report of a job that had
already ended.

**Fix.** The uploader fails the task at any refusal by a token or a quota. The broker adds no finished task after a
final state, which covers every other request that the ended token was refused.

**Test.** `test_task_that_is_reported_after_a_cancellation_runs_again`,
`test_refused_save_fails_its_job_whatever_the_exit_status`.

**Cost.** A task that succeeded before a cancellation, but was not reported yet, runs again.

**A later case.** A refused `O_RDWR` open of an existing output failed no task, because Fortran tries that on its inputs
first. It now leaves a marker, which only that thread's open for reading removes:
`test_refused_update_fails_its_job_unless_the_program_only_reads`.
