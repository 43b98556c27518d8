# `touch -m` made a trial's result every task's output (local 2)

**Found by.** A model that reviewed the fixes of trial results.

**Symptom.** The outputs of two tasks summed to 202 instead of 2.

**Cause.** Linux reports a change of only the mtime as `IN_MODIFY`, like a write.

**Fix.** If a copied file matches `--output`, the tracer executes such a `utimensat` itself, and also sets the atime to its current
value. That raises `IN_ATTRIB`. A job of one task and one run has no tracer, and still saves the file.

**Rejected.** Comparing the content. A Fortran task that repeats the trial writes the same bytes in place, and would fail or lose its output.

**Test.** `test_modification_time_makes_no_trial_result_an_output`.

**Cost.** In such a job, `utimensat` takes as long as a traced open, and a signal handler can interrupt it.
