# R4-3 to R4-6: gaps in the rules for retries

A model that tested the fixes of [R2-4](bug-r2-4-r2-5-r2-6-repeated-appends.md), [T8-1](bug-t8-1-retry-without-removed-outputs.md) and
[T8-5](bug-t8-5-edited-shared-file.md) found four jobs that completed with missing or doubled rows.

| Id | Trigger | Wrong guess | Fix |
| --- | --- | --- | --- |
| R4-3 | The user empties a shared output, or removes an empty one. | Only the removal of bytes loses a result. | Both count as removals. |
| R4-4 | Two jobs share a file, and the user edits it for one. | Any replacement lacks the unfinished tasks' data. | It does only if this job's last attempt asked for that. |
| R4-5 | A finished task runs again, and appends to its own file. The fix of T8-1 caused this. | A single task's file is always a checkpoint. | It is none for a task that had finished, or whose inputs have changed. |
| R4-6 | The user removes a result that a task had kept from its failed run. | A superseded run's file is no result. | Only a file that has moved aside is none. |

Five cases in `tests/unit/scheduler/test_task_outputs.py`, from `test_retry_reruns_the_tasks_of_an_emptied_output` on, failed before the fixes.
