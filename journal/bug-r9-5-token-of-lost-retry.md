# A lost retry's token was valid in the next retry

**Found by.** A model that reviewed the fixes of restores.

**How it showed.** All control state was lost during a retry that the backup lacked. The next retry got its number, so the workers
of both could save.

**Cause.** A token named only the job and the attempt's number.

**Fix.** It also has the request id of the retry, which must be that of the job's status.

**Test.** `tests/cluster/test_restore_evidence.py`: `test_token_of_a_lost_retry_is_invalid_in_the_next_retry`. It replaces the expected
failure that asked for distinct numbers.

**Cost.** One more claim. A token of an earlier release lacks it, and is checked by its number alone.
