# fsspec skipped sources in a list

**Found by.** Models that tested the clients.

**How it showed.** `mv([directory], [target], recursive=True)` returned and moved nothing. A recursive `get`, `put`, `copy` or
`mv` skipped a listed source that did not exist.

**Cause.** fsspec expands nothing in a pair of lists, and its recursive expansion drops missing names.

**Fix.** One function checks and expands a list for all four. Without `recursive`, `mv` refuses a listed directory.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_recursive_transfer_of_a_list_skips_no_source`.

**Cost.** One lookup for each listed source of a recursive transfer.
