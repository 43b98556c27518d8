# A backup of an emptied state replaced the good one

**Found by.** A model that read the code.

**How it showed.** After the loss of all control state, `admin backup FILE` replaced the only backup with one of 0 archive files.

**Cause.** The command refused only a state without any delta, and a broker commits one at its start.

**Fix.** It refuses to replace a backup whose `emptied_at` differs, which identifies a history and survives restores.

**Test.** `tests/cluster/test_restore_evidence.py`: `test_backup_of_an_emptied_state_does_not_replace_the_previous_one`.

**Cost.** The command also loads the state of the file that it replaces.
