# A restore took a lost output for a removed one

**Found by.** A model that read the code.

**How it showed.** All state was lost, and the disks of an output returned old. Its dataset shrank without an error. A second
restore also removed an output that the first had marked as lost.

**Cause.** Absence counted as evidence. An old disk keeps its id, so it looked like one whose removal markers had expired. A lost
output has no replicas, so the present state seemed to lack it.

**Fix.** A block server appends the content id of each expiring marker to `expired-markers`. The search removes an output without
pieces only if a server has its id, and no longer looks at disk ids or the backup's age. A lost output of the present state keeps its name.

Rejected: markers that never expire take an inode each, and every failover lists them. Without any record, each name that was
removed over 7 days before a restore would return.

**Test.** `test_output_that_old_disks_lack_fails_its_dataset`, `test_removal_marker_expires_only_once_its_content_id_is_durable`, and
`test_lost_output_stays_listed_after_repeated_restores` in `tests/cluster/test_restore_evidence.py`. The two tests of
[K6](bug-k6-removed-output-without-markers.md) erased all evidence; they now expire the markers as a server does.

**Cost.** 16 bytes a site for each removal, for ever, and a new management request, for which the search awaits upgraded servers.
If the backup alone is left, a removed name returns as lost when its markers expired under an earlier release, when all disks with
its id were replaced, or when it was already lost at its removal.

**Still open.** The tombstone of a move counts as a removal if the moved output is lost within 7 days. Ignoring tombstones would
leave a name without data after each removal whose markers were not written; that was not tried.
