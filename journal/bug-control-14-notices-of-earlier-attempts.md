# A requeue erased the revocation notice

**Found by.** A model that tested the control core.

**Symptom.** A job completed in its second attempt with no notice.

**Cause.** Agents stop the workers for a revocation in `JobStatus.notices`, so each admission cleared them.

**Fix.** An admission moves them to `earlier_notices`, which only the status shows.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.
