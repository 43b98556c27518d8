# R2-4, R2-5, R2-6: a retry repeats appends outside the job's directory

A model that tested the fixes of jobs found all three. Each job completed with a row twice: after a cancellation when only one task had
appended (R2-4), beside an append to an older log (R2-5), and after a restore (R2-6).

**Cause.** The only record of a shared file was in the job's status. It began at the second writer, one flag disabled it for all files, and a
restore lost it. A manual retry also trusted the user to have undone an append.

**Fix.** Each version of an output has `task_runs`: the attempts and tasks whose data it contains. It is part of the label, so it survives
restores and renames. `broker/storage/shared_files.py` derives everything from it. Before an attempt, a recorded file with superseded data moves
aside, or fails the job if it has another writer's data too. An append to any other shared file with superseded data is refused, and records
the file for the next retry.

A file of a single task may be a checkpoint. A task that resumes and one that starts again send the same appends, but only the first has looked at its
earlier outputs. Clients record that in the job directory (`protocol/checkpoints.py`), and the broker refuses the append of a task that has not.
`test_rerun_task_appends_to_its_own_file_only_if_it_uses_a_checkpoint` shows it.

**What no fix can cover.** A program that reads its earlier data and adds the same rows anyway, as one that inserts into an SQLite database does,
makes the requests of one that resumes.

**Tests.** `tests/unit/scheduler/test_task_outputs.py`, from `test_task_whose_append_cannot_be_undone_runs_again_only_after_a_replacement`
on. Nine cases failed before the fix. That first test replaces one which expected a manual retry to repeat the append.

**Cost.** A rerun of a task that has appended to an older log, or updated an older database, needs a rename or a replacement of that file
first. R2-4 and R2-6 need a second retry. A rerun task also fails if it appends to its own log there before it uses a checkpoint, or if it resumes
only from a local file or over HTTPS.

**Rejected.**

- Keeping the version from before the job, to put it back. It doubles the file's quota, and fails as soon as another writer appends.
- Undoing a file that only one task has ever written. That would drop the rows of a task that resumes from a local file.
- Counting only reads as the use of a checkpoint. Shell scripts test for marker files.
