# One descriptor on the mount read two versions

**Found by.** A model that tested the clients, and one that checked histories.

**How it showed.** `cp` replaced an output on the mount during a read, and the reader got the old start and the new end.

**Cause.** Reads preferred the node's spool. A source for each handle does not suffice, because the kernel's pages
belong to the inode.

**Fix.** The open of a first or truncating writer fails with ESTALE if the inode has readers, and the kernel repeats it
on a new inode. Letting appenders join the readers would keep `tail -f` working, but an `ftruncate` could then change
pages under them.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_random_operations_match_a_model` and
`test_reader_keeps_its_version_when_an_appenders_output_is_replaced`.

**Cost.** `tail -f` that was started before the writer no longer follows it; `tail -F` does.
