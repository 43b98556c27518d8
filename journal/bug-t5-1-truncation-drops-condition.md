# A task's update in place erased another writer's append

**Found by.** A model that tested jobs.

**How it showed.** A task cut a trailer off an output without reading it, and its close replaced an append that was
acknowledged meanwhile.

**Cause.** To get the broker's check of overwrites between tasks, the client dropped the version condition. The fix of
physicist 14 introduced that.

**Fix.** The upload keeps its condition, and has the separate flag `discards_unread_bytes`.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_tasks_truncation_does_not_undo_another_writers_save`.
