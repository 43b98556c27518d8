# Other users took the space of a job's `--output-size`

**Found by.** A model that tested the operator's tools.

**How it showed.** Two users saved within their default quotas, and a running job failed at its last save.

**Cause.** Default quotas ignored other users' reservations.

**Fix.** They exclude them.

**Test.** `tests/unit/scheduler/test_drain_space.py`: `test_default_quota_excludes_what_jobs_of_other_users_reserve`.

**Still open.** Quotas that an operator sets can overcommit the space. So can default ones with three or more sites: they count all
sites' space, but uploads fill the two nearest sites, and the last one alone takes no output.
`test_other_users_take_no_reserved_output_space` is an expected failure for both.

**Failed attempt.** Every save and submission had to leave the sum of all reservations in the space that any placement can use. That passed
the test with 2, 3 and 5 sites, but broke `test_reservations_refuse_no_job_of_another_user`: the queued jobs of two users then refused all
other users' jobs and saves. An exact fix must reserve the space at admission, and make jobs wait for it.
