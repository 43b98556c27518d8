# A restore listed an output that no server had

**Found by.** The project's documents listed it as a limit.

**How it showed.** All control state was lost, and the backup had an output whose removal markers had expired. It was listed,
and its reads waited for ever.

**Cause.** The search examined only the pieces that it found, never the names for which it found none.

**Fix.** Such a name waits until every server has answered. It is removed if the disks of one whole replica still have the ids
in the backup. Otherwise it may be lost, and removing it would shrink datasets silently, so its reads and datasets fail.

**Test.** `tests/unit/test_recovery_search.py`: `test_output_without_pieces_and_markers_is_removed_or_fails_its_readers`.
`tests/cluster/test_restore.py`: `test_delayed_rename_and_expired_removal_survive_the_loss_of_all_control_state`.

**Cost.** The search takes 17 bytes an output. If a server that was given up may have the data, reads wait for it, as they do
without a restore.
