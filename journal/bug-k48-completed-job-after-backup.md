# A restore marked the results of later jobs as incomplete

**Found by.** The project's documents listed it as a limit.

**How it showed.** The outputs of a job that completed after the backup needed `--allow-incomplete`.

**Cause.** The restore dropped the job's record.

**Fix.** It keeps the present state's completed jobs that the backup lacks, also those in its segments.
An output that the search never finds keeps its name, so that the result fails
instead of shrinking.

**Test.** `tests/cluster/test_restore.py`: `test_result_of_a_job_after_the_backup_stays_complete`.

**Cost.** No block server records that a job completed, so the limit remains after the loss of all control state.
