# One appender completed what another had abandoned

**Found by.** The project's own notes.

**How it showed.** Two appenders called `fsync`, one was killed, and the other's close marked the output complete.

**Cause.** An incomplete version did not say who had left it open.

**Fix.** It records its writers, and is complete only when each has closed it.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_appender_does_not_complete_what_another_has_abandoned`.
