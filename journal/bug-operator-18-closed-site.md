# Closing a site stalled its task job

**Found by.** A model that tested the operator's tools.

**Symptom.** After `slots = 0`, a task job stayed `running` with no worker while another site was idle.

**Cause.** Its width fell to 0, and nothing ended the attempt.

**Fix.** Once its running tasks have ended, the job queues again for the others.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.
