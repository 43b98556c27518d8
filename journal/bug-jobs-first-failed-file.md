# A job's reason named only one of its unreadable files

**Found by.** A model that tested tape faults.

**Symptom.** Each corrupt file needed its own `retry --exclude`.

**Cause.** The reason was that of the first failure.

**Fix.** It names up to ten of the files that have failed by then.

**Test.** `test_reason_names_all_files_that_cannot_be_recalled`.

**Cost.** None.

**Rejected or open.** The first failure still ends a job with tasks, although its other tasks could run, so later
failures need another retry.
