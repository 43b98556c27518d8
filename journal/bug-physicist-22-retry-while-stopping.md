# `wait` followed by `retry` failed on Slurm

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The dimuon example stopped with "the workers of job 2 are still stopping".

**Cause.** A job's final state can precede the exit of its workers, and the broker refuses a retry until then.

**Fix.** The refusal has its own error class, and the client waits for up to the grace period plus its call timeout.

**Test.** `test_retry_waits_for_the_workers_of_the_last_attempt`.

**Cost.** None.
