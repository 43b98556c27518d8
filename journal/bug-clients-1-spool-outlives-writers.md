# An append on the mount erased another client's append

**Found by.** A model that tested the clients, and one that checked histories.

**How it showed.** With `tail -f` open, a replacement and a later append on one mount removed a line that another client
had appended meanwhile.

**Cause.** The reader kept the spool alive, and the spool kept the unconditional base of the earlier `O_TRUNC`.

**Fix.** A complete save rebases the spool on its result, and a first writer gets an inode without readers.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_random_operations_match_a_model`.
