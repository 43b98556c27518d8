# A retry that replaced its checkpoint exceeded the quota

**Found by.** A model that stressed the system.

**How it showed.** A user stored 18 MB under a quota of 10 MB.

**Cause.** The quota check credited the replaced version, which a retry keeps in `earlier-attempts`.

**Fix.** The check and the replacement share one rule for which versions are kept.

**Test.** `tests/unit/scheduler/test_output_quotas.py`: `test_version_that_a_retry_keeps_still_uses_the_quota`.
