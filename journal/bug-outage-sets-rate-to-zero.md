# An outage set a job's rate to zero for good

**Found by.** CI, in one run of `test_revoked_jobs_that_skip_unreadable_files_do_not_report_success`.

**How it showed.** All block servers were paused just after a job had started. It was told "at its command's measured cost, the disks give
each worker at most 0 B/s", and was not revoked.

**Cause.** During a job's first 8 s of reading, the broker lowers its rate to what the disks can deliver at its measured cost. It counted
only reachable disks. The lower rate is permanent, and a worker with a rate of zero never starves.

**Fix.** A site with more unreachable disks than the reserve for one host does not lower a rate. Its outage leads to the ordinary notices.

**Test.** `tests/unit/scheduler/test_real_hardware.py`, `test_outage_during_the_first_reads_leaves_the_reserved_rate`.

**Cost.** A command that is too costly for the disks learns of it during such an outage only when its workers starve.
