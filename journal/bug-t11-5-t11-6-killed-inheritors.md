# A killed process that only inherited an output spoiled it

**Found by.** A model that tested the mount.

**How it showed.** `exec > out; sleep 100 & echo result` succeeded, and `out` vanished when `sleep` was killed.
`{ seq 1000000 | head -3; } > out 2>&1` stayed incomplete.

**Cause.** A killed last holder discarded the spool, whoever had written it. A producer's SIGPIPE counted as a failure.

**Fix.** An opener's successful exit saves what was written, and a killed holder discards nothing that the opener and another writer
finished. The output stays incomplete, since the killed process may have had more to write. SIGPIPE is no failure for a process that
wrote nothing to an output that is standard error.

A pool's worker that has printed and is then terminated still leaves the output incomplete: its buffered output may be lost.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_killed_background_process_does_not_discard_what_a_script_wrote` and
`test_redirection_follows_the_status_of_a_program_that_only_inherits_it`.
