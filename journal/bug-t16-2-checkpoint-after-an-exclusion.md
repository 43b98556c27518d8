# T16-2: a task resumed from its checkpoint after an exclusion

**Found by.** A model that tested jobs.

**How it showed.** A task resumed after as many files as its output had rows. After `retry --exclude` of file 1, it completed with rows 0, 1 and 3 instead of 0, 2 and 3.

**Cause.** The check of an append knew nothing of exclusions.

**Fix.** An append fails if the file has a run that `Job.reduced_tasks` names. Finished tasks that an exclusion makes run again enter `reopened_tasks`.

**Test.** `test_task_that_has_lost_a_file_to_an_exclusion_does_not_extend_its_checkpoint`.

**Cost.** A task that resumes by file name fails too, and must start from the beginning.

**R18-2.** A model that tested the first fix found that a checkpoint begun after the exclusion was refused too: the changed tasks had entered `reopened_tasks`,
which has no attempt. `test_task_extends_a_checkpoint_that_it_began_after_an_exclusion` shows it.
