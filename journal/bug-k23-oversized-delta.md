# A delta above 64 MiB made the broker resign

**Found by** reading the log writer.

**Cause.** A delta was one etcd transaction. The next leader could produce the same delta again.

**Fix.** The parts of a larger delta are written first, and the delta's key names them, so it still commits atomically.
Several smaller deltas would have exposed half of a tick's changes after a crash.

**Test.** `commit_oversized_delta` in `tests/cluster/test_commit_limits.py`.
