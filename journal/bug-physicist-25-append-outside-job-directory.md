# A requeue doubled an append outside the job's directory

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** Four tasks left five lines, and the job completed without a notice.

**Cause.** Only shared files in the job's directory coupled their tasks and moved aside.

**Fix.** The status records appends to other writers' outputs anywhere. A file that only this job has written moves
aside, and its writers run again. Otherwise the job is not requeued, and its reason says why.

**Test.** `test_requeue_undoes_the_appends_to_the_jobs_own_file_outside_its_directory`,
`test_task_whose_append_cannot_be_undone_is_not_requeued`.

**Cost.** Two fields in `JobStatus`. A job whose lost task has updated an older file needs a manual retry.

**Rejected or open.** A file outside that only one task writes is its checkpoint, so it stays, and a second run's
appends add to it.
