# Gaps in the fixes of restores and drains

A model that reviewed the fixes showed each on a testbed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restore ended the lease of an open, replaced output. | Agents asked each other by file id, which the restore changed. | They ask by content id. | `test_agent_that_has_not_loaded_a_restore_reports_a_lease_under_its_new_file_id` |
| A drain of both sites failed the reader of such an output. | It ignored tombstoned replicas. | It waits for the last readable one. | `test_drain_waits_for_the_last_replica_that_a_reader_may_have_open` |
| A repeated restore completed a job without its results. A glob omitted a job that had been excluded and then retried. | Only the first restore saw the retry, and none ended the exclusion. | `last_lost_attempt` counts for both. | `test_repeated_restore_keeps_the_effects_of_a_later_retry` |

[R9-5](bug-r9-5-token-of-lost-retry.md) and [R9-6](bug-r9-6-exclusions-across-restore.md) have their own entries. R9-7 remains [open](open-faults.md), and no fix was tried. Its refusal
now gives the true cause; accepting the name could hide a changed dataset.
