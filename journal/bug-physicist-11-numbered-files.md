# Workers overwrote `sums_2017.txt` and `sums_2018.txt`

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The job completed with 2 of 6 lines.

**Cause.** Any two names that differed only in digits were taken for the files of single tasks.

**Fix.** They are only if there are as many such names as successful tasks, not counting names that the command gives
literally.

**Test.** `test_numbered_files_belong_to_single_tasks_only_if_each_task_has_one`.

**Cost.** Results list the numbered files. A job fails wrongly if only some of its tasks have such a file, and write it
three times just before their end.

**Rejected or open.** Without the writer's process id, this stays an inference: tasks that all overwrite at least as
many numbered files as there are tasks, under names that are not in the command, are missed.
