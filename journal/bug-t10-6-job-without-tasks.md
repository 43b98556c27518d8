# A job that waited for others counted as having no unfinished task

**Found by.** A model that tested jobs.

**How it showed.** A glob omitted a failed `--after` job with tasks. After a restore, the partial result of such a job passed
as whole, and its retry counted inputs twice.

**Cause.** The job has no files, and so no tasks, until its dependencies complete.

**Fix.** Until then every task counts as unfinished, and every output of an earlier attempt as superseded.

**Test.** `tests/unit/scheduler/test_unresolved_results.py`.
