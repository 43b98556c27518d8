# Mistyped jobs were accepted

**Found by.** The project's own review.

**Symptom.** `python missing.py` failed after the recall, and a mistyped archive path after the job's dependencies. A
refused job's copy of its directory counted against the quota.

**Cause.** Nothing checked the first two, and the copy was saved before any check.

**Fix.** The client checks the script, the broker resolves archive paths at once, and a dry run precedes the save of a
copy.

**Test.** `test_mistyped_submission_is_refused_and_leaves_no_copy`.

**Cost.** One more request for a new copy above 24 kB.
