# A superseded attempt truncated a completed job's local results

**Found by.** A model that tested jobs.

**Symptom.** An agent stayed down, and its job completed at another site. The old supervisor then started three tasks, which emptied their results.

**Cause.** A supervisor learned of its attempt's end only from its agent.

**Fix.** The agent renews a lease in the job directory from each report that the broker answers. It expires before the broker may
end the attempt. The write tracer then delays opens, and a command that already holds a shared file is killed. Killing all would fail jobs in an outage that ends no attempt.

**Failed attempt (R8-1, R8-2, R8-10).** `SIGSTOP` made shells with job control skip a step, kept locks, and came too late on a resumed machine.

**Test.** `test_attempt_without_its_agent_cannot_change_the_local_files_of_the_next_attempt`,
`test_retry_waits_while_the_workers_of_a_silent_site_may_write_local_files`.

**Cost.** After 9 minutes without an agent or a broker, tasks with an open local file run again. The clocks of the agent and its
workers must agree within 5% of `server_lost_timeout`.
