# A deadlock between `fcntl` locks was not detected

**Found by.** The project's own notes.

**How it showed.** Two tasks that each waited for the other's range blocked for ever.

**Cause.** The mount's lock table had no record of waiters.

**Fix.** A blocking request that closes a cycle fails with EDEADLK.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_one_of_two_deadlocking_lock_requests_fails`.
