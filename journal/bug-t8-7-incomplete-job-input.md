# A job's mount showed an incomplete input as complete

**Found by.** A model that tested the clients.

**How it showed.** In a job with `--allow-incomplete`, `cp {file} OUTPUT` made a complete copy of an incomplete input.

**Cause.** The mount's entries for a job's inputs lacked `is_complete`.

**Fix.** They have it.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_copy_of_a_jobs_incomplete_input_is_incomplete`.
