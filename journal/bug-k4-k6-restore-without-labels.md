# A restore undid changes that no block server recorded

**Found by.** The project's documents listed both limits.

**How it showed.** A save or rename whose label had not reached a server lost its name. An output removed more than 7
days before the restore was listed again, and its reads waited.

**Cause.** The search relied on labels and markers alone. A reply waits for them for only 2 s, and markers expire.

**Fix.** The restore hands the present state's recent names and removals to the search. An output that the present state
lacks loses its name if no server has its data.

**Test.** `tests/unit/test_recovery_search.py`:
`test_restore_keeps_the_changes_whose_labels_and_markers_reached_no_server` and
`test_removal_whose_markers_have_expired_is_kept_unless_data_remains`.

**Cost.** None. [Replies now wait for labels](bug-k4-acknowledged-without-label.md), which covers the loss of every copy of the state.
