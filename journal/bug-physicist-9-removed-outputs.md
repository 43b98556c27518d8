# A `{file}` run removed or repeated an earlier run's output

**Found by.** A model that tested jobs as a physicist would run them. Another model confirmed the case of equal bytes.

**Symptom.** `rm -f *.out` left 2 of 6 outputs, and three runs that wrote the same line to one name left one line. Both
jobs completed.

**Cause.** Only the bytes of files that still existed were compared.

**Fix.** Each run's non-empty outputs must exist at the task's end. A run that rewrites one with equal bytes fails
unless it has another result.

**Test.** `test_each_run_keeps_its_result`.

**Cost.** One `stat` for each output of a task with several runs.

**Rejected or open.** Failing every rewrite with equal bytes would break commands that copy a constant file beside each
result.
