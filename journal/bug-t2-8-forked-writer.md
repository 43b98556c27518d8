# A forked child's flushed bytes were lost

**Found by.** A model that tested the Python API in jobs.

**How it showed.** The parent's `close` saved the output without the child's line.

**Cause.** `flush` left the bytes in the child's buffer.

**Fix.** It writes them to the shared spool, and each `fsync` after a successful one saves again.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_flushed_bytes_of_a_forked_child_are_saved`.
