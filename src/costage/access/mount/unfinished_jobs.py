"""The names that make a shell's glob over several jobs fail instead of omitting an unfinished one.

A glob yields a partial result only if it matches a file of a finished job. The alias `JOB.unfinished` therefore shows
the finished jobs' names, and refuses each open.
"""

import contextlib
import functools
import posixpath
from collections import defaultdict
from collections.abc import Callable

from costage.access.mount.aliases import Aliases
from costage.client.client import Client
from costage.client.queries import run_query
from costage.client.transfers import map_in_threads
from costage.model.errors import ConflictError, PathNotFoundError
from costage.model.paths import OUTPUT_ROOT, is_job_directory
from costage.protocol.user_api import Entry, ListDirectory

_SAMPLED_JOB_COUNT = 64
_SAMPLED_FILE_COUNT = 1000

_Sample = dict[str, dict[str, bool]]
"""By directory relative to a job's, the names in it, and whether each is a directory."""


def _split_path(path: str) -> tuple[str, str, str]:
    """Return `/outputs/USER`, its child that leads to `path`, and the rest of `path`."""
    names = path.split("/")
    return "/".join(names[:3]), "/".join(names[:4]), "/".join(names[4:])


class UnfinishedJobs:
    def __init__(self, client: Client, aliases: Aliases) -> None:
        self._client = client
        self._aliases = aliases
        self._sample_getters: dict[str, Callable[[], _Sample]] = {}
        """By `/outputs/USER`, for the finished jobs of its latest listing."""
        self._empty_directories: set[str] = set()
        """The listed directories of jobs without files."""

    def list_extra_entries(self, path: str, entries: list[Entry]) -> list[Entry]:
        """Return the aliases and the missing directories of the unfinished jobs, if `path` is `/outputs/USER`."""
        directories = {entry.path for entry in entries if entry.is_directory and is_job_directory(entry.path)}
        if posixpath.dirname(path) != OUTPUT_ROOT or not directories or self._client.session.allow_incomplete:
            return []
        extra_entries, used_paths = [], {entry.path for entry in entries}
        for result in self._client.list_unfinished_results(path):
            directories.discard(result.directory)
            entry = Entry(result.directory, is_directory=True)
            extra_entries += self._aliases.add_aliases([entry], result.build_error(path), used_paths)
            if entry.path not in used_paths:
                self._empty_directories.add(entry.path)
                extra_entries.append(entry)
        self._sample_getters[path] = functools.cache(lambda: self._fetch_sample(directories))
        return extra_entries

    def _fetch_sample(self, directories: set[str]) -> _Sample:
        def list_files(directory: str) -> list[Entry]:
            request = ListDirectory(directory, is_recursive=True, limit=_SAMPLED_FILE_COUNT)
            with contextlib.suppress(PathNotFoundError):
                return run_query(self._client.session, request, directory).entries
            return []

        sample: _Sample = defaultdict(dict)
        newest_directories = sorted(directories, key=lambda each: -int(posixpath.basename(each)))[:_SAMPLED_JOB_COUNT]
        for files in map_in_threads(list_files, newest_directories):
            for file in files:
                names = _split_path(file.path)[2].split("/")
                for index, name in enumerate(names):
                    sample["/".join(names[:index])][name] = index + 1 < len(names)
        return sample

    def list_sampled_entries(self, directory: str) -> list[Entry]:
        """Return the entries that the finished jobs have at the position of `directory`."""
        user_directory, _, relative_path = _split_path(directory)
        names = self._sample_getters.get(user_directory, dict)().get(relative_path, {})
        return [Entry(f"{directory}/{name}", is_directory) for name, is_directory in names.items()]

    def is_in_job_alias(self, path: str) -> bool:
        alias = _split_path(path)[1]
        return self._aliases.is_alias(alias) and is_job_directory(self._aliases.resolve_path(alias)[0])

    def stat_aliased_path(self, path: str) -> Entry:
        user_directory, _, relative_path = _split_path(path)
        if not relative_path:
            return Entry(path, is_directory=True)
        directory, name = posixpath.split(relative_path)
        if (is_directory := self._sample_getters.get(user_directory, dict)().get(directory, {}).get(name)) is None:
            raise PathNotFoundError(f"{path}: no such file or directory")
        # `test -s` must not skip the file.
        return Entry(path, is_directory, size=1)

    def find_empty_directory_refusal(self, path: str) -> ConflictError | None:
        """Return the refusal if a listing has invented the directory `path`, and its job is still unfinished."""
        if path in self._empty_directories:
            for result in self._client.list_unfinished_results(*posixpath.split(path)):
                return result.build_error(path)
            self._empty_directories.discard(path)
        return None
