# A paused server hid outputs from a restore's search

**Found by.** A model that tested restores.

**How it showed.** Outputs were missing after the restore, and appends replaced them with new files.

**Cause.** A server that stopped answering after its listing postponed every output that it had a piece of, and the pass
then admitted users.

**Fix.** The search continues at once without that server. A committed output that it still cannot list is recorded with
its label, and lookups and changes of its path wait.

**Test.** `tests/unit/test_recovery_search.py`: `test_server_that_stops_answering_after_its_listing_hides_no_output` and
the two `test_name_waits_` tests.

**Listings and datasets** still omitted such an output, and without the present state, nothing knew of one whose servers
were all late. `PendingNames` now refuses every query that the search may yet change, and `Recovery.missing_names` says how
much the state may lack. Waiting for every server in every recovery was rejected: one dead disk would block all outputs
after a restore. Since an acknowledged change is on two servers, one late server hides nothing. A second restore also
inherits the first one's pending names. `test_query_that_may_omit_an_output_of_late_servers_waits` covers these.

**Cost.** After the loss of all control state, outputs wait while two servers are late, until they return or are drained. So
do those of a new cluster with servers missing at two sites.

**A regression**, found by a model that tested the fix: after a failover, a server that had been searched and then stopped counted as
late again, and blocked all outputs. Only servers that no pass has listed now count. The test is
`test_server_that_was_searched_before_a_failover_delays_no_lookup`.
