# T16-2: a task resumed from its checkpoint after an exclusion

**Found by.** A model that tested jobs.

**How it showed.** A task resumed after as many files as its output had rows. After `retry --exclude` of file 1, it completed with rows 0, 1 and 3 instead of 0, 2 and 3.

**Cause.** An exclusion did not add the tasks that it changed to `reopened_tasks`.

**Fix.** It adds them, and the finished tasks that it makes run again. Their appends to earlier data fail.

**Test.** `test_task_that_has_lost_a_file_to_an_exclusion_does_not_extend_its_checkpoint`.

**Cost.** A task that resumes by file name fails too, and must start from the beginning.
