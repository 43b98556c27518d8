"""Carries the settings that users and operators changed after a backup into the restored state."""

from msgspec.structs import asdict, replace

from costage.model.records import Removal, ServerState, SharedPaths, UserPolicy
from costage.model.state import ClusterState

_SETTING_TABLES = ("Dataset", "Maintenance", "SharedPaths", "UserPolicy")


def keep_present_settings(restored: ClusterState, present: ClusterState) -> None:
    """No block server records settings, so the recovery search cannot find them."""
    is_same_history = present.sequence > 0 and present.emptied_at == restored.emptied_at
    if is_same_history and present.time < restored.time:
        present, is_same_history = ClusterState(), False
    includes_backup = is_same_history and not present.settings_lost_since < restored.time < present.recovered_at
    _merge_servers(restored, present, includes_backup)
    if includes_backup:
        _replace_settings(restored, present)
    else:
        _merge_settings(restored, present, is_same_history)


def _merge_servers(restored: ClusterState, present: ClusterState, includes_backup: bool) -> None:
    """The search skips a lost, draining server. One of the backup may since have returned and received outputs."""
    for server in list(restored.servers.values()):
        later = present.servers.get(server.name)
        if later and (includes_backup or later.is_draining):
            server = replace(server, is_draining=later.is_draining, may_be_resumed=later.may_be_resumed)
        else:
            server = replace(server, may_be_resumed=server.is_draining)
        if later and server.state is ServerState.LOST and later.state is not ServerState.LOST:
            server = replace(server, state=ServerState.UNREACHABLE)
        restored.apply(server)


def _replace_settings(restored: ClusterState, present: ClusterState) -> None:
    for name in _SETTING_TABLES:
        for key in restored.tables[name].keys() - present.tables[name].keys():
            restored.apply(Removal(name, key))
        for record in present.tables[name].values():
            restored.apply(record)
    precedes_gap = restored.time <= present.settings_lost_since
    restored.settings_lost_since = present.settings_lost_since if precedes_gap else present.time


def _merge_settings(restored: ClusterState, present: ClusterState, is_same_history: bool) -> None:
    """Each state has changes that the other lacks, so a ban or the end of a share in either counts."""
    shares = {grantee: set(record.paths) for grantee, record in restored.shared_paths.items()}
    for grantee in sorted(shares.keys() | present.shared_paths.keys()):
        present_paths = present.shared_paths[grantee].paths if grantee in present.shared_paths else ()
        # A state that started empty never had the backup's shares, so it cannot have ended them.
        combine = set.intersection if is_same_history else set.union
        paths = combine(shares.get(grantee, set()), present_paths)
        restored.apply(SharedPaths(grantee, tuple(sorted(paths))) if paths else Removal("SharedPaths", grantee))
    policies = (*restored.user_policies.values(), *present.user_policies.values())
    ban_reasons = {policy.user: policy.ban_reason for policy in policies if policy.ban_reason}
    for name in set(_SETTING_TABLES) - {"SharedPaths"}:
        for key, record in present.tables[name].items():
            if (earlier := restored.tables[name].get(key)) is None:
                restored.apply(record)
            elif not is_same_history:
                restored.apply(_merge_policies(earlier, record) if isinstance(record, UserPolicy) else record)
    for user, reason in ban_reasons.items():
        restored.apply(replace(restored.user_policies[user], ban_reason=reason))


def _merge_policies(earlier: UserPolicy, later: UserPolicy) -> UserPolicy:
    """`later` started from the defaults, so only its other values were set by an operator."""
    defaults = asdict(UserPolicy(later.user))
    return replace(earlier, **{name: value for name, value in asdict(later).items() if value != defaults[name]})
