# A repeated name gave the result of a replaced input

**Found by.** A model that tested the operator's tools.

**How it showed.** After a restore, `run --name` exited with 0 and printed the result for an input that had been replaced.

**Cause.** The search gave the new version the file id of the old one, and the check compared only ids.

**Fix.** The name of a job whose inputs the backup lacks is refused even if the ids are equal.

**Test.** `test_name_of_a_job_whose_file_ids_may_be_reused_is_refused`.

**Cost.** R9-7 now includes unchanged inputs that happen to get their former ids.
