# An excluded task had removed the other tasks' local results

**Found by.** A model that tested the attribution of local writes.

**Symptom.** After `retry --exclude`, the job completed with 0 of 3 results.

**Cause.** Only a successful command was checked, and an excluded task never runs again.

**Fix.** A failed command is checked too, and an exclusion after an overwrite reruns all tasks.

**Test.** `test_exclusion_reruns_the_tasks_whose_local_files_a_failed_task_has_removed`.

**Open.** A retry learns of the overwrite from the job's reason code, which a cancellation or a loss replaces. Rerunning
all tasks after every such end would repeat the local appends of correct jobs.
