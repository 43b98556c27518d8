# A ban before a restore reset the user's quotas

**Found by.** A model that read the code.

**How it showed.** All state was lost, and a user was banned before the restore. The backup's quotas and share became the
defaults.

**Cause.** The whole policy record of the new state replaced the backup's.

**Fix.** Only its fields that differ from the defaults do.

**Test.** `tests/unit/test_restored_settings.py`: `test_ban_in_a_state_that_started_empty_keeps_the_quotas_of_the_backup`.
