# A later append hid a killed appender

**Found by.** A model that tested the fixes for jobs.

**Symptom.** The job completed without the killed process's row.

**Cause.** A task had one marker for each path, and any complete save removed it.

**Fix.** Each process has its own marker. Only a whole replacement or a removal clears those of others.

**Test.** `test_only_a_replacement_makes_up_for_a_killed_appender`.

**Cost.** A replacement lists the markers of the job's open outputs.

**Rejected or open.** Two files of one process still share a marker.
