# Archived outputs renewed a job's reservation

**Found by.** A model that stressed the system.

**How it showed.** A job with `--output-size 10MB` saved 18 MB under a quota of 10 MB.

**Cause.** An output that moved into a segment no longer counted against the reservation, within which saves skip the
quota.

**Fix.** The archiver adds its size to the job's status in the same delta.

**Test.** `tests/unit/scheduler/test_output_quotas.py`: `test_output_in_a_segment_still_uses_its_jobs_reservation`.
