# Faults in the fixes of the mount

A model that read the mount's changes and tried ordinary programs on it found each of these. Their tests are in `tests/known_bugs`,
without a mark.

- **An earlier writer's close undid a replacement.** A truncating writer always left a node to its readers, also one that was
  still being written. The path then had two spools, and the first saved last. The writer now joins a node that is being written.
  Joining whenever the node has writers would not do: RELEASE comes late, so a reader of a finished version would get a mixture.
  Test: `test_earlier_writers_close_does_not_undo_a_replacement`.
- **A read-only SQLite connection in WAL mode missed committed rows.** It keeps one lock on the database, and so never moved to
  the writer's version. An update in place now joins readers that hold a lock. Cost: a writer that ignores their lock changes their
  content, as on a local disk. Test: `test_read_only_sqlite_connection_sees_committed_rows`.
- **A write under a lock was refused after its directory was renamed.** The versions that the lock's holder had seen were dropped
  only for the renamed path itself, not for those below it. Test: `test_write_after_a_directory_rename_under_a_lock_succeeds`.
- **`tail -f` that started before the writer did not follow it**, because a reader keeps its version. An appender now joins a
  reader that is `tail`. Test: `test_tail_follows_a_later_appender_and_erases_no_other_append`, in `tests/cluster/test_mount_sharing.py`.
