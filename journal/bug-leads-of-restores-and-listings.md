# Four leads in restores, listings and the status

**Found by.** Models that read the code. The first three tests are in `tests/unit/test_recovery_search.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A backup was taken during a repair, whose sources were later deleted. The restore removed the output. | The search took the whole pieces of a `FILLING` replica as expected, and no agent seals one without a source. | The search seals it. | `test_repair_that_finished_after_the_backup_is_sealed_without_its_sources` |
| After a restore, no recall started until a maintenance ended. | Recalls waited until the awaited servers were lost. | The restore takes those sites' cached replicas from the present state, and recalls start. Without that state they still wait, to avoid second recalls. | `test_restore_keeps_the_cached_replicas_of_a_site_under_maintenance`, and `test_restore_during_a_maintenance_delays_no_recall` in `tests/cluster/test_restore.py` |
| A listing repeated or omitted `a.txt` if `a` ended a page, and was then removed or became a directory. | The agent derived the cursor's position from the present type of its path. | The cursor of a directory ends with a slash. | `test_listing_neither_repeats_nor_omits_entries_if_the_last_of_a_page_changes` |
| `admin status` was clean while an agent reached the broker, but not etcd. | Only brokers reported that. | Agents report it too. | `test_agent_that_does_not_follow_etcd_is_a_problem` in `tests/unit/test_monitoring_rules.py` |
