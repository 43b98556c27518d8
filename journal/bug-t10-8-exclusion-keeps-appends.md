# An exclusion completed a job with the excluded task's data

**Found by.** A model that tested jobs.

**How it showed.** `retry --exclude` of the last failed task completed the job, although a shared output had that task's
record.

**Cause.** A job without unfinished tasks completed however it ended, also when the check of its appends failed it.

**Fix.** It completes only once its earlier outputs have been checked.

**Test.** `tests/unit/scheduler/test_unresolved_results.py`.
