# A refused `costage put` did not fail its job

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** A script without `set -e` completed with 2 of 4 outputs at a full quota.

**Cause.** `upload_file` left no marker of an unfinished output.

**Fix.** It marks the output until it is saved, so a timeout or a kill counts too. A marker that a full disk refuses now
fails the write. The first fix missed `plan_upload`, which checks the destination before any upload exists, so a `put`
to another user's path still completed. That check now has a marker too, and records a refusal.

**Test.** `tests/cluster/test_whole_results.py`: `test_save_above_the_quota_fails_its_job`, and the `put` cases
of `test_refused_save_fails_its_job_whatever_the_exit_status`.

**Cost.** One marker file for each upload in a task.

**Rejected or open.** A name that exists already fails no task: an exclusive creation may be meant to lose.
