# Tasks read a later edit of a data file with an absolute path

**Found by.** The project's own review.

**Symptom.** With `--output` and `--cuts=$PWD/cuts.txt`, a queued job used the cuts of the next submission, and
completed.

**Cause.** Only paths of code were pointed at the copy, because a command may write to any other.

**Fix.** The records of local writes tell the job's own changes from edits. An edit fails the task.

**Failed attempt (R6-1, R6-2).** A file that was edited before a task's start was read from the copy, and the task's writes were
applied to the original. A model that tested this lost another job's update of a database, and a file written beside the copy. That part was
undone, and its test replaced by one of both losses.

**Rejected.** Always using the copy would hide appends and locks from other tasks, and discard files that a program
writes beside its input.

**Test.** `test_data_file_with_an_absolute_path_is_read_as_submitted`,
`test_queued_job_fails_after_an_edit_of_its_data_and_loses_no_write`.

**Paths inside scripts.** A mention of the submit directory in any copied file now makes the filter trace opens for reading
(`test_task_fails_if_its_script_reads_an_edited_original`). Failing on the mention alone would fail jobs beside a log or a build file.

**Read-write opens (R6-3).** Such an open counted as the job's write, and hid all later edits. Now a write counts only if inotify
shows it after a traced open (`test_read_write_open_does_not_hide_an_edit`).

**Cost.** An edit fails all later tasks, until it is undone. A computed path is not seen: tracing every job would also fail those
that read an original on purpose, through `$COSTAGE_SUBMIT_DIRECTORY`.
