# A job that is requeued after a broker outage repeats its local appends (R17-2)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** A job with `--on-revoke requeue` completed with a row twice, after all brokers had been down for `server_lost_timeout`.

**Cause.** A job that its lease has killed is revoked, and a requeue counts as a requested rerun, whose appends are not checked.

**Fix.** None was tried. It is a further trigger of [local 1](bug-lost-task-repeats-local-appends.md), which every requeue has.

**Test.** The expected failure of local 1, `test_retry_does_not_repeat_an_append_to_a_local_file`, which reruns the task by `retry`.
