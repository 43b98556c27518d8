# Appends from two mounts failed with EIO

**Found by.** A model that tested the clients.

**How it showed.** With three appenders on each of two mounts, up to a quarter of the appends failed.

**Cause.** Overlapping appends on one mount saved an incomplete version, which the other mount refused to extend.

**Fix.** An incomplete version records its open writers, and whether they only append. Others may then append to it.

**Test.** `tests/cluster/test_mount_sharing.py`,
`test_finished_changes_are_saved_while_an_appender_has_the_output_open`.
