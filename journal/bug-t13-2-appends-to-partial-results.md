# T13-2: another writer's append made a partial result selectable

**Found by.** A model that tested jobs.

**How it showed.** Two jobs appended to one file outside their directories. The first failed, and the second completed. A glob returned 5 of 6 rows.

**Cause.** Only the job that had saved the last version was checked. A user's append had the same effect.

**Fix.** An append or update keeps the other jobs in `Output.inherited_results` until their results are whole. A rename or a replacement clears them.

**Rejected.** Checking `task_runs`. It outlives a user's rename, and drops a failed job after 30 days.

**Test.** `test_append_by_another_writer_keeps_a_partial_result_refused`.

**Cost.** The record has a new optional field. A shared log refuses searches while any of its jobs is unfinished.

**Limit.** An append before the upgrade has recorded only its own job.
