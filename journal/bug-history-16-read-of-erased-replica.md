# A read of a removed output never ended after a restore

**Found by.** A model that checked recorded histories.

**How it showed.** A client opened a name that a restore listed until late servers returned. Its read still waited when
the cluster was healthy.

**Cause.** The reader's lease deferred the deletion of a replica whose pieces were gone, and that record kept the lease
valid.

**Fix.** A removal marker now removes the name without the late servers. In addition, the agent asks the servers every
10 s for the pieces of a leased replica, and ends the deferral once all answer that they have none.

**Test.** `tests/unit/test_leases.py`: `test_lease_ends_once_the_servers_confirm_that_no_piece_remains`.
