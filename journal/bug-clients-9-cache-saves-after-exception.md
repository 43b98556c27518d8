# fsspec's caches saved a partial file after an exception

**Found by.** A model that tested the clients.

**How it showed.** An exception in the `with` block of `simplecache::costage://` replaced the output with a complete
partial one.

**Cause.** The cache's `close` calls `put`, which had no check for an unwinding exception.

**Fix.** `put` raises that exception if the cache's commit is its caller, and deletes the cached copy. A deliberate
`put` in an `__exit__` still works.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_caching_file_system_saves_nothing_after_an_exception`.
