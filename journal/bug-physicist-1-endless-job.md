# A job with tasks never ended after the loss of a supervisor

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The job stayed `running` with idle workers.

**Cause.** The replacement supervisor waited for tasks that its predecessor had started, which no later grant lists.

**Fix.** The agent tells all supervisors to end once no task can start. It counts the claims on disk too, since a
supervisor may be killed before it records one.

**Test.** `test_replacement_supervisor_is_told_to_end_after_the_last_task`.

**Cost.** One directory listing at each supervisor's exit.
