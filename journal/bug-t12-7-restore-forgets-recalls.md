# A restore forgot later recalls

**Found by.** A model that tested the operator's tools.

**How it showed.** An evicted file was read from tape twice in one window, and a user's recall usage returned to 0.

**Cause.** Recall windows were derived only from the pieces that the search found.

**Fix.** The restore keeps the present state's recall times, deferrals and charges.

**Test.** `tests/unit/scheduler/test_restored_jobs.py`: `test_later_recall_keeps_its_window_and_its_charge`.

The history of seed 4104 then read a corrupt file three more times after its restore. Failures are now kept too:
`test_file_that_failed_after_the_backup_stays_failed`.
