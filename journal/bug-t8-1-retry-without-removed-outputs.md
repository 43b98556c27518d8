# T8-1: a retry completes without the removed outputs of finished tasks

A model that tested jobs removed a failed job's directory to start afresh, and retried the job with its merge. Both completed, and the merge had one
of four results.

**Cause.** A task stayed finished whatever became of its outputs.

**Wrong guess.** This was first dismissed as the user's intent, since users may fetch and remove results to get below their quota. But a needless
rerun only costs time, whereas a missing one gives a wrong result.

**Fix.** A removal or a rename from outside the job records the output's counted tasks in `JobStatus.removed_tasks`, also for a job that has moved
to the catalog. A retry reopens them. A restore over a readable state keeps that record, and those of shared files. A job that completes without a
retry is unaffected: it has saved every output, and the removal is like one after its end.

**Tests.** `test_retry_reruns_a_finished_task_whose_output_is_gone` failed in all four cases before the fix;
`test_retry_ignores_removals_that_leave_the_result_whole` is its control.
