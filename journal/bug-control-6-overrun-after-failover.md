# An overrunning task job was never revoked after a failover

**Found by.** A model that tested the control core.

**Symptom.** A hung task job kept all slots, and the next job stayed queued.

**Cause.** The booker had its own test for an overrun, which was always false for a job of an earlier term.

**Fix.** The booker and the revoker share `compute_overrun_time`.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.
