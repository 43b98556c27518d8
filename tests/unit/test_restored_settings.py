import copy

from costage.model.records import Removal, SharedPaths, UserPolicy
from costage.model.state import ClusterState, Delta
from costage.store.recovery import begin_recovery
from costage.store.restored_settings import keep_present_settings


def commit_changes(state, now, *changes):
    state.apply_delta(Delta(state.sequence + 1, 1, now, list(changes)))
    return copy.deepcopy(state)


def start_empty_state(now):
    begin_recovery(state := ClusterState(), 1, now)
    return commit_changes(state, now)


def restore_backup(backup, present, now):
    keep_present_settings(state := copy.deepcopy(backup), present)
    begin_recovery(state, now, now)
    return state


def list_grantees_and_bans(state):
    return sorted(state.shared_paths), sorted(user for user, each in state.user_policies.items() if each.ban_reason)


def build_share(grantee):
    return SharedPaths(grantee, ("/outputs/demo",))


def test_state_that_started_empty_adds_its_settings_to_those_of_the_backup():
    backup = commit_changes(start_empty_state(1), 2, build_share("old"), UserPolicy("ada", ban_reason="leak"))
    changes = build_share("new"), UserPolicy("bob", ban_reason="leak"), UserPolicy("ada", output_quota=5)
    state = restore_backup(backup, commit_changes(start_empty_state(3), 4, *changes), 5)
    assert list_grantees_and_bans(state) == (["new", "old"], ["ada", "bob"])
    assert state.user_policies["ada"].output_quota == 5
    assert list_grantees_and_bans(restore_backup(backup, ClusterState(), 5)) == (["old"], ["ada"])


def test_state_from_an_older_backup_undoes_no_ban_or_ended_share_of_a_newer_one():
    state = start_empty_state(1)
    older = commit_changes(state, 2, *map(build_share, ("ended early", "ended late", "kept")))
    newer = commit_changes(state, 3, Removal("SharedPaths", "ended early"), UserPolicy("ada", ban_reason="leak"))
    state = restore_backup(older, restore_backup(older, ClusterState(), 4), 5)
    commit_changes(state, 6, Removal("SharedPaths", "ended late"), UserPolicy("bob", ban_reason="leak"))
    assert list_grantees_and_bans(restore_backup(newer, state, 7)) == (["kept"], ["ada", "bob"])


def test_backups_in_any_order_keep_the_settings_of_a_state_that_lost_nothing():
    state = start_empty_state(1)
    older = commit_changes(state, 2, build_share("old"), UserPolicy("ada", ban_reason="leak"))
    newer = commit_changes(state, 3)
    commit_changes(state, 4, Removal("SharedPaths", "old"), build_share("new"), UserPolicy("ada"))
    for now, backup in enumerate([older, newer, older, newer], 5):
        state = restore_backup(backup, state, now)
        assert list_grantees_and_bans(state) == (["new"], [])


def test_rolled_back_state_overrides_nothing():
    state = start_empty_state(1)
    rolled_back = commit_changes(state, 2, build_share("old"))
    backup = commit_changes(state, 3, Removal("SharedPaths", "old"), UserPolicy("ada", ban_reason="leak"))
    assert list_grantees_and_bans(restore_backup(backup, rolled_back, 5)) == ([], ["ada"])
    begin_recovery(rolled_back, 2, 4)
    assert list_grantees_and_bans(restore_backup(backup, rolled_back, 5)) == ([], ["ada"])


def test_ban_in_a_state_that_started_empty_keeps_the_quotas_of_the_backup():
    backup = commit_changes(start_empty_state(1), 2, UserPolicy("ada", 2.0, output_quota=5, recall_quota=6))
    present = commit_changes(start_empty_state(3), 4, UserPolicy("ada", recall_quota=0, ban_reason="leak"))
    assert restore_backup(backup, present, 5).user_policies["ada"] == UserPolicy("ada", 2.0, 5, 0, "leak")
