# A glob omits an unfinished job that has saved nothing

**Found by.** The project's own notes.

**How it showed.** A glob over several jobs' directories gives the other jobs' files, without a refusal.

**Cause.** A job has no directory until its first save.

**Fix.** A glob with a wildcard for the job id that has matched some job's files asks the agent for the unfinished jobs that it
covers, whether or not they have files. The mount shows them as in [clients 11](bug-clients-11-glob-omits-failed-job.md).

This was first rejected, because a failed job without files could not be cleared. The broker now records that the user has
removed an attempt's files or its empty directory. A glob without a match in any job is not checked, and merges do not refuse each other.

**Test.** `tests/cluster/test_job_globs.py`.

**Cost.** The record `DiscardedResult`, and the requests `ListUnfinishedResults` and `DiscardResult`. Such a glob takes one more
lookup, and is refused while an unrelated job whose id it matches is unfinished.
