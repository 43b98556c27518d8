# A job completed although the gateway refused its outputs

**Found by.** A model that checked histories of clients' requests.

**Symptom.** `curl -T` got 413, and exited with 0.

**Cause.** The gateway recorded only failed reads.

**Fix.** It keeps each task's paths from the start of a PUT until their save, and the supervisor asks for them at the
task's end. A PUT also makes the supervisor monitor that gateway.

**Test.** `tests/cluster/test_whole_results.py`: the HTTPS cases of
`test_refused_save_fails_its_job_whatever_the_exit_status` and `test_save_above_the_quota_fails_its_job`.

**Cost.** A gateway's restart now fails the running tasks of jobs that only write through it. `GatewayFailure` has a new
field.
