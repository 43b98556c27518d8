# `stat` on the mount outlived a catalog change

**Found by.** A model that tested the clients.

**How it showed.** A removed file existed for up to an hour.

**Cause.** The kernel cached archive names for 3,600 s.

**Fix.** It caches them for the 1 s that a catalog change waits, except a job's inputs. While no agent answers, a known
name stays valid, as for an open; the mount asks again after 10 s.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_archive_entries_are_verified_and_follow_the_catalog`.

**Cost.** One lookup a second for each archive name in use.
