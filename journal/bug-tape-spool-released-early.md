# A mover deleted its spool file while the replica had no redundancy

**Found by.** A model that ran random histories: a 33 MB file was recalled again as `copies_lost` after 20 s. One server
of each site was paused during its first recall, and another was then rolled back.

**Cause.** The history itself was not replayed. The mover sealed the replica with parity in place of the paused
server, and deleted its spool file. One further failure then really lost the file. It also deleted the file of any result
whose order had gone, even if the broker had rejected that result.

**Fix.** The spool file stays until every server has its piece and the broker records a sealed replica, or until its window
ends or its space is needed. A repeated order is sent from it, or another mover fetches its blocks.

**Cost.** While a server is down, spools fill with up to 1,000 evictable files.

**Test.** `test_replica_that_was_sealed_without_one_server_survives_the_loss_of_another`,
`test_spool_file_outlasts_a_replica_that_lacks_a_piece`,
`test_spool_file_outlasts_a_result_that_the_broker_did_not_accept`.
