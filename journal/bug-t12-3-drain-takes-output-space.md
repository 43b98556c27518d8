# A drain took the space that a job had reserved

**Found by.** A model that tested the operator's tools.

**How it showed.** `admin drain` exited with 0, and a running job then failed to save within its `--output-size`.

**Cause.** A drain checked only the booked rates.

**Fix.** It also waits, and moves no block, while admitted jobs' reservations need the servers.

**Test.** `tests/unit/scheduler/test_drain_space.py`: `test_drain_waits_for_a_job_whose_output_size_needs_the_server`.

A model that reviewed the fix submitted such a job after the drain, and it failed too. Submissions now exclude draining servers:
`test_submission_reserves_no_space_of_a_drained_server`.
