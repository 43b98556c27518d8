# close() returned after a failed spool write

**Found by.** A model that tested the clients.

**How it showed.** `logging` swallowed the error of a write, and the program exited with 0 without its output.

**Cause.** The failed write closed the file, and `close` took a closed file for a saved one.

**Fix.** The file keeps the error, and each `close` raises it.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_close_raises_after_a_failed_write`.

**Cost.** None.
