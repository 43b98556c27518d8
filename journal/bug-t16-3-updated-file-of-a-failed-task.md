# T16-3: a failed task's file counted twice after a user's update

**Found by.** A model that tested jobs.

**How it showed.** A user opened a failed task's file with `r+b`. After `retry`, the result had that file and the rerun's.

**Cause.** The new version had no job, and only the last writer decided what moved aside.

**Fix.** A file in the job's directory also moves aside if its `task_runs` has a superseded run.

**Test.** `test_retry_moves_a_file_of_its_task_aside_after_a_users_update`.

**Cost.** The user's changes move to `earlier-attempts` with the file.
