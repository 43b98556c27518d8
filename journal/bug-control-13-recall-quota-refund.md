# A cancelled job kept its recall quota charged

**Found by.** A model that tested the control core.

**Symptom.** After a cancellation during the mount, the same job waited 24 h for quota.

**Cause.** Recalls were charged at their request, and never refunded.

**Fix.** Each planning round refunds the files whose request has ended without a read. A new leader attributes the
recalls that it inherits to the oldest job that needs each file.

**Test.** tests/unit/scheduler/test_recall_charges.py.

**Notes.** A failover dropped the requests that still waited for cache space, but kept their charges. A charge now commits
with its recall, and counts in memory until then.
