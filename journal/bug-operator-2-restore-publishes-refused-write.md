# A restore gave names to refused writes

**Found by.** A model that tested the operator's tools and a model that checked recorded histories.

**How it showed.** After a restore, three names returned the bytes of writes that had been refused.

**Cause.** The newest manifest got the name, although a manifest is written before the commit.

**Fix.** Every commit stores a label, and its reply waits for the first server to have it. Pieces without a label become
an incomplete `recovered-` file. Among outputs of earlier releases the latest label wins, and without labels the oldest
version that still has data.

**Test.** `tests/unit/test_recovery_search.py`: the three tests of refused and uncommitted writes.

**Cost.** One fsync on parity + 1 servers at each site for each save. The reply waits for the nearest, at most 2 s.

**Notes.** A broker that reaches none of those servers still answers after 2 s, and retries the label. Waiting for ever
would turn that partition into an outage of all saves. If the state is lost meanwhile, the output is kept aside.
