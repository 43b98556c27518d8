# A failing ak.to_parquet_row_groups saved a partial file as complete

**Found by.** A model that read the Python API.

**How it showed.** The iterator raised after its first row group. A valid Parquet file with that group replaced the earlier output.

**Cause.** Awkward closes its writer in a `finally` clause inside the `with` block, and such a `close` counts as deliberate.

**Fix.** A `close` while that module handles an exception discards the output. Doing so for every `finally` was rejected, since
programs save their logs that way.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_failed_iterator_of_row_groups_saves_no_parquet_file`.
