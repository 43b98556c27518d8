# A rename was acknowledged before any block server had it

**Found by.** The project's documents listed it as a limit.

**How it showed.** An output was renamed while its block servers were down. After the loss of all control state it had its
old name.

**Cause.** The reply waited for labels and markers for at most 2 s, and not at all if their servers were unreachable. A
repetition after a failover did not wait either, and a label counted on a server that lacked the piece, where no search
finds it. A name could also move into a segment before its label was stored, and a new leader rewrites only the state's labels.

**Fix.** Each request waits for its own labels and for recent markers, until two servers have them, or the only one of a
site. Otherwise it gets `UnavailableError`, and its sender repeats it. Waiting for all outstanding labels was rejected: one
lost output would stop every save. A name stays in the state while a server that is not lost lacks its label.

**Test.** `tests/cluster/test_restore.py`: `test_delayed_rename_and_expired_removal_survive_the_loss_of_all_control_state`.
`tests/unit/test_recovery_search.py`: `test_change_is_acknowledged_only_once_two_servers_have_stored_it` and the two after it.

**Cost.** A reply waits for the second fastest server. The rename of an unreachable output times out, although it takes
effect. `WriteLabels` has a new reply, so brokers and block servers are upgraded together.

**A regression**, which a model found by reading the fix: a save waited for the label of an unreachable output that had been renamed
away from its path. A path now refers only to its latest output. The test is
`test_save_does_not_wait_for_the_label_of_the_output_that_had_its_path`.
