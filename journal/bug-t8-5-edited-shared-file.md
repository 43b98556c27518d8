# T8-5: editing a shared file before a retry counts the other tasks twice

A model that tested jobs removed a failed task's line from a file that four tasks had appended to, and retried. The job completed with seven lines.

**Cause.** The retry reran all of the file's tasks, but did not move the file aside, since the user had saved its last version. The fix of T8-1
would have done the same to a file outside the job's directory that is renamed and then saved again.

**Fix.** The status also records the shared files in the job's directory. Before any task is reopened, a replacement at a recorded path is marked
as having the finished tasks' data, so the rule of [R2-4](bug-r2-4-r2-5-r2-6-repeated-appends.md) fails the attempt with that cause. The broker
cannot know which lines the user kept, so it neither moves the file nor trusts it.

A status records 16 paths in the job's directory and 16 outside. Once such a list is full, a later attempt may extend no further file that has got its name
since the submission and has no data of the job.

**Cost.** In such a job, that also refuses a first append to a log that another writer has changed meanwhile.

**Test.** `test_finished_task_does_not_append_again_to_the_users_copy_of_a_shared_file`, which failed in all three cases before the fix, and
`test_task_does_not_append_to_the_users_copy_of_an_unrecorded_shared_file`.
