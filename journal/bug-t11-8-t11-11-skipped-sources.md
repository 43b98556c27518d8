# fsspec transfers skipped sources

**Found by.** A model that tested fsspec.

**How it showed.** `mv` of a list into a directory left the list's directories behind. A recursive `put` omitted an unreadable
directory. With fewer targets than sources, the last sources were dropped. Each call returned normally.

**Cause.** fsspec's defaults skip these, and our checks covered other forms of the arguments.

**Fix.** Each raises before anything is transferred.

**Test.** `tests/cluster/test_client_acknowledgements.py`: `test_lists_and_cache_transactions_skip_nothing_silently` and the test after it.
