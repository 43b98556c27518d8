# The status was clean just after a restore

**Found by.** A model that tested the operator's tools.

**How it showed.** For about a second, `admin status` omitted outputs that were at no site.

**Cause.** The backup's replicas were sealed until the agents inspected them again.

**Fix.** The restore keeps the damage that the present state records.

**Test.** `tests/unit/test_recovery_search.py`: `test_restore_seals_no_damaged_replica`.
