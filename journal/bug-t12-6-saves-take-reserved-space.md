# Other users took the space of a job's `--output-size`

**Found by.** A model that tested the operator's tools.

**How it showed.** Two users saved within their default quotas, and a running job failed at its last save.

**Cause.** Default quotas ignored other users' reservations.

**Fix.** They exclude them.

**Test.** `tests/unit/scheduler/test_drain_space.py`: `test_default_quota_excludes_what_jobs_of_other_users_reserve`.

**Cost.** Quotas that an operator sets can still overcommit the space.
