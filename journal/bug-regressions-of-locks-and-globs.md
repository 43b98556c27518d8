# Faults in the fixes of locks and globs

A model that read these changes and tried them found each fault.

- **A glob omitted a job that had failed because of its dependency.** The exemption for a waiting job also covered one that had
  ended. It now ends with the job. Test: `tests/unit/test_unfinished_results.py`.
- **A failed program named `test`, or one that had locked its empty output, completed it.** `test` no longer counts as a predicate,
  and only a file that was created without write access counts as a lock file.
  Test: `test_failed_program_counts_as_neither_a_condition_nor_a_lock_holder`, in `tests/cluster/test_mount_sharing.py`.
