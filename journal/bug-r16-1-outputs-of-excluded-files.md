# R16-1: an excluded file's output counted if its task had other files

**Found by.** A model that tested jobs.

**How it showed.** A task saved one output for each input outside the job's directory, and failed. After `retry --exclude` of one input, a glob returned 3 rows instead of 2.

**Cause.** [T13-3](bug-t13-3-outputs-of-excluded-tasks.md) covered only tasks that had lost all of their files.

**Fix.** `Job.reduced_tasks` records which tasks an exclusion changed, and after which attempt. A file with data of their runs up to that attempt refuses
selections until it is removed, renamed or replaced. `Output.inherited_results` therefore has one entry for each attempt.

**Test.** `test_output_from_before_the_exclusion_of_one_file_of_its_task_refuses_a_selection`.

**Cost.** The job's record has a new optional field. No record says which input an output came from, so the outputs of the task's other inputs are refused too
if its next run skips them.

**Limit.** An exclusion before the upgrade has no such record. If a replaced input has changed the job's shares, the new shares decide which tasks are recorded.
