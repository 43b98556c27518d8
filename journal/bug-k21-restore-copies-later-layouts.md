# A restore copied every replica of a later layout

**Found by.** The project's documents listed it as a limit.

**How it showed.** Without space for the copies, the search stayed open and those outputs were not listed. On slow new
servers, it delayed a drain by minutes.

**Cause.** The restored state lacked the layouts that were created after the backup.

**Fix.** The restore takes them, and moved cells, from the present state, so the search registers those replicas where they are.

**Test.** `tests/unit/test_recovery_search.py`: `test_output_in_a_layout_that_only_the_present_state_has_needs_no_copy`.
Two tests of `tests/cluster/test_restore.py` now withhold those layouts, so that they still cover the copies.

**Cost.** Copies remain necessary if every copy of the state is lost.
