# Mistyped jobs were accepted

**Found by.** The project's own review.

**Symptom.** `python missing.py` failed after the recall, and a mistyped archive path after the job's dependencies. A
refused job's copy of its directory counted against the quota.

**Cause.** Nothing checked the first two, and the copy was saved before any check.

**Fix.** The client checks the script, the broker warns at once of a missing archive path, and a dry run precedes the save of a
copy.

Refusing such a path broke jobs whose files are imported while they wait.

**Test.** `test_mistyped_submission_is_refused_and_leaves_no_copy`.

**Cost.** One more request for a new copy above 24 kB.
