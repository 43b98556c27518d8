# R2-4, R2-5, R2-6: a retry repeats appends outside the job's directory

A model that tested the fixes of jobs found all three. Each job completed with a row twice: after a cancellation when only one task had
appended (R2-4), beside an append to an older log (R2-5), and after a restore (R2-6).

**Cause.** The only record of a shared file was in the job's status. It began at the second writer, one flag disabled it for all files, and a
restore lost it. A manual retry also trusted the user to have undone an append.

**Fix.** Each version of an output has `task_runs`: the attempts and tasks whose data it contains. It is part of the label, so it survives
restores and renames. `broker/storage/shared_files.py` derives everything from it. Before an attempt, a recorded file with superseded data moves
aside, or fails the job if it has another writer's data too. An append to any other shared file with superseded data is refused, and records
the file for the next retry.

**Tests.** `tests/unit/scheduler/test_task_outputs.py`, from `test_task_whose_append_cannot_be_undone_runs_again_only_after_a_replacement`
on. Nine cases failed before the fix. That first test replaces one which expected a manual retry to repeat the append.

**Cost.** A rerun of a task that has appended to an older log, or updated an older database, needs a rename or a replacement of that file
first. R2-4 and R2-6 need a second retry.

**Rejected.**

- Keeping the version from before the job, to put it back. It doubles the file's quota, and fails as soon as another writer appends.
- Undoing a file that only one task has ever written. A task that resumes from a checkpoint and one that starts again send the same appends, so
  the broker cannot tell them apart, and the documents tell users to keep checkpoints there. Moving the file would drop the resumed task's rows.
