# A directory listing broke a lock

**Found by.** A model that tested the clients.

**How it showed.** A listing that overlapped a save let a second process acquire a held `flock`, and an increment was
lost.

**Cause.** The listing's old entry replaced the newer inode, and the kernel's locks belong to inodes.

**Fix.** A late entry never replaces a newer one, and every mount implements locks by path.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_lock_outlasts_versions_and_gives_the_latest_content`.

**Cost.** Each lock call is a request to the mount, and a refused non-blocking one takes 0.5 s.
