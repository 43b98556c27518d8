# A finalizer completed a partial output

**Found by.** A model that tested the Python API in jobs.

**How it showed.** After an uncaught exception, `ParquetWriter.__del__` replaced an output with its first batch.

**Cause.** Its plain `close` looked deliberate.

**Fix.** A `close` below a `__del__` counts as garbage collection, unless that `__del__` opened the file.

**Test.** `tests/cluster/test_client_acknowledgements.py`,
`test_close_by_a_finalizer_saves_only_what_that_finalizer_opened`.
