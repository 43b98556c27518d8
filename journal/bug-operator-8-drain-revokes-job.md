# A drain took the bandwidth of a running job

**Found by.** A model that tested the operator's tools.

**How it showed.** `drain` exited with 0 for three of four servers, and the job that had booked them was revoked.

**Cause.** The drain moved the job's inputs onto the remaining servers, and checked no booking.

**Fix.** While the running jobs together, or one admitted job, have booked more than the remaining servers' ceiling, no
cell or replica moves, and `drain` names a job.

**Test.** `tests/unit/scheduler/test_draining.py`: `test_drain_moves_no_block_while_a_running_job_needs_the_bandwidth`.

**Cost.** Such a drain lasts until those jobs end. Booked disk time is not compared.
