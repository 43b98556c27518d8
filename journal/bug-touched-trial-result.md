# `touch -m` made a trial's result every task's output (local 2)

**Found by.** A model that reviewed the fixes of trial results.

**Symptom.** The outputs of two tasks summed to 202 instead of 2.

**Cause.** Linux reports a change of only the mtime as `IN_MODIFY`, like a write.

**Fix, undone.** The tracer executed such a `utimensat` itself and also set the atime, which raises `IN_ATTRIB`. That
[made correct programs fail](bug-r13-7-interrupted-utimensat.md), so the fault is open.

**Rejected.** Comparing the content. A Fortran task that repeats the trial writes the same bytes in place, and would fail or lose its output.

**Test.** `test_task_does_not_save_a_touched_trial_result`, an expected failure.
