# A member waited for ever beside an etcd that had just started

**Found by** reading the launcher.

**Cause.** etcd answers no read before it has had a quorum. If its only partner died in that second, the third member took it for
absent, and did not vote.

**Fix.** A member whose peer port answers, and whose launcher does not, has passed its launcher. Members with confirmed disks join
it, since Raft is safe among those whatever their positions.

**Test.** `tests/unit/test_etcd_launcher.py`: `test_confirmed_member_joins_an_etcd_that_has_had_no_quorum_since_its_start`.

**A related delay.** If the other two members ran but could not reach each other, a restarted one waited 20 s for their election before it voted. That wait
only protects a disk that may be old, so a confirmed one now tries once: `test_only_a_disk_that_may_be_old_waits_for_an_election_of_the_others`.
