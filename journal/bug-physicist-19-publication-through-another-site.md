# A recorded read failure was ignored during the agent's restart

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** A task without an incident file skipped a corrupt input, and its job completed.

**Cause.** Only the job's own agent refuses `FinishTask`, and the request failed over to another site.

**Fix.** The supervisor sends it only to its own site, whose agent first catches up with the attempt.

**Test.** `test_task_is_published_only_through_its_own_site`.

**Cost.** Publication waits while the site's agent is down. A worker runs at most five tasks meanwhile.
