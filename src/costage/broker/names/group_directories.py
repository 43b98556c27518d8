"""Decides whether `/outputs/NAME` belongs to the user or to the group of that name: to whoever has outputs there."""

from costage.broker.context import BrokerContext
from costage.model.errors import AccessDeniedError
from costage.model.identity import Identity
from costage.model.paths import OUTPUT_ROOT, get_top_directory, is_within
from costage.model.records import GroupDirectory

_RELEASE_INTERVAL = 10.0


class GroupDirectories:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._next_release_time = 0.0

    def claim_directory(self, identity: Identity, path: str) -> None:
        """Call this before `path` becomes an output's name. `identity` has its granted paths."""
        context, state, directory = self._context, self._context.state, get_top_directory(path)
        is_member = any(is_within(path, each) for each in identity.group_directories or ())
        if not is_member or directory in state.group_directories:
            return
        name = directory.removeprefix(f"{OUTPUT_ROOT}/")
        if (
            any(user.name == name for user in context.config.users)
            or any(job.user == name for job in state.jobs.values())
            or any(is_within(each, directory) for record in state.shared_paths.values() for each in record.paths)
        ):
            raise AccessDeniedError(f"{path}: access denied to {identity.user}: {directory} belongs to the user {name}")
        context.apply(GroupDirectory(directory))

    def handle_tick(self, now: float) -> None:
        context = self._context
        if now >= self._next_release_time and not context.namespace.get_stale_kinds():
            self._next_release_time = now + _RELEASE_INTERVAL
            for path in [path for path in context.state.group_directories if not context.namespace.is_directory(path)]:
                context.remove_record(GroupDirectory, path)
