# A restore made an ended attempt's token valid again

**Found by.** A model that tested jobs.

**How it showed.** A retry after a restore had the number of an attempt that still ran without its agent. An input counted
twice.

**Cause.** Only saved outputs told of attempts after the backup.

**Fix.** The restore records the present attempt's number, and a retry skips it.

**Test.** `tests/unit/scheduler/test_restored_jobs.py`: `test_retry_after_a_restore_repeats_no_attempt_number`.
