# A killed process that only inherited an output spoiled it

**Found by.** A model that tested the mount.

**How it showed.** `exec > out; sleep 100 & echo result` succeeded, and `out` vanished when `sleep` was killed.
`{ seq 1000000 | head -3; } > out 2>&1` stayed incomplete.

**Cause.** A killed last holder discarded the spool, whoever had written it. A producer's SIGPIPE counted as a failure.

**Fix.** An opener's successful exit saves a finished writer's content, and a killed holder discards nothing that the opener and another writer
finished. The output stays incomplete, since the killed process may have had more to write. A script that kills its own background
process and exits with 0 completes it.

Ignoring the SIGPIPE of a process that wrote nothing was tried and undone: it completed the output of a program that died with its result
still buffered. A dead process has no descriptor table, so the mount cannot tell it from a pipeline's producer.

A pool's worker that has printed and is then terminated still leaves the output incomplete: its buffered output may be lost.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_killed_background_process_does_not_discard_what_a_script_wrote` and
`test_redirection_follows_the_status_of_a_program_that_only_inherits_it`.
