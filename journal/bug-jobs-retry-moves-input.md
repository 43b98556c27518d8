# A retry replaced the input of another running job

**Found by.** A model that tested the fixes for jobs.

**Symptom.** The second job read the old and then the new content of one path, and completed.

**Cause.** Moving an earlier attempt's output aside was the only rename that ignored the jobs which use it.

**Fix.** A running job that has the output as an input fails with `input_removed`. A waiting job keeps the file, under
its new path.

**Test.** `test_retry_fails_a_running_job_whose_input_it_moves_aside`.

**Cost.** None.

**Rejected or open.** Delaying the retry could deadlock: the reader may need the slots that the retry holds.
