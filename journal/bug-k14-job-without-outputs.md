# A glob omits an unfinished job that has saved nothing

**Found by.** The project's own notes.

**How it showed.** A glob over several jobs' directories gives the other jobs' files, without a refusal.

**Cause.** A job has no directory until its first save.

**Fix.** None. Nothing tells whether a job will save anything, so every glob with a wildcard for the job id would be
refused by any running or failed job of the user, and a failed one could not be cleared by removing its files. `--after`
makes a merge wait for named jobs.

**Test.** None passes yet.
