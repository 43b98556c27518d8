# A job completed without an unclosed text output

**Found by.** A model that tested the Python API in jobs.

**How it showed.** A text file of under 8 KiB that was never closed was discarded, and the job completed.

**Cause.** The marker was created at the first write, which the text wrapper had buffered.

**Fix.** It is created at the open.

**Test.** `tests/cluster/test_whole_results.py`, the programs that leave an output unfinished.
