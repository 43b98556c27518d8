# R20-2: a restore undoes an exclusion, but keeps its checkpoint (open)

**Found by.** A model that tested exclusions together with restores.

**How it showed.** After a backup, `retry --exclude` took file 1 of four from a task, which appended the rows of files 0 and 2, and failed.
After the restore and a `retry`, the job completed with the rows 0, 2, 2 and 3.

**Cause.** By the code, the restored job has its original files and no `reduced_tasks`, and `keep_present_reruns` does not compare them with the present job's.
Nothing records that the checkpoint was made from other inputs.

**Fix.** None was tried. The restore could reopen the tasks whose `reduced_tasks` differ, while a present state is left.

**Test.** `test_task_does_not_extend_a_checkpoint_after_a_restore_has_undone_its_exclusion`, an expected failure.
