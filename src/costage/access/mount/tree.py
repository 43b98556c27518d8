"""The names on the mount: the cluster's, plus empty directories and outputs that are not saved yet."""

import contextlib
import errno
import logging
import posixpath
import time
from collections.abc import Iterator
from typing import TypeVar

from costage.access.mount.archive_names import ArchiveNames
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.spool import OutputSpool
from costage.client.client import Client
from costage.client.queries import run_query
from costage.client.reservation_monitor import refuse_read
from costage.model.errors import CostageError, PathNotFoundError, UnavailableError
from costage.model.paths import is_output_path, is_within
from costage.protocol.api.upload_api import CheckOutputName
from costage.protocol.api.user_api import (
    ABSENT_CONTENT_ID,
    MAX_LOCATE_PATH_COUNT,
    Entry,
    ListDirectory,
    Listing,
    LocatedFile,
    LocateFiles,
    RemoveOutput,
    RenameOutput,
    StatPath,
)
from costage.protocol.rpc.base import Request
from costage.protocol.unfinished_outputs import unmark_output

_ResultT = TypeVar("_ResultT")
_CONFIRMATION_TIMEOUT = 3.0
_CONFIRMATION_RETRY_DELAY = 10.0

_logger = logging.getLogger(__name__)


def require_output_path(path: str) -> None:
    if not is_output_path(path):
        raise OSError(errno.EROFS, f"{path} is in the archive")


class Tree:
    def __init__(self, client: Client, nodes: NodeTable) -> None:
        self._client = client
        self._nodes = nodes
        self.archive_names = ArchiveNames(client.session)
        self._local_directories: set[str] = set()
        """The cluster has a directory only while it has a file below it."""
        self._permanent_directories: set[str] = set()
        self._input_entries: dict[str, Entry] = {}
        self._next_confirmation_at = 0.0

    def load_inputs(self, paths: list[str]) -> None:
        """Describe a job's inputs, which cannot change while it runs, so that no outage delays their lookups."""
        for start in range(0, len(paths), MAX_LOCATE_PATH_COUNT):
            request = LocateFiles(paths[start : start + MAX_LOCATE_PATH_COUNT], self._client.session.site)
            self._record_inputs(run_query(self._client.session, request, paths[start]).files)

    def preload_inputs(self, paths: list[str]) -> None:
        """Like `load_inputs`, but no worker waits for it, and a failure only leaves the work to the lookups."""
        paths = [path for path in paths if path not in self._input_entries]
        with contextlib.suppress(CostageError):
            for start in range(0, len(paths), MAX_LOCATE_PATH_COUNT):
                request = LocateFiles(paths[start : start + MAX_LOCATE_PATH_COUNT], self._client.session.site)
                self._record_inputs(self._client.session.call(request, timeout=_CONFIRMATION_TIMEOUT).files)

    def _record_inputs(self, files: list[LocatedFile]) -> None:
        for file in files:
            self._input_entries[file.path] = Entry(
                file.path,
                size=file.location.size,
                checksum=file.checksum,
                is_complete=file.is_complete,
                content_id=file.location.content_id,
            )
        for directory in {posixpath.dirname(file.path) for file in files}:
            while directory not in self._input_entries:
                self._input_entries[directory] = Entry(directory, is_directory=True)
                directory = posixpath.dirname(directory)

    def _send_request(self, request: Request[_ResultT]) -> _ResultT:
        """An outage may only delay a program, which would take an error for a missing or bad file."""
        while True:
            try:
                return self._client.session.call(request)
            except UnavailableError as error:
                _logger.warning("costage: still waiting: %s", error)

    def fetch_entry(self, path: str) -> Entry:
        return self._client.stat(path)

    def fetch_content_id(self, path: str) -> int | None:
        try:
            return self.fetch_entry(path).content_id
        except PathNotFoundError:
            return ABSENT_CONTENT_ID

    def stat_path(self, path: str) -> Entry:
        if (node := self._nodes.find_node(path)) and node.is_being_written:
            return node.entry
        if entry := self._input_entries.get(path):
            return entry
        if node and node.entry.is_directory and not is_output_path(path):
            return self._confirm_entry(node.entry)
        try:
            return self.fetch_entry(path)
        except PathNotFoundError:
            if path not in self._local_directories:
                raise
            return Entry(path, is_directory=True)

    def _confirm_entry(self, entry: Entry) -> Entry:
        """Return a known archive directory, also in an outage. Its listing and its files wait for an agent."""
        if time.monotonic() < self._next_confirmation_at:
            return entry
        try:
            return self._client.session.call(StatPath(entry.path), timeout=_CONFIRMATION_TIMEOUT)
        except UnavailableError:
            self._next_confirmation_at = time.monotonic() + _CONFIRMATION_RETRY_DELAY
            return entry
        except CostageError:
            return self.fetch_entry(entry.path)  # It records the error for the job.

    def resume_confirmations(self) -> None:
        self.archive_names.discard_confirmation()
        self._next_confirmation_at = 0.0

    def is_job_input(self, path: str) -> bool:
        return path in self._input_entries

    def refuse_partial_result(self, node: Node) -> None:
        """The mount cannot see a shell's pattern, so any file of another, unfinished job may be one of its matches."""
        result, session = node.entry.partial_result, self._client.session
        if result and not (session.allow_incomplete or node.is_being_written) and result.job_id != session.job_id:
            refuse_read(session, node.path, result.build_error(node.path))

    def confirm_listed_file(self, path: str) -> Node | None:
        """Return the node of an archive file if the catalog still has the version of its listing."""
        node = self._nodes.find_node(path)
        if not (node and node.archive_version) or node.entry.is_directory or self.is_job_input(path):
            return None
        if (confirmed_at := self.archive_names.confirm_version(node.archive_version)) is None:
            return None
        node.confirmed_at = max(node.confirmed_at, confirmed_at)
        return node

    def fetch_page(self, path: str, cursor: str) -> Listing:
        """Return the entries after the sort key `cursor`. The page's `searched_path` is the next one."""
        # Collected first: an output that is saved meanwhile would be in neither list.
        unsaved_entries = self._nodes.list_unsaved_entries(path)
        directories = [Entry(each, True) for each in list(self._local_directories) if posixpath.dirname(each) == path]
        try:
            page = run_query(self._client.session, ListDirectory(path, start_after=cursor), path, self._client.timeout)
        except PathNotFoundError:
            page = Listing([], has_more=False)
        end = page.cursor if page.has_more else ""

        def select_entries(entries: list[Entry]) -> list[Entry]:
            return [each for each in entries if cursor < each.sort_key and (not end or each.sort_key <= end)]

        entries = select_entries(directories) + page.entries + select_entries(unsaved_entries)
        children = {entry.path: entry for entry in entries if entry.path != path}
        entries = [self._input_entries.get(child_path, entry) for child_path, entry in children.items()]
        return Listing(entries, page.has_more, end, page.archive_version)

    def _list_directory(self, path: str) -> list[Entry]:
        pages = [self.fetch_page(path, "")]
        while pages[-1].has_more:
            pages.append(self.fetch_page(path, pages[-1].searched_path))
        return [entry for page in pages for entry in page.entries]

    def is_name_constant(self, path: str) -> bool:
        """Return whether no other client can change the result of a lookup. A change of a job's input ends the job."""
        return path in self._permanent_directories or self.is_job_input(path)

    def keep_directory(self, path: str, *, is_permanent: bool = False) -> None:
        """Keep an output directory and its ancestors visible while they are empty."""
        while is_output_path(path):
            self._local_directories.add(path)
            if is_permanent:
                self._permanent_directories.add(path)
            path = posixpath.dirname(path)

    def make_directory(self, path: str) -> None:
        require_output_path(path)
        self._send_request(CheckOutputName(path, overwrite=False))
        self.keep_directory(path)

    def remove_directory(self, path: str) -> None:
        require_output_path(path)
        self._require_empty(path)
        self._local_directories.discard(path)
        self.keep_directory(posixpath.dirname(path))
        self._nodes.remove_path(path)

    def _require_empty(self, path: str) -> None:
        if self._list_directory(path):
            raise OSError(errno.ENOTEMPTY, f"{path} is not empty")

    def remove_file(self, path: str, expected_content_id: int | None) -> None:
        require_output_path(path)
        session = self._client.session
        request = RemoveOutput(path, expected_content_id, session.get_task_index(), session.get_run_index())
        with self._nodes.lock_paths(path), self._change_name(path, None) as spool:
            with contextlib.suppress(*[PathNotFoundError] if spool else []):
                self._send_request(request)
            unmark_output(path, request.task_index)
            self._nodes.remove_path(path)

    def rename_path(self, path: str, new_path: str, overwrite: bool, expected_target_id: int | None) -> None:
        require_output_path(path)
        require_output_path(new_path)
        if is_within(new_path, path):
            raise OSError(errno.EINVAL, f"{new_path} is inside {path}")
        node = self._nodes.find_node(path)
        entry = node.entry if node else self.stat_path(path)
        if entry.is_directory:
            self._require_empty(new_path)
            with contextlib.suppress(PathNotFoundError):
                self._client.list_complete_directory(path, recursive=True)
        elif node:
            self.refuse_partial_result(node)  # Under its new name, the file would pass for a whole result.
        self._move_entry(entry, new_path, overwrite, expected_target_id)

    def _move_entry(self, entry: Entry, new_path: str, overwrite: bool, expected_target_id: int | None = None) -> None:
        if entry.is_directory:
            self.make_directory(new_path)
            for child in self._list_directory(entry.path):
                self._move_entry(child, f"{new_path}/{posixpath.basename(child.path)}", overwrite=False)
            self._local_directories.discard(entry.path)
            self._nodes.move_path(entry.path, new_path)
            return
        task_index, run_index = self._client.session.get_task_index(), self._client.session.get_run_index()
        request = RenameOutput(entry.path, new_path, overwrite, None, task_index, expected_target_id, run_index)
        with (
            self._nodes.lock_paths(entry.path, new_path),
            self._change_name(new_path, None),  # Closing a replaced file must not undo the rename.
            self._change_name(entry.path, new_path) as spool,
        ):
            self._rename_saved_version(request, spool)
            self._nodes.move_path(entry.path, new_path)

    def _rename_saved_version(self, request: RenameOutput, spool: OutputSpool | None) -> None:
        if spool is None:
            return self._send_request(request)
        if not spool.is_replacement:
            with contextlib.suppress(PathNotFoundError):
                return self._send_request(request)
        # The saved version, if there is one, is not the file that the caller renames.
        with spool.replace_target(request, self.fetch_content_id), contextlib.suppress(PathNotFoundError):
            if spool.is_replacement:
                self._send_request(RemoveOutput(request.path, None, request.task_index, request.run_index))

    @contextlib.contextmanager
    def _change_name(self, path: str, new_path: str | None) -> Iterator[OutputSpool | None]:
        """Rename or unlink the spools of `path` if the block succeeds. Yield the one that is being written."""
        with contextlib.ExitStack() as stack:
            for spool in filter(None, {node.spool for node in self._nodes.list_versions(path)}):
                stack.enter_context(spool.change_name(new_path))
            node = self._nodes.find_node(path)
            yield node.spool if node and node.is_being_written else None
        self.keep_directory(posixpath.dirname(path))
