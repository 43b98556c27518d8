# A job failed if `slurmctld` was down at its launch

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** After 120 s the job failed as `launch_failed`, although nothing had started.

**Cause.** An outage and a refusal raised the same error.

**Fix.** An outage queues the job again. The site has no slots by then, so the job waits.

**Test.** `test_launch_in_an_outage_of_the_controller_requeues_the_job`.

**Cost.** The outage uses one of the job's 10 attempts.
