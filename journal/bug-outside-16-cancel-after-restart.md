# A mover's restart prevented cancellations

**Found by** a model that tested tape services and catalogs.

**Symptom.** All 20 files of a cancelled job were recalled. First reads were also logged with cause `copies_lost`.

**Cause.** A restart gives each of the mover's recalls a cause, and a recall with a cause was never withdrawn, since its
removal would lose the cause. The new process did not know its predecessor's requests either. A lost reply to its first
report looked like another restart.

**Fix.** Such a recall is withdrawn too, and `FailedRecall` keeps its cause for the next one. The mover saves its
request ids, and identifies its process in each report.

**Test.** `test_cancellation_after_a_restart_of_the_mover_withdraws_the_order_and_keeps_its_cause`,
`test_restarted_mover_cancels_the_requests_of_its_predecessor`,
`test_lost_reply_to_the_first_report_of_a_mover_gives_its_orders_no_cause`.

**Rejected.** Dropping the cause of orders from before a restart that the ledger does not list. A ledger that was rolled
back to just before a read looks intact, and that second read would not be logged.
