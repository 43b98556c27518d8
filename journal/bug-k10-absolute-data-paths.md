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

**Cost.** An edit fails all later tasks, until it is undone. A path inside a script or a configuration file still names the
original.
