"""The originals of copied files that a task with `--output` reaches by an absolute path.

The task may write to such a path, or beside it, so it keeps naming the original, and an edit fails the task.
"""

import contextlib
import hashlib
import os
import re
import stat
import time
from collections.abc import Iterable

from costage.client.snapshots import MAX_TOTAL_SIZE, DirectorySnapshot
from costage.worker.errors import ShareError
from costage.worker.file_operations import is_below
from costage.worker.job_directory import Launch
from costage.worker.overwrites import hash_prefix
from costage.worker.write_records import WriteRecords

_RECORD_TIMEOUT = 3.0
"""How long another task's reaper may take to record that task's change."""
_POLL_INTERVAL = 0.05
_RENEWED_FILE_VARIABLES = ("COSTAGE_CONFIG", "X509_USER_PROXY")
_LOCATION_VARIABLE = re.compile(r"(OLD)?PWD|HOME|_|COSTAGE_\w+|(PYTHON|LD_LIBRARY_|ROOT_INCLUDE_)?PATH")


def names_submit_directory(launch: Launch, snapshot: DirectorySnapshot, command: Iterable[str]) -> bool:
    """Return whether `command`, a variable or a copied file has an absolute path that may lead to a copied file."""
    root, environment = os.path.realpath(launch.working_directory), launch.environment
    # A shell's $PWD keeps the symbolic links that `getcwd` resolves.
    paths = {root, launch.working_directory, environment.get("PWD") or root}
    paths = {path for path in paths if os.path.realpath(path) == root}
    if home := environment.get("HOME"):
        suffixes = [path.removeprefix(home) for path in paths if is_below(path, home)]
        paths |= {prefix + suffix for suffix in suffixes for prefix in ("~", "$HOME", "${HOME}")}
    linked_names = {entry.name for entry in snapshot.entries if stat.S_ISLNK(entry.mode) and os.path.isabs(entry.data)}
    values = (value for name, value in environment.items() if not _LOCATION_VARIABLE.fullmatch(name))
    texts = [
        *map(os.fsencode, (*command, *values)),
        *(each.data for each in snapshot.entries if stat.S_ISREG(each.mode)),
    ]
    patterns = [re.compile(re.escape(os.fsencode(path)) + rb"(?![\w.+-])/?([\w.+-]*)") for path in paths]
    return any(match[1] not in linked_names for text in texts for each in patterns for match in each.finditer(text))


def hash_originals(launch: Launch, snapshot: DirectorySnapshot) -> dict[bytes, bytes]:
    """Return the SHA-256 of each copied file by its original's real path, and b"" for each link.

    An empty file is omitted, since it is a log, a lock or a flag.
    """
    root = os.fsencode(os.path.realpath(launch.working_directory))
    digests = {
        os.path.join(root, entry.name): hashlib.sha256(entry.data).digest() if stat.S_ISREG(entry.mode) else b""
        for entry in snapshot.entries
        if entry.data
    }
    for path in filter(None, map(launch.environment.get, _RENEWED_FILE_VARIABLES)):
        digests.pop(os.fsencode(os.path.realpath(path)), None)
    return digests


class NamedFiles:
    """Those of one task."""

    def __init__(self) -> None:
        self.files: dict[bytes, bool] = {}
        """By real path, whether the file has had its submitted content so far."""
        self.digests: dict[bytes, bytes] | None = None
        """The result of `hash_originals`, if the task's reads are traced."""

    def add_file(self, path: str | bytes, is_submitted: bool = True) -> None:
        real_path = os.path.realpath(os.fsencode(path))
        self.files[real_path] = is_submitted and self.files.get(real_path, True)

    def _is_edited(self, original: bytes, digest: bytes, records: WriteRecords) -> bool:
        path, is_submitted = os.fsdecode(original), self.files[original]
        with contextlib.suppress(OSError):
            is_submitted = is_submitted and hash_prefix(path, MAX_TOTAL_SIZE + 1) == digest
        deadline = time.monotonic() + _RECORD_TIMEOUT
        while not (is_submitted or records.was_changed(path)):
            if not records.has_record(path) or time.monotonic() > deadline:
                return True
            time.sleep(_POLL_INTERVAL)
        return False

    def finish_task(self, records: WriteRecords) -> None:
        """Raise if the task may have read an edit."""
        for original, digest in (self.digests or {}).items():
            if original in self.files and self._is_edited(original, digest, records):
                raise ShareError(
                    "input_changed",
                    f"{os.fsdecode(original)!r} was edited after the submission: undo the edit and retry, or submit "
                    "the job again with the file's relative path, which names a copy",
                )
