"""Read access to outputs for other users and for groups."""

import re

from costage.broker.context import BrokerContext, Handlers
from costage.model.errors import PathNotFoundError, QuotaExceededError, UsageError
from costage.model.identity import Identity
from costage.model.paths import OUTPUT_ROOT, is_within, normalize_path
from costage.model.records import SharedPaths
from costage.protocol.api.user_api import ListShares, OutputShare, SetShare

MAX_SHARED_PATHS_LENGTH = 500_000
"""For one grantee, whose paths are one record in etcd. One owner may use a fiftieth of it."""
_GRANTEE = re.compile(r"user [A-Za-z0-9=][\w.@=-]{0,63}|group [\w.-][\w./-]{0,254}", re.ASCII)


class OutputSharing:
    def __init__(self, context: BrokerContext) -> None:
        self._context, self._records = context, context.state.shared_paths
        self.handlers: Handlers = {SetShare: self._set_share, ListShares: self._list_shares}

    def _set_share(self, now: float, identity: Identity, request: SetShare) -> None:
        path, grantee = normalize_path(request.path), request.grantee
        identity.require_write(path, modify=True)
        identity.require_read(path)
        if any(is_within(path, directory) for directory in identity.group_directories or ()):
            raise UsageError(f"{path} belongs to a group, whose members have access: only a user's outputs are shared")
        if not _GRANTEE.fullmatch(grantee):
            raise UsageError(f"invalid name in {grantee[:80]!r}: expected a user such as ada, or a group such as /cms")
        paths = set(self._records[grantee].paths if grantee in self._records else ())
        if request.is_shared:
            self._context.namespace.stat_path(path)
            paths.add(path)
            own_paths = {each for each in paths if is_within(each, f"{OUTPUT_ROOT}/{identity.user}")}
            for selection, limit in ((own_paths, MAX_SHARED_PATHS_LENGTH // 50), (paths, MAX_SHARED_PATHS_LENGTH)):
                if sum(map(len, selection)) > limit:
                    raise QuotaExceededError(f"the paths shared with {grantee} exceed {limit} characters")
        elif path in paths:
            paths.remove(path)
        else:
            raise PathNotFoundError(f"{path} itself is not shared with {grantee}: `costage share` lists what you share")
        if paths:
            self._context.apply(SharedPaths(grantee, tuple(sorted(paths))))
        else:
            self._context.remove_record(SharedPaths, grantee)

    def _list_shares(self, now: float, identity: Identity, request: ListShares) -> list[OutputShare]:
        return [
            OutputShare(path, grantee)
            for grantee, record in sorted(self._records.items())
            for path in record.paths
            if (is_within(path, f"{OUTPUT_ROOT}/{identity.user}") or grantee in identity.list_grantees())
            and identity.can_stat(path)
        ]
