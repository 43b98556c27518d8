# The history checker reported a retry as a changed final state

**Found by.** The project's journal recorded one such report.

**How it showed.** `final_state_changed` for a job that the load had retried.

**Cause.** The checker took a job's first final status as permanent, also if a listing had seen it between a failure and
its retry. The history of that report is lost, so this is shown from the code only.

**Fix.** A later attempt may follow a final state if the load has recorded the failed result that precedes its retry.

**Test.** `tests/history/test_checks.py`: `test_only_a_retry_may_follow_a_final_state`.
