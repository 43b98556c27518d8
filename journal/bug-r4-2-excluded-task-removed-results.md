# An excluded task had removed the other tasks' local results

**Found by.** A model that tested the attribution of local writes.

**Symptom.** After `retry --exclude`, the job completed with 0 of 3 results.

**Cause.** Only a successful command was checked, and an excluded task never runs again.

**Fix.** An overwrite is recorded before it happens, and only a passed check removes the record. At the end of an attempt the
agent reports the tasks that still have one, and the job's status keeps them. Excluding an input of such a task reruns all tasks,
and at a site without the records the task fails.

**Failed attempt.** The retry looked at the job's reason code, which a cancellation, a loss or a later attempt replaces.

**Test.** `test_exclusion_reruns_the_tasks_whose_local_files_a_failed_task_has_removed`,
`test_exclusion_does_not_hide_what_a_cancelled_task_has_removed`, `tests/unit/scheduler/test_retry_exclusions.py`.

**Cost.** After an attempt without a final report, as at a lost site, the exclusion of a whole task reruns all others.
