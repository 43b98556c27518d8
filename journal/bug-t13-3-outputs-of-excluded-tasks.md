# T13-3: an excluded task's output counted in a completed result

**Found by.** A model that tested jobs.

**How it showed.** A task saved a file outside the job's directory, and failed. After `retry --exclude` of its input, a glob returned 3 rows instead of 2.

**Cause.** Such a file does not move aside, and its refusal ended when the job had no unfinished task.

**Fix.** A file with data of an excluded task refuses selections until it is removed, renamed or replaced.

**Test.** `test_output_of_an_excluded_task_outside_the_job_directory_refuses_a_selection`.

**Cost.** The task's logs and checkpoints refuse searches too.

**Limit.** If a task runs again [with all of its files](bug-r16-1-outputs-of-excluded-files.md), and does not replace a file that it saved there, the file stays and counts, as a checkpoint does.
