# Tasks read a later edit of a data file with an absolute path

**Found by.** The project's own review.

**Symptom.** With `--output` and `--cuts=$PWD/cuts.txt`, a queued job used the cuts of the next submission, and
completed.

**Cause.** Only paths of code were pointed at the copy, because a command may write to any other.

**Fix.** The records of local writes tell the job's own changes from edits. A file that was edited before a task's start
is read from the copy, and the task's writes to it are applied to the original. An edit during the task fails it.

**Rejected.** Always using the copy would hide appends and locks from other tasks, and discard files that a program
writes beside its input.

**Test.** `test_data_file_with_an_absolute_path_is_read_as_submitted`,
`test_queued_job_reads_the_submitted_data_and_appends_to_an_edited_log`.

**Cost.** An edit fails the tasks that are running. A path inside a script or a configuration file still names the
original.
