"""Refuses lookups and changes of the output names that an open recovery search may yet change."""

import bisect
import posixpath
from collections.abc import Callable, Collection, Iterable, Iterator

from costage.model.errors import UnavailableError
from costage.model.paths import OUTPUT_ROOT, is_output_path
from costage.model.placement import OUTPUT_SITE_COUNT, is_label_quorum
from costage.model.records import FileInfo, MissingNames, Output, PendingOutput
from costage.model.state import Change, ClusterState


def may_hide_names(state: ClusterState, server_names: Collection[str]) -> bool:
    """Return whether an acknowledged change that `state` lacks may be stored only on `server_names`."""
    match max((recovery.missing_names for recovery in state.recoveries.values()), default=MissingNames.NONE):
        case MissingNames.ANY:
            return is_label_quorum(state.servers, server_names)
        case MissingNames.LATEST:
            return len({state.servers[name].site for name in server_names}) >= OUTPUT_SITE_COUNT
    return False


class PendingNames:
    def __init__(
        self,
        state: ClusterState,
        get_output: Callable[[str], Output | None],
        get_files: Callable[[Iterable[int]], dict[int, FileInfo]],
        is_directory: Callable[[str], bool],
    ) -> None:
        self._state = state
        self._get_output, self._get_files, self._is_directory = get_output, get_files, is_directory
        self._sorted_paths: list[str] | None = None
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new or old, Output | PendingOutput):
            self._sorted_paths = None

    def _iterate_paths(self) -> Iterator[str]:
        records = self._state.pending_outputs.values()
        for label in (pending.label for pending in records if pending.label and pending.file_id < 0):
            holder = self._get_output(label.path)
            if holder is None or (holder.content_id != label.content_id and holder.named_at < label.named_at):
                yield label.path
        yield from (file.path for file in self._get_files(each.file_id for each in records if each.is_absent).values())

    def _list_paths(self, start: str, end: str) -> list[str]:
        """Return the pending paths from `start` to `end`, inclusive."""
        if (paths := self._sorted_paths) is None:
            paths = self._sorted_paths = sorted(self._iterate_paths())
        return paths[bisect.bisect_left(paths, start) : bisect.bisect_right(paths, end)]

    def check_tree(self, root: str, is_selected: Callable[[str], bool] = lambda path: True) -> None:
        """Raise UnavailableError if the search may change `root`, an ancestor, or a selected path below `root`."""
        state, prefix = self._state, root.rstrip("/") + "/"
        if not state.recoveries or not (root == "/" or is_output_path(root)):
            return
        server_names = state.list_unsearched_servers()
        unlisted_names = {name for each in state.recoveries.values() for name in each.never_listed_servers or ()}
        is_pending, path = state.is_searching_outputs or may_hide_names(state, unlisted_names), root
        while not is_pending and path != "/":
            is_pending, path = bool(self._list_paths(path, path)), posixpath.dirname(path)
        if is_pending or any(map(is_selected, self._list_paths(prefix, prefix + "\U0010ffff"))):
            cause = "has yet to register or copy an output"
            if server_names:
                cause = f"awaits the block servers {', '.join(server_names)}, until they return or are drained"
            raise UnavailableError(f"{root}: the recovery of its latest version {cause}")

    def check_path(self, path: str) -> None:
        """Raise UnavailableError if the search may change the file at `path`, or make it a directory."""
        if self._state.recoveries and is_output_path(path) and path != OUTPUT_ROOT:
            is_directory = self._is_directory(path)
            self.check_tree(path, lambda _: not is_directory)

    def check_children(self, directory: str) -> None:
        """Raise UnavailableError if the search may add, change or remove an entry of `directory`."""

        def changes_entry(path: str) -> bool:
            name_end = path.find("/", len(directory) + 1)
            return name_end < 0 or not self._is_directory(path[:name_end])

        if directory != "/":
            self.check_tree(directory, changes_entry)
