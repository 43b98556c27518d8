# The loss of a site hid a task's overwrite

**Found by.** A model that tested jobs.

**Symptom.** A task truncated another's local result, and its site was destroyed. The job completed elsewhere with one of two results.

**Cause.** The record of the overwrite was lost with the site, and an empty or missing file showed nothing.

**Fix.** Each overwrite also leaves a marker in the submit directory, until the task has passed its check.

**Test.** `test_overwrite_counts_without_its_records`.
