# A paused server hid outputs from a restore's search

**Found by.** A model that tested restores.

**How it showed.** Outputs were missing after the restore, and appends replaced them with new files.

**Cause.** A server that stopped answering after its listing postponed every output that it had a piece of, and the pass
then admitted users.

**Fix.** The search continues at once without that server. A committed output that it still cannot list is recorded with
its label, and lookups and changes of its path wait.

**Test.** `tests/unit/test_recovery_search.py`: `test_server_that_stops_answering_after_its_listing_hides_no_output` and
the two `test_name_waits_` tests.

**Cost.** Listings still omit such an output.
