# SQLite on two mounts lost a commit, or failed as read-only

**Found by.** A model that tested the locks.

**How it showed.** A commit with `synchronous=OFF` vanished if another mount wrote before its connection closed. Concurrent short
connections failed with `SQLITE_READONLY`.

**Cause.** The lease of an unlocked, unsaved update ended after 10 s without a save, and SQLite ignores the result of `close`.
The other mount's save also gave the path a new inode number, which SQLite takes for a moved database, and an open between its
`fsync` and `close` found an incomplete output.

**Fix.** The lease ends only after a save, which the mount makes itself after 10 s. A lock fails if its file's update is already
outdated. The holder of a record lock looks up its own inode, and an open waits for the holder of a lock to complete the output.
Rejected: a save at each unlock would send the whole file for each transaction.

**Test.** `tests/cluster/test_mount_locks.py`, `test_unsynchronized_commit_of_an_open_connection_is_kept` and
`test_concurrent_sqlite_writers_on_two_mounts_all_succeed`.

**Cost.** The database of an idle connection that has written is incomplete until it is closed, as it already was with `fsync`.
