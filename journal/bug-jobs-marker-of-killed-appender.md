# A later append hid a killed appender

**Found by.** A model that tested the fixes for jobs.

**Symptom.** The job completed without the killed process's row.

**Cause.** A task had one marker for each path, and any complete save removed it.

**Fix.** Each open file has its own marker. Only a whole replacement or a removal clears those of others.

**Test.** `test_only_a_replacement_makes_up_for_a_killed_appender`,
`test_unclosed_append_fails_its_job_after_another_append_of_its_process`.

**Cost.** A replacement lists the markers of the job's open outputs.

**Failed attempt.** One marker for each process missed two files of one process.
