# Job ids started at 1 after the loss of all control state

**Found by.** A model that tested the operator's tools.

**How it showed.** `costage wait 1` exited with 0 for a new job, although the earlier job 1 had failed.

**Cause.** An empty state skipped no ids, because it cannot be told from a new cluster's.

**Fix.** A piece or tombstone from before the empty state tells them apart. The search then sets the next id to the Unix
time, before users' requests are admitted.

**Test.** `tests/unit/test_recovery_search.py`: `test_job_ids_of_an_empty_state_start_at_1_only_in_a_new_cluster`.

**Cost.** Job ids then have ten digits. If no server with earlier data answers the first pass, jobs get low ids until
one does.
