# A deep directory tree stopped the agent at each start

**Found by.** A model that tested limits and bad input.

**Symptom.** The agent exited with `RecursionError` after a job had left 1,100 nested directories.

**Cause.** `os.walk` and `shutil.rmtree` are recursive in Python 3.11.

**Fix.** The agent and the supervisor use `du` and `rm`, which also handle paths above `PATH_MAX`. An unexpected
exception in a worker's thread now fails its task, instead of ending the thread.

**Test.** `test_deep_tree_is_measured_and_removed`.

**Cost.** One process for each measured or removed directory.
