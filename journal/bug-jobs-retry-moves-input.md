# A retry replaced the input of another running job

**Found by.** A model that tested the fixes for jobs.

**Symptom.** The second job read the old and then the new content of one path, and completed.

**Cause.** Moving an earlier attempt's output aside was the only rename that ignored the jobs which use it.

**Fix.** The retry is refused while such a job runs. An automatic requeue fails it with `input_removed`. A waiting job
keeps the file, under its new path.

**Test.** `test_no_job_keeps_running_on_an_input_that_moves_aside`.

**Cost.** A retry lists the job's outputs once more.

**Rejected or open.** Delaying a requeue could deadlock: the reader may need the slots that it holds.
