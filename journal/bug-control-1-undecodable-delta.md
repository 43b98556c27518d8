# A task job with secondary files committed a delta that nothing could decode

**Found by.** A model that tested the control core.

**Symptom.** After one `--files-per-task --secondary` job, every agent and standby exited with `Expected int, got bool`,
and after a restart every broker did too.

**Cause.** `count_readers` returned `max(0, True)`. `select_tasks` counted finished tasks as ready, so the ready set had
only the secondary file, and `True` became a grant's width. The leader never decoded what it committed.

**Fix.** `select_tasks` keeps only tasks of the window, and `count_readers` returns an integer. `BrokerContext.apply`
decodes each change before it enters the state, so that a bad value fails its own request or job, and `commit_changes`
decodes each delta before it writes it. `TaskGrant` reads a stored `true` as 1, so a stopped cluster starts again
without a migration.

**Test.** tests/unit/test_log_writer.py and tests/unit/scheduler/test_job_isolation.py.

**Cost.** Each change is encoded once more and decoded twice in the leader. This was not measured.
