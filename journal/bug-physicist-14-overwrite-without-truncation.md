# Fortran's `open` and `write` replaced another task's output

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** Only the last task's record remained, and the job completed.

**Cause.** Without `O_TRUNC`, the save kept its base version, so the broker took it for an update in place.

**Fix.** A task that has read nothing, and shortens the file or replaces all of its bytes, saves without a base. The
broker checks that as an overwrite. The mount and `costage.open` share the rule.

**Test.** `tests/cluster/test_whole_results.py`: the last three cases of
`test_task_that_overwrites_another_tasks_output_fails`.

**Cost.** None.

**Rejected or open.** An unread write to a part of the file stays allowed, because tasks fill their own regions of a
shared file that way.
