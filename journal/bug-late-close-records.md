# Closes that were recorded late failed correct tasks

**Found by.** One failure each of a `flock` case of `test_tasks_may_share_a_directory`, and of
`test_rerun_may_append_to_a_file_without_results_of_its_earlier_run`, both under load.

**Symptom.** A task failed as `output_overwritten` after an update under a lock, or as `output_failed` at its second append to a new file.

**Causes.** A thread of the reaper records closes by polling.

- If that reaper stalled or exited, the finished task's file counted as open. After `CLOSE_TIMEOUT`, any growth of it failed the next writer.
  The output of the `flock` failure is lost, and this timeout is the only cause that the code showed.
- A late close by an earlier attempt set the record back to that attempt. The current one then inherited its own data as stale.

**Fix.** Only a running task can have a file open, and a close changes no other attempt's record.

**Test.** `test_finished_task_has_no_open_file_although_its_close_is_unrecorded` and `test_late_close_of_an_earlier_attempt_makes_no_new_data_stale`.

A running task that stalls for 3 s with a shared file open still fails the other writer, as documented. Raising `CLOSE_TIMEOUT` to 60 s
in the unit tests was undone: a reviewing model found that it hid late records.
