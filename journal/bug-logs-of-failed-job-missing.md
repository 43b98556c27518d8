# `costage logs` printed nothing and succeeded

A model that tested the operator's tools saw it once, for a failed job after the loss of its agent's disk.

**Cause.** Only the logs of a completed job were counted. Otherwise a missing job directory looked like a silent program.

**Fix.** The agent tells which attempts' directories it has. The client raises if that of a launched and ended attempt, or of `--attempt`, is at no site.

**Test.** `test_missing_logs_of_a_failed_job_are_an_error`.
