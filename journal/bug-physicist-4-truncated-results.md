# Finished tasks ran twice without a fault

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** 1,500 tasks appended about 1,880 lines.

**Cause.** Each result repeated the replaced files of all earlier tasks, and the agent read only the first 32 MiB of the
results.

**Fix.** A supervisor reports each file once, and the agent reads all lines.

**Test.** `test_all_results_are_read_except_one_that_was_cut_short`.

**Cost.** None.
