# An update under a lock overwrote another mount's

**Found by.** The project's own notes.

**How it showed.** Two machines incremented a counter under `flock`, and one increment was lost without an error.

**Cause.** Locks excluded only one mount, and a replacement is unconditional.

**First attempt.** The mount recorded the versions that a lock's holder read, and made its changes conditional on them. That
left two holes: a creation was unconditional, and a conflict after the open could only fail `close`, which shells ignore.

**Fix.** The broker grants each lock on an output. A mount sends all of its locks in each request and every 2 s, with a sequence
number, so a late request releases nothing. The broker keeps them in memory for 15 s, and a new broker grants nothing for that
long. Records in etcd would avoid this wait, but cost a commit for each of SQLite's locks. The grant names the latest version,
to which the holder moves. The conditional changes stay as the fence for an expired lease, and now cover creations.
A failed `flock -n` that had created the lock file left it incomplete, and so unusable; such a file is now complete.

**An expired lock.** Its update failed only at `close`. The mount now sends SIGTERM to a closer that ignores that result, or to the
parent of an exiting one. If no process under the lock can be told, it marks the surviving version incomplete. After a lapse of the lease it
also validates all that the holder has read before the next change, and removals are conditional too. Rejected: locks without an expiry
would outlive a lost machine, and an incomplete version saved at each open would refuse readers during every update.

**Test.** `tests/unit/test_file_locks.py`; `test_update_under_an_expired_lock_is_refused_visibly` in `tests/cluster/test_mount_locks.py`; in `tests/cluster/test_mount_sharing.py`,
`test_lock_excludes_another_mount_between_an_open_and_its_close` and `test_concurrent_increments_under_a_lock_on_two_mounts_are_all_kept`.

**Cost.** The request `UpdateLocks`. A lock on an output takes a round trip to the broker, and waits during an outage and for 15 s
after a failover or the death of the holder's mount.
