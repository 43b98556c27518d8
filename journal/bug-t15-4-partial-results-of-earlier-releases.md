# T15-4: an earlier release's partial result was selectable

**Found by.** A model that tested upgrades.

**How it showed.** A job saved outside its directory, and failed. After the upgrade, a glob returned 2 of 3 rows.

**Cause.** Older records lack `is_job_result`, whose default also meant that a user had renamed the output.

**Fix.** The default is None. Such an output counts as its compute job's result, unless it was renamed after that job's end.

**Test.** `test_output_of_an_earlier_release_outside_the_job_directory_refuses_a_selection`.

**Cost.** Release 0.1 recorded no renames, so a failed job's file that a user renamed then needs another rename.
