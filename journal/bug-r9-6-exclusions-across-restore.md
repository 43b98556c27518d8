# A restore had the backup's exclusions of jobs

**Found by.** A model that reviewed the fixes of restores.

**How it showed.** A job that `rm -r` had excluded after the backup refused globs again. One that was excluded before it and then
retried was omitted from globs, if its record was in a segment of the backup, or if all control state was lost.

**Cause.** The restore took exclusions from the backup, and looked for retries only among the jobs outside its segments.

**Fix.** Only the valid exclusions of the present state hold. A job of the backup's segments that has changed is loaded first.

**Test.** The last three tests of `tests/unit/scheduler/test_restored_jobs.py`.

**Cost.** After the loss of all control state, an excluded job refuses globs until `rm -r` is repeated.
