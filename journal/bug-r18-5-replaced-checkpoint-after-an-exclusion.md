# R18-5: a task resumes a replaced checkpoint after an exclusion (open)

**Found by.** A model that tested [T16-2](bug-t16-2-checkpoint-after-an-exclusion.md).

**How it showed.** A task read its checkpoint outside the job's directory, and saved it whole after each file. After `retry --exclude` of file 1, the job completed
with the rows of files 0, 1 and 3.

**Cause.** Only appends and updates are checked. Nothing refuses the read of the earlier checkpoint, and its replacement has no trace of it.

**Fix.** None was tried. The task's read of a file that `Job.reduced_tasks` names would have to fail, in every interface.

**Test.** `test_task_does_not_resume_a_checkpoint_from_before_an_exclusion`, an expected failure.
