# The mount served content that no version had

**Found by.** A model that tested the clients, and one that checked histories.

**How it showed.** After concurrent appends, and while a reader was open, `cat` lacked the other client's line.

**Cause.** The node took the merged version's identity, but served the spool, which lacks the merged bytes.

**Fix.** A node whose spool has diverged is outdated: lookups and opens get a new one.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_random_operations_match_a_model`.
