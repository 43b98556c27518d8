# `sys.exit(0)` in a `with` block discarded an output unnoticed

**Found by.** A model that tested the Python API in jobs.

**How it showed.** The job completed without the output, and without a message.

**Cause.** Every exception counted as an abort that the worker had chosen, which removes the marker.

**Fix.** Only an `Exception` does. A successful exit warns, and the marker fails the task. Saving instead would complete
a partial output when a signal handler exits.

**Test.** `tests/cluster/test_whole_results.py`, the programs that leave an output unfinished.
