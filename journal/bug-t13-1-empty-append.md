# A retry dropped finished tasks' rows after an empty append

**Found by.** A model that tested jobs.

**How it showed.** A task appended no bytes to a shared file, and failed. After a retry, the job completed with 0 of 2 rows.

**Cause.** The version moved aside with that task, which did not count as sharing the file, so the others did not run again.

**Fix.** The task that saves a version always shares it.

**Test.** `test_task_that_appends_no_bytes_shares_the_file`.

**Cost.** Such a retry repeats the other writers. A job that had already failed this way under an earlier release is not repaired.
