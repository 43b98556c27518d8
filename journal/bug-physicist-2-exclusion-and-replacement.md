# A retry after an exclusion and a replacement skipped a good file

**Found by.** Three models independently, which tested jobs, the operator's tools and histories.

**Symptom.** The job completed, and one of its files was never read.

**Cause.** Shares are balanced by size, so a replacement moved files between them, while the indexes of the excluded
tasks stayed.

**Fix.** `update_excluded_tasks` derives them from the present shares, after every change of a job's files.

**Test.** `test_retry_after_an_exclusion_and_a_replacement_runs_every_other_file`.

**Cost.** None.

**Rejected or open.** Storing the old sizes would keep the shares, but a replacement reruns all tasks anyway.
