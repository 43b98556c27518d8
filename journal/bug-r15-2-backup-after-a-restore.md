# R15-2: a backup could not replace one of the emptied state

**Found by.** A model that tested backups.

**How it showed.** A scheduled backup saved the emptied state, and an older one was restored. The next backup to the first name failed, and advised restoring that file.

**Cause.** [The check](bug-backup-of-emptied-state.md) refused any other `emptied_at`, whichever was later.

**Fix.** A backup of a later history is replaced if it has no catalog and precedes the latest recovery. Any other is refused without that advice.

**Test.** `test_backup_after_a_restore_replaces_only_a_backup_of_the_emptied_state`.

**Cost.** A backup of a younger cluster without a catalog looks the same, and is replaced too.
