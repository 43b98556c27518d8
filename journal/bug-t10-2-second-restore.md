# A second restore completed a job without its results

**Found by.** A model that tested jobs.

**How it showed.** An old backup was restored, the job retried, and a newer backup restored. The job was completed with 1 of
4 outputs.

**Cause.** The retry had moved the results aside, and the newer backup's state `completed` stood.

**Fix.** Such a job fails, with the retried tasks unfinished.

**Test.** `tests/unit/scheduler/test_restored_jobs.py`:
`test_completed_job_of_a_backup_is_unfinished_if_a_retry_has_moved_its_results`.
