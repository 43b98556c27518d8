# A stale damage report caused a second recall

**Found by.** A model that traced a `repeated_recall` in a 30-minute random history with seed 9201.

**How it showed.** A rollback damaged a file's only replica, and a recall repaired it in place while the site's agent was
paused. About 4 s after the agent resumed, the broker deleted the whole replica. The file was read from tape again 33 s
into its recall window.

**Cause.** An agent repeats a damage report until its state shows a change of the replica, and a repair keeps the
generation. So the broker took the resumed agent's report for new damage. A damaged replica is evicted first, and
without a deferral. Reports are not logged, so this order is inferred from the times; the test reproduces the unsealing.

**Fix.** The broker ignores damage in a report whose sequence precedes the replica's repair. A new leader does not know
the earlier repairs, so it requires the sequence at which its term began. The cost is that the damage found by a lagging
agent may count only once it has caught up.

**Test.** `tests/unit/test_broker_storage.py`: `test_stale_damage_report_does_not_unseal_a_repaired_replica`.
