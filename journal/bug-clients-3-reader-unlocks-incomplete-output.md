# A reader disabled the refusal of an incomplete output

**Found by.** A model that tested the clients.

**How it showed.** While `tail -f` ran, a failed writer's output could be read, and an append completed it.

**Cause.** Opens that found a spool skipped the check in `open_input`.

**Fix.** A spool without writers serves new opens only if it is a copy of a complete version.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_reader_does_not_unlock_a_failed_writers_output`.
