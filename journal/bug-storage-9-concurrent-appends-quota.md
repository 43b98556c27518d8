# Concurrent appends exceeded an unused quota

**Found by.** A model that tested the storage core.

**How it showed.** Four of eight appends of 7 bytes to a 20 MB output were refused under a quota of 100 MB.

**Cause.** The quota added up all open uploads of one name.

**Fix.** Each path counts once. The commit checks the quota again, since a rename can keep a version that was to be
replaced.

**Test.** `tests/unit/test_broker_storage.py`: `test_concurrent_versions_of_one_path_use_the_quota_once`.

**Cost.** A quota that is lowered during an upload now refuses its commit, unless a job has reserved the space.
