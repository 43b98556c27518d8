# A retry after a restore dropped the rows of finished tasks

**Found by.** Two models independently, which tested the operator's tools and checked histories.

**Symptom.** The job completed, and the rows of the tasks that had finished before the backup were only in
`earlier-attempts`.

**Cause.** The restore lost the record of which tasks shared the file, but the file still moved aside with its last
writer.

**Fix.** If a restored job's directory has a file of several writers, the retry runs all tasks.

**Test.** `test_retry_after_a_restore_reruns_the_tasks_that_have_shared_a_file_since`.

**Cost.** Such a retry also repeats tasks that shared nothing.

**Rejected or open.** Appends outside the job's directory that followed the backup are not known, so a retry repeats
them.
