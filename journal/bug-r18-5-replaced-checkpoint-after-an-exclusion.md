# R18-5: a task resumes a replaced checkpoint after an exclusion (partly open)

**Found by.** A model that tested [T16-2](bug-t16-2-checkpoint-after-an-exclusion.md).

**How it showed.** A task read its checkpoint outside the job's directory, and saved it whole after each file. After `retry --exclude` of file 1, the job completed
with the rows of files 0, 1 and 3.

**Cause.** Only appends and updates are checked. Nothing refuses the read of the earlier checkpoint, and its replacement has no trace of it.

**Fix.** The agent refuses a job's lookup of an output with data of a run that `Job.reduced_tasks` names. Every interface reads through that lookup,
and a refused read fails its task whatever the exit status. A task may still replace the file without reading it.

**Rejected.** Refusing the `retry`. It needs a scan of all outputs, and would also stop tasks that only replace their files.

**Test.** `test_task_does_not_resume_a_checkpoint_from_before_an_exclusion`, `test_task_replaces_its_unread_outputs_after_an_exclusion`.

**Cost.** A task that resumes by file name fails too, as does another task of the job that reads the file. A refused append now fails at its open, as a read error.

**Open.** A task can still resume from a local file, from the mere existence or size of an output, or from an output of release 0.1, which names no task.
No fix was tried for these. The expected failure `test_task_does_not_resume_a_local_checkpoint_from_before_an_exclusion` shows the first; the others are known from the code.
