# A successful append was lost when another holder was killed

**Found by.** A model that tested the clients.

**How it showed.** `program >> log` exited with 0, and its line vanished when `sleep 60 >> log` was killed.

**Cause.** Only an explicit `close` saved a checkpoint, and not the one at a successful exit.

**Fix.** A writer that finishes while another opener remains saves a checkpoint.

**Test.** `tests/cluster/test_mount_sharing.py`,
`test_finished_changes_are_saved_while_an_appender_has_the_output_open`.
