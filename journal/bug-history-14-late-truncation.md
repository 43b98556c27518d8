# A truncation on the mount deleted a later append

**Found by.** A model that checked histories.

**How it showed.** `: > log` beside an open appender took effect only at that appender's close, and removed another
client's line.

**Cause.** An `O_TRUNC` open did not count as a change, so its close saved nothing.

**Fix.** Its close saves a checkpoint, on which the spool is rebased.

**Test.** `tests/cluster/test_mount_sharing.py`,
`test_finished_changes_are_saved_while_an_appender_has_the_output_open`.
