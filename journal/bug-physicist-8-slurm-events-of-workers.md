# Slurm's preemption or suspension of a task's worker had no effect

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** Preempted tasks ran again silently in spite of `--on-revoke stop`, and the suspension of one of two workers
gave no notice.

**Cause.** Every interruption but a cancellation was dropped once a task had started, and a wait counted only if all
supervisors waited.

**Fix.** A preemption, a time limit or an excess of memory that costs a task decides the job's state. Unless the policy
stops the job, the other workers continue, with a warning. A partial suspension gives a warning too.

**Test.** `test_event_of_one_worker`.

**Cost.** A job with tasks needs `--on-revoke requeue` to outlast preemptions.
