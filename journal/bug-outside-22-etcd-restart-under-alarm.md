# etcd members that restarted under a NOSPACE alarm never served again

**Found by** a model that tested tape services, catalogs and etcd.

**Symptom.** Every client port answered "it waits for a quorum", so the alarm could not be disarmed.

**Cause.** The launcher proved a quorum with a put, which the alarm forbids.

**Fix.** It deletes an absent key instead, which passes through Raft and needs no space.

**Test.** `test_member_that_restarts_under_a_quota_alarm_serves` in `tests/cluster/test_damaged_etcd.py`. The reproduction holds.

**Cost.** None.
