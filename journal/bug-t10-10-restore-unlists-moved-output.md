# A restore omitted a moved output from listings

**Found by.** A model that tested jobs and restores.

**How it showed.** An output was restriped after the backup, and its new servers were late. Its directory was listed as
empty.

**Cause.** The tombstones of both old replicas removed the name before every server had answered.

**Fix.** Requests for the name wait until the data is found, or no server is left.

**Test.** `tests/unit/test_recovery_search.py`: `test_listing_waits_for_an_output_that_has_moved_to_late_servers`.
