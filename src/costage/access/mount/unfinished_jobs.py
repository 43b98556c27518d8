"""The names that make a shell's glob over several jobs fail instead of omitting an unfinished one.

A glob yields a partial result only if it matches a file of a finished job. The alias `JOB.unfinished` therefore shows
the finished jobs' names, and refuses each open.
"""

import contextlib
import functools
import posixpath
from collections import defaultdict

from costage.access.mount.aliases import Aliases
from costage.access.mount.glob_expansions import GlobExpansions, split_job_path
from costage.client.client import Client
from costage.client.queries import run_query
from costage.client.transfers import map_in_threads
from costage.model.errors import ConflictError, PathNotFoundError
from costage.model.paths import OUTPUT_ROOT, is_job_directory
from costage.protocol.user_api import Entry, ListUnfinishedResults, PartialResult


class _MergedTree:
    """The union of several directory trees. Each relative directory is listed at its first use."""

    def __init__(self, client: Client, roots: list[str]) -> None:
        self._client = client
        self._roots = roots
        self.list_names = functools.cache(self._fetch_names)

    def _fetch_names(self, relative_path: str) -> dict[str, list[str]]:
        """Return each name in `relative_path`, with the paths at which it is a directory."""
        parent, name = posixpath.split(relative_path)
        directories = self.list_names(parent).get(name, []) if name else self._roots
        names: dict[str, list[str]] = defaultdict(list)
        for entries in map_in_threads(self._list_entries, directories):
            for entry in entries:
                names[posixpath.basename(entry.path)] += [entry.path] * entry.is_directory
        return names

    def _list_entries(self, directory: str) -> list[Entry]:
        with contextlib.suppress(PathNotFoundError):
            return list(self._client.list_directory(directory))
        return []


class UnfinishedJobs:
    def __init__(self, client: Client, aliases: Aliases, expansions: GlobExpansions) -> None:
        self._client = client
        self._aliases = aliases
        self._expansions = expansions
        self._finished_trees: dict[str, _MergedTree] = {}
        """By `/outputs/USER`, for the finished jobs of its latest listing."""
        self._empty_directories: set[str] = set()
        """The listed directories of jobs without files."""

    def list_extra_entries(self, thread_id: int, path: str, entries: list[Entry]) -> list[Entry]:
        """Return the aliases and the missing directories of the unfinished jobs, if `path` is `/outputs/USER`."""
        directories = {entry.path for entry in entries if entry.is_directory and is_job_directory(entry.path)}
        if posixpath.dirname(path) != OUTPUT_ROOT or not directories or self._client.session.allow_incomplete:
            return []
        extra_entries, used_paths = [], {entry.path for entry in entries}
        refusals = {result.directory: result.build_error(path) for result in self._fetch_unfinished_results(path)}
        for directory, refusal in refusals.items():
            directories.discard(directory)
            entry = Entry(directory, is_directory=True)
            extra_entries += self._aliases.add_aliases([entry], refusal, used_paths)
            if entry.path not in used_paths:
                self._empty_directories.add(entry.path)
                extra_entries.append(entry)
        self._finished_trees[path] = _MergedTree(self._client, sorted(directories))
        self._expansions.begin_expansion(thread_id, refusals, directories)
        return extra_entries

    def _fetch_unfinished_results(self, path: str) -> list[PartialResult]:
        results, request = [], ListUnfinishedResults(path)
        while page := run_query(self._client.session, request, path):
            results += page
            request = ListUnfinishedResults(path, before_job_id=page[-1].job_id)
        return results

    def _list_finished_names(self, directory: str) -> dict[str, list[str]]:
        user_directory, _, relative_path = split_job_path(directory)
        return tree.list_names(relative_path) if (tree := self._finished_trees.get(user_directory)) else {}

    def list_finished_entries(self, directory: str) -> list[Entry]:
        """Return the entries that the finished jobs have at the position of `directory`."""
        names = self._list_finished_names(directory)
        return [Entry(f"{directory}/{name}", is_directory=bool(paths)) for name, paths in names.items()]

    def is_in_job_alias(self, path: str) -> bool:
        alias = split_job_path(path)[1]
        return self._aliases.is_alias(alias) and is_job_directory(self._aliases.resolve_path(alias)[0])

    def stat_aliased_path(self, path: str) -> Entry:
        if not split_job_path(path)[2]:
            return Entry(path, is_directory=True)
        directory, name = posixpath.split(path)
        if (directory_paths := self._list_finished_names(directory).get(name)) is None:
            raise PathNotFoundError(f"{path}: no such file or directory")
        # `test -s` must not skip the file.
        return Entry(path, is_directory=bool(directory_paths), size=1)

    def find_empty_directory_refusal(self, path: str) -> ConflictError | None:
        """Return the refusal if a listing has invented the directory `path`, and its job is still unfinished."""
        if path in self._empty_directories:
            for result in self._client.list_unfinished_results(*posixpath.split(path)):
                return result.build_error(path)
            self._empty_directories.discard(path)
        return None
