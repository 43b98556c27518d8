# A removal ran again after a restore

**Found by.** A model that tested restores.

**How it showed.** A removal whose reply was lost was sent again after a restore, and deleted a later acknowledged save.

**Cause.** The restore dropped its receipt, so the request counted as never executed.

**Fix.** A request without a receipt that was first sent before the latest recovery gets `OutcomeUnknownError`. Commits
are exempt, because their upload id tells the outcome.

**Test.** `tests/unit/test_recovery_search.py`: `test_removal_that_is_repeated_after_a_restore_spares_a_later_save`.

**Cost.** A change that is in flight across a restore or a rewrite of etcd gets that error even if it was never
executed.
