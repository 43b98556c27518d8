# A restart of the agent cancelled a job with tasks on Slurm

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The job ended as `cancelled`, although no user had cancelled it.

**Cause.** The agent remembered only in memory which workers it had cancelled itself.

**Fix.** It creates a file in the job directory before each `scancel`.

**Test.** `test_agents_own_cancellation_does_not_cancel_the_job_after_a_restart`.

**Cost.** None.
