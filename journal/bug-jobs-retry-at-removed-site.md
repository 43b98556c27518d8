# A retry at a removed site ended with an internal error

**Found by.** A model that read the code.

**Symptom.** The planner raised `KeyError` for the retried job.

**Cause.** A retry checked the site only if it changed a resource.

**Fix.** The retry is refused unless it has `--site`.

**Test.** `test_retry_of_a_job_at_a_removed_site_needs_another_site`.
