# T16-3: a failed task's file counted twice after a user's update

**Found by.** A model that tested jobs.

**How it showed.** A user opened a failed task's file with `r+b`. After `retry`, the result had that file and the rerun's.

**Cause.** The new version had no job, and only the last writer decided what moved aside.

**Fix.** A file in the job's directory also moves aside if all of the job's tasks in its `task_runs` are unfinished or excluded.

**Test.** `test_retry_moves_a_file_of_its_task_aside_after_a_users_update`.

**Cost.** The user's changes move to `earlier-attempts` with the file.

**R18-1, R18-3.** A model that tested the first fix found two regressions. Any superseded run moved a file, so a finished task that had resumed a checkpoint
lost its result: `test_retry_keeps_an_updated_result_of_a_finished_task_that_had_resumed`. And `retry` did not know that it would move a running job's input:
`test_retry_is_refused_while_a_job_runs_on_an_updated_file_of_its_task`.
