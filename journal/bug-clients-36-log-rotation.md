# Log rotation left closed outputs incomplete

**Found by.** A model that tested the clients.

**How it showed.** Renames beside three appenders left about 1 in 100 files incomplete.

**Cause.** A spool that was created during a rename kept the old path.

**Fix.** Name changes and opens for writing lock their paths, and a rename moves the spools of all versions.

**Test.** No test forces this race. `tests/cluster/test_mount_sharing.py`,
`test_rename_of_a_rewritten_file_does_not_publish_its_previous_content` covers the rename of an open file.
