# exists and isfile through a cache hid errors (T17-5)

**Found by.** A model that tested the Python API.

**How it showed.** With an expired token, both returned False for an existing output through `simplecache::`, `filecache::` and `blockcache::`.

**Cause.** The caches inherit fsspec's methods, which catch every exception.

**Fix.** A cache of costage files calls those of the costage file system.

**Test.** `test_path_tests_through_a_cache_raise_an_authentication_error`.
