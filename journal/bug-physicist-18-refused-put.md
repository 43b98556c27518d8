# A refused `costage put` did not fail its job

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** A script without `set -e` completed with 2 of 4 outputs at a full quota.

**Cause.** `upload_file` left no marker of an unfinished output.

**Fix.** It marks the output until it is saved, so a timeout or a kill counts too. A marker that a full disk refuses now
fails the write.

**Test.** `tests/cluster/test_whole_results.py`: `test_save_above_the_quota_fails_its_job`.

**Cost.** One marker file for each upload in a task.

**Rejected or open.** A name that exists already fails no task: an exclusive creation may be meant to lose.
