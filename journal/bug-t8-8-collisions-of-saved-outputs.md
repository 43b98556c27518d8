# Name collisions in directly saved outputs dropped results

**Found by.** A model that tested jobs.

**Symptom.** A job completed with 2 of 4 results if each `{file}` run saved under one name, or if all tasks ran `costage
put` to one name and ignored its exit status.

**Cause.** Runs were compared only for `--output` matches. A name in use counted as a lost race for a lock.

**Fix.** The broker knows [which run saved an output](bug-r6-5-equal-saved-results.md), and refuses a later run's overwrite. A refused `put`
leaves a marker unless its data is saved.

**Test.** `test_run_keeps_what_an_earlier_run_has_saved`,
`test_put_to_a_name_in_use_fails_the_job_unless_its_data_is_saved`.

**Cost.** A scratch output in the job's directory must be removed by the run that saves it.

**Local files.** A run that overwrites its task's local result writes as one with a scratch file does, but nothing has read
the data. The reaper now watches each written file with inotify, and fails a run that destroys unread data of an earlier one
(`test_run_that_destroys_an_earlier_runs_unread_file_fails`). That also fails runs which truncate one log. A result that its run
reads back cannot be told from a scratch file.
