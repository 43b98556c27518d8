# A job's reason named only one of its unreadable files

**Found by.** A model that tested tape faults.

**Symptom.** Each corrupt file needed its own `retry --exclude`.

**Cause.** The reason was that of the first failure.

**Fix.** A job with tasks first runs those that lack no file, and then names up to ten failed files.

**Test.** `test_reason_names_all_files_that_cannot_be_recalled`, `test_failed_recall_stops_no_other_task`.

**Cost.** Such a job fails later. If another of its tasks has failed, it also waits 30 s for a possible save.
