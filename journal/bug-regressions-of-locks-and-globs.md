# Faults in the fixes of locks and globs

A model that read these changes and tried them found each fault.

- **A glob omitted a job that had failed because of its dependency.** The exemption for a waiting job also covered one that had
  ended. It now ends with the job. Test: `tests/unit/test_unfinished_results.py`.
- **A failed program named `test`, or one that had locked its empty output, completed it.** `test` no longer counts as a predicate,
  and only a file that was created without write access counts as a lock file.
  Test: `test_failed_program_counts_as_neither_a_condition_nor_a_lock_holder`, in `tests/cluster/test_mount_sharing.py`.
- **A script's exit saved the partial content of its only writer, which was killed later.** That save now needs a finished writer.
  Test: `test_killed_sole_writer_in_the_background_keeps_the_saved_version`.
- **Shells got SIGTERM when two mounts created one lock file.** An empty creation of a locked file now conflicts with nothing.
  Test: `test_refused_contenders_creation_does_not_conflict_with_the_holders_write`, in `tests/cluster/test_mount_locks.py`.
- **A driver that had polled for a job's result was refused another job's file.** An omission now ends when its path appears or its
  job finishes. Test: `tests/unit/test_mount_job_aliases.py`.
- **An expired lock still lost updates**: of a file that was opened before the lock, under `trap`, and where Python dropped the error of
  `close`. Reads now record their version too, and the output is marked incomplete unless a process is certain to fail. Tests:
  `test_update_is_refused_if_it_derives_from_a_version_that_was_opened_before_the_lock`, `test_update_under_an_expired_lock_is_refused_visibly`.
- **The wait for a directory's lock reduced a job's reserved rate.** It is no longer metered as a lookup.
  Test: `test_wait_for_a_directory_lock_is_no_wait_for_data`.
