# An uproot tree that was opened through a cache mixed two versions

**Found by.** A model that read the fix of clients 14.

**How it showed.** A tree from `simplecache::`, `filecache::` or `blockcache::` returned a later version's values, after it was
unpickled in another process, or after its file was replaced through the same cache.

**Cause.** uproot opens the cache's copy for each read. That bypasses the version check of range reads.

**Fix.** The source records the hash of the copy, or the content id, at its first read, and compares it before each later one.
Pinning downloads to a content id was rejected: a persistent cache has copies of unknown versions.

**Cost.** Each open hashes the whole local copy. So does the first read of another local copy.

**Limit.** A copy that another thread or process replaces between that check and the read itself is noticed only by the next read.

**Test.** `tests/cluster/test_pickled_trees.py`.
