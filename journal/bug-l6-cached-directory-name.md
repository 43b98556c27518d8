# The mount showed a removed output directory for a second

**Found by.** A model that compared the documents' promises.

**How it showed.** `test -d` succeeded after another client had removed the directory's last file.

**Cause.** The kernel cached the names of output directories for 1 s.

**Fix.** It caches only those that the mount shows regardless: the user's directory, a task's, and those of a job's inputs.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_directory_disappears_as_soon_as_another_client_has_removed_its_last_file`.

**Cost.** One more round trip to etcd for each other directory in an output's path.
