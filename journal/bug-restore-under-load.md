# A restore under load dropped jobs and listed unfinished uploads

**Found by.** The first recorded history with a restore under load, seed 4101.

**How it showed.** Acknowledged jobs were answered with `no such job`. Five saves that the restore had interrupted, and that
their writers repeated, also appeared as incomplete `recovered-` outputs.

**Cause.** The restore kept only the completed later jobs, and did not pass the open uploads to the search.

**Fix.** Later jobs stay, the unfinished ones as failed. An upload that was open gets a name only from a label.

**Test.** `tests/unit/scheduler/test_restored_jobs.py`, and `test_upload_that_is_open_in_the_present_state_gets_no_name` in
`tests/unit/test_recovery_search.py`.

**Cost.** A job whose inputs the backup lacks cannot be retried, since it could read other files. A job that was unfinished
in the backup still fails even if it has completed since: scripts retry it, as the manual says.
