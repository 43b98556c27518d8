# A deferred recall kept the first queued job from running

**Found by** a model that tested the core.

**How it showed.** Two queued jobs each held retained files in the space that the other needed. With an unrelated recall
deferred, either neither ran, or the earlier job lost its files to the later one.

**Cause.** Every recall counted as activity, so the cluster was never idle. Overdue spooled files of any job then evicted any file.

**Fix.** A recall that is deferred, or that waits for cache space, is no activity. A spooled file evicts a waiting job's retained
files only if a drive has stalled.

**Test.** `test_first_job_wins_a_deadlock_despite_recalls_that_cannot_finish`.
