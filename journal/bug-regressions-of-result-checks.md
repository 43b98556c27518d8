# Three faults in the fixes of job results

A model that read the fixes and tried them on a testbed found each of these.

- **A shell script lost its first command.** An argument that leaves the submit directory gets that directory as a prefix, and the
  rule looked only at the normalized text. `sh -c '. $DIRECTORY/../../setup.sh; ...'` normalizes to `../setup.sh; ...`, so the
  job ran without its set-up and completed. The text before the last `../` must now be an existing directory.
  Test: `test_argument_names_the_original_only_if_it_leaves_the_directory` in `tests/unit/test_snapshots.py`.
- **Tasks with their own files failed as colliding.** The check expected one name pattern with a file for each task, but inputs
  such as `muon-N` and `electron-N` give two. Each write is now [attributed to its task](bug-k9-local-writes.md).
- **A retry after a restore dropped a finished task's shared rows**, if the job had already failed at the backup. Only the reason
  `restored` made all tasks rerun. Now any job from before the latest recovery does, if its directory has a shared file.
  Test: `test_retry_after_a_restore_reruns_the_tasks_that_have_shared_a_file_since` in `tests/unit/scheduler/test_task_outputs.py`.
