# A restore lifted later bans and reopened ended shares

Found by a model that tested the operator's tools.

**How it showed.** After a backup, a share was removed and a user banned. After the restore, the former grantee read a
file that was never shared, and the banned user wrote.

**Cause.** The restore took only the next job id from the present state. Quotas, dataset names, drains and maintenances
were undone in the same way; an undone drain would send new outputs to a server that was reported safe to stop.

**Fix.** `keep_present_settings` runs after the restore has taken the leadership, so that no change can slip in between,
and reads an agent's state if etcd is behind. The present settings replace the backup's if the present state includes
the backup's history. Otherwise the two are merged towards less access. A new counter, `settings_lost_since`, tells the
two cases apart.

**Test.** `tests/cluster/test_restore_settings.py`, which failed before the fix, and
`tests/unit/test_restored_settings.py` for the merges.

**Rejected.** Always preferring the present state: after a total loss it is empty, and after the restore of an older
backup it lacks the bans of a newer one.

**Cost.** One more counter in each checkpoint. If every copy of the state is lost, settings newer than the backup are
lost too: nothing else records them.
