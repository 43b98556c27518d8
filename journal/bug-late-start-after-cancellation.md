# A command starts after its job's cancellation

**Found by.** A model that read the supervisor.

**How it showed.** With the job's agent killed, `costage cancel` succeeded at another site, and the next `{file}` run then started.

**Cause.** A supervisor outlives its agent, and only that agent tells it of a cancellation. Its lease bounds the starts.

**Still open; no fix was tried.** Each start would have to wait for the agent, which stops all jobs during its restart, or ask another site.

**Test.** `test_no_command_starts_after_a_cancellation_while_the_agent_is_down`, an expected failure.
