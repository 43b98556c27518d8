# A killed pool worker left its parent's output incomplete

**Found by.** A model that tested the clients.

**How it showed.** `with multiprocessing.Pool()` inside an output's `with` block left it incomplete in about 40% of
runs.

**Cause.** Until the opener's first write, every killed process that had inherited the descriptor counted as a failed
writer.

**Fix.** Such a failure is dismissed when an ancestor writes afterwards or exits with 0.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_killed_child_does_not_fail_a_parent_that_writes_afterwards`.
