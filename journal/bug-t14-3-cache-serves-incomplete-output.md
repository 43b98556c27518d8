# A cache served an incomplete output to every reader

**Found by.** A model that tested the clients.

**How it showed.** After one read with `allow_incomplete` through `simplecache::` or `filecache::`, readers without it got the partial
rows from the same `cache_storage`.

**Cause.** A cache hit opens the local copy without asking costage.

**Fix.** A cache whose file system allows incomplete outputs uses a subdirectory. A lookup at each hit was rejected: once the output is
complete, it would accept the partial copy.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_cached_incomplete_output_needs_allow_incomplete`.

**Cost.** A file that is read with and without the option is stored twice.
