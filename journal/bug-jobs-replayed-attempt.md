# A retry after a restore completed without running

**Found by.** A model that tested the operator's tools.

**Symptom.** The command ran 0 times, and the completed job had no output.

**Cause.** The retry got the number of an attempt that had followed the backup. The agent found that attempt's
directory, and reported its results.

**Fix.** The agent's record, its reports and the job directory name the retry's request. A directory of another retry is stopped and
renamed.

**Test.** `test_results_count_only_for_the_retry_that_produced_them`.

**Cost.** One small file for each attempt of a retried job.

**Rejected or open.** Skipping attempt numbers in a restore would miss the jobs that are only in the catalog.
