# A retry after the loss of all state omitted removed results

**Found by.** A model that tested jobs.

**How it showed.** Results were removed after the backup. After the restore and a retry, the job was completed without them.

**Cause.** The search replayed removals and renames without reopening their tasks.

**Fix.** It reopens them, unless the present state already has.

**Test.** `tests/unit/test_recovery_search.py`: `test_search_reopens_the_task_whose_output_has_lost_its_name`.

**Cost.** A replacement looks like a removal, so its task also runs again.
