# A PUT that was refused for its name failed no task

**Found by.** A model that tested the fixes for jobs.

**Symptom.** `curl -T` to a Latin-1 name got 400, and the job completed without the output.

**Cause.** The gateway decoded the path before it recorded the PUT.

**Fix.** It records the undecoded path in that case.

**Test.** The last case of `test_refused_save_fails_its_job_whatever_the_exit_status`.

**Cost.** None.

**Rejected or open.** A refused `MOVE` fails no task, since its source stays saved.
