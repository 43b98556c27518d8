# A lost job's outputs outside its directory looked whole

**Found by.** A model that tested the operator's tools.

**How it showed.** After the loss of all control state, a glob over `skims/*.txt` of a failed, later job gave 2 of 3 rows, and exited with 0.

**Cause.** Only outputs in the job's directory counted as evidence of a lost record.

**Fix.** The selected output counts too.

**Test.** `test_output_outside_the_directory_of_a_job_without_a_record_is_a_partial_result`.

**Cost.** [K48](bug-k48-completed-job-after-backup.md) now includes such outputs of completed jobs.
