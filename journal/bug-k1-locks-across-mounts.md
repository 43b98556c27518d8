# An update under a lock overwrote another mount's

**Found by.** The project's own notes.

**How it showed.** Two machines incremented a counter under `flock`, and one increment was lost without an error.

**Cause.** Locks exclude only one mount, and a replacement is unconditional.

**Fix.** The mount records the versions that the holder of an exclusive lock and its descendants read, and makes their
replacements, appends and renames onto those outputs conditional. An append without a read is merged as before. Locks in
the broker would need leases, and the same check after a lease has ended.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_update_under_a_lock_is_refused_after_another_mount_has_saved`.

**Cost.** A rename has the new optional field `expected_target_id`. A conflict that arises after the open is reported by
`close`, which shells ignore; it fails a job, and is logged otherwise.
