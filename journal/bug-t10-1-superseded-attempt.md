# A superseded attempt truncated a completed job's local results

**Found by.** A model that tested jobs.

**Symptom.** An agent stayed down, and its job completed at another site. The old supervisor then started three tasks, which emptied their results.

**Cause.** A supervisor learned of its attempt's end only from its agent.

**Fix.** The agent renews a lease in the job directory from each report that the broker answers. It expires before the broker may
end the attempt, and the supervisor then suspends its commands. Killing them would fail jobs in an outage that ends no attempt.

**Test.** `test_attempt_without_its_agent_cannot_change_the_local_files_of_the_next_attempt`,
`test_retry_waits_while_the_workers_of_a_silent_site_may_write_local_files`.

**Cost.** Tasks pause after 9 minutes without an agent or a broker, and keep their file locks meanwhile. The clocks of the agent and its
workers must agree within 5% of `server_lost_timeout`.
