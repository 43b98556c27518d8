# An open, replaced output was not repaired, and its lease ended early

**Found by.** The project's documents listed it as a limit.

**How it showed.** Its reads failed after a day, or after a restore if it was newer than the backup. Its lost blocks stayed
lost.

**Cause.** Leases had a time limit. A restore dropped the tombstoned replicas, whose pieces became orphans. The reconciler
ignores such replicas, and their tombstones refused writes.

**Fix.** There is no time limit; agents renew the servers' tombstones daily, so that a recovery cannot bring the version
back. A restore keeps the replicas. After each change of a server or layout, and every `server_lost_timeout`, the agent
rebuilds their missing blocks.

**Test.** `tests/cluster/test_open_outputs.py`: `test_replaced_open_output_is_repaired_and_survives_a_restore`, and
`tests/unit/test_leases.py`.

**Cost.** The limit of space remains, because a reader must not block saves. So does the expiry after 5 minutes without an
agent, since a dead reader looks the same. A lost site is not replaced.
