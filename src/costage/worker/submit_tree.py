"""Which local files may be results. Any may, unless its location makes it a cache or a temporary file."""

import contextlib
import enum
import itertools
import os
import re
from collections import deque
from collections.abc import Iterable, Iterator

from costage.client.counters import COUNTER_DIRECTORY_VARIABLE
from costage.model.processes import read_process_file
from costage.worker.file_operations import is_below, resolve_path
from costage.worker.mount import MOUNT_PREFIX

_MAX_SEARCHED_ENTRY_COUNT = 100_000
_SQLITE_SUFFIX = re.compile(r"-(journal|wal|shm)$")
_INTERNAL_PATH = re.compile(rf"/({MOUNT_PREFIX}|(__pycache__|\.git|\.hg|\.svn)/|(fontlist-[^/]*\.json|lock\.mdb)$)")
"""Python, version control, matplotlib and LMDB rewrite these files even for a program that only reads."""
_CACHE_NAME = re.compile(r"(?<![a-z])c?caches?(dir)?(?![a-z])", re.IGNORECASE)
_SCRATCH_NAME = re.compile(r"scratch|(?<![a-z])te?mp(file)?(?![a-z])", re.IGNORECASE)
"""A read alone shows no scratch file: a task may read its result, as for a checksum."""
_STATE_VARIABLE = re.compile(rf"XDG_(\w+_HOME|RUNTIME_DIR)|MPLCONFIGDIR|{COUNTER_DIRECTORY_VARIABLE}")


class FileKind(enum.Enum):
    RESULT = enum.auto()
    TEMPORARY = enum.auto()
    """Its data counts only while its writer's command runs."""
    CACHE = enum.auto()


def _is_visible_below(path: str, directory: str) -> bool:
    return is_below(path, directory) and "/." not in path.removeprefix(directory.rstrip("/"))


def _read_path_variables(process_id: int) -> dict[str, str]:
    return dict(re.findall(r"(?:^|\0)(\w+)=(/[^\0]*)", os.fsdecode(read_process_file(process_id, "environ"))))


def _resolve_paths(paths: Iterable[str | None]) -> list[str]:
    return [real_path for path in paths if path and (real_path := resolve_path(os.getpid(), path))]


def _list_temporary_directories(variables: dict[str, str]) -> list[str]:
    return _resolve_paths([variables.get("TMPDIR"), "/tmp", "/var/tmp"])


class SubmitTree:
    def __init__(self, directory: str, job_root: str, has_output_globs: bool = False) -> None:
        """`job_root` holds the supervisors' files, and may be below `directory`."""
        self.root = os.path.realpath(directory)
        self._has_output_globs = has_output_globs
        excluded = ["/proc", "/sys", os.path.realpath(job_root)]
        self._excluded_directories = [path for path in excluded if not is_below(self.root, path)]
        self._link_results: dict[str, bool] = {}

    def may_contain(self, path: str) -> bool:
        """Decide from the real `path` alone whether it may be a result."""
        if not path or any(is_below(path, directory) for directory in self._excluded_directories):
            return False
        is_sqlite_log = _SQLITE_SUFFIX.search(path) and os.path.exists(_SQLITE_SUFFIX.sub("", path))
        return not (is_sqlite_log or _INTERNAL_PATH.search(path))

    def may_be_scratch_file(self, path: str, process_id: int) -> bool:
        """Return whether a task's read of its own file may permit a later task's overwrite. This does not search."""
        is_candidate = not self._has_output_globs and _SCRATCH_NAME.search(os.path.basename(path))
        if not is_candidate or _is_visible_below(path, self.root) or is_below(path, "/dev/shm"):
            return False
        return not self._is_located_in(path, _list_temporary_directories(_read_path_variables(process_id)))

    def classify_file(self, path: str, process_id: int) -> FileKind:
        """`path` has passed `may_contain`, and `process_id` is writing it. This may search for links."""
        variables = _read_path_variables(process_id)
        names = [name for name in variables if _CACHE_NAME.search(name) or _STATE_VARIABLE.fullmatch(name)]
        homes = _resolve_paths([variables.get("HOME"), os.path.expanduser("~")])
        temporary_directories = _list_temporary_directories(variables)
        parent = os.path.dirname(path)
        if self._is_in_directory(path, _resolve_paths(["/dev/shm", *map(variables.get, names)])):
            return FileKind.CACHE
        is_program_state = any(path.startswith(os.path.join(home, ".")) for home in homes)
        if (is_program_state or _CACHE_NAME.search(os.path.relpath(parent, self.root))) and not self.is_visible(path):
            return FileKind.CACHE
        return FileKind.TEMPORARY if self._is_in_directory(path, temporary_directories) else FileKind.RESULT

    def _is_in_directory(self, path: str, directories: list[str]) -> bool:
        """A link's target may be a result anywhere."""
        return self._is_located_in(path, directories) and (is_below(path, self.root) or not self.is_visible(path))

    def _is_located_in(self, path: str, directories: list[str]) -> bool:
        """Subdirectories of one that holds the submit directory may have results too."""
        return any(
            os.path.dirname(path) == directory != self.root
            if is_below(self.root, directory)
            else is_below(path, directory)
            for directory in directories
        )

    def is_visible(self, path: str) -> bool:
        """Return whether names of the submit directory that are not hidden lead to `path`. This may search."""
        if is_below(path, self.root):
            return _is_visible_below(path, self.root)
        if path not in self._link_results:
            paths = itertools.islice(self.iterate_paths(), _MAX_SEARCHED_ENTRY_COUNT)
            self._link_results[path] = any(_is_visible_below(path, each) for each in paths)
        return self._link_results[path]

    def iterate_paths(self) -> Iterator[str]:
        """Yield the real path of each entry, breadth first. Only a link leads into another file system."""
        directories, visited = deque([self.root]), {self.root}
        while directories:
            with contextlib.suppress(OSError), os.scandir(directories.popleft()) as entries:
                for entry in entries:
                    path = resolve_path(os.getpid(), entry.path) if entry.is_symlink() else entry.path
                    if entry.name.startswith(".") or path in visited or not self.may_contain(path):
                        continue
                    yield path
                    if entry.is_dir() and (entry.is_symlink() or not os.path.ismount(path)):
                        visited.add(path)
                        directories.append(path)
