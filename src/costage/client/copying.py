"""Copying files and directory trees inside the cluster, and between the cluster and the local disk."""

import contextlib
import errno
import hashlib
import logging
import math
import os
import posixpath
import re
import shutil
import stat
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO, NamedTuple

from costage.client.client import Client
from costage.client.reservation_monitor import refuse_read
from costage.client.transfers import ProgressCallback
from costage.client.worker_share import get_task_index, get_worker_id
from costage.model.durable import create_directory, sync_directory
from costage.model.errors import (
    ConflictError,
    CostageError,
    PathExistsError,
    PathIsDirectoryError,
    PathNotFoundError,
    UnavailableError,
    UsageError,
    VersionConflictError,
)
from costage.model.paths import is_output_path, normalize_path
from costage.protocol.api.user_api import MAX_LOCATE_PATH_COUNT, Entry, LocateFiles, build_incomplete_error
from costage.protocol.unfinished_outputs import mark_output, mark_until_saved

if TYPE_CHECKING:
    from costage.client.read.file import InputFile

COPY_BUFFER_SIZE = 4 * 2**20
_RECALL_TIMEOUT = 10.0
_WAIT_NOTICE_INTERVAL = 10.0
_TEMPORARY_NAME = re.compile(r"(\.costage-[0-9a-f]{16})-([0-9a-f]{16})-([1-9][0-9]{0,7})-[0-9a-f]{16}\.part")
"""Has hashes of the target's name and of the writer's PID namespace, and the writer's process id."""


class Copy(NamedTuple):
    entry: Entry
    local_path: Path


class _WaitNoticeFilter(logging.Filter):
    """Keeps a copy of thousands of cold files from printing a notice for each."""

    _printed_at = -math.inf

    def filter(self, record: logging.LogRecord) -> bool:
        if is_due := record.created >= self._printed_at + _WAIT_NOTICE_INTERVAL:
            self._printed_at = record.created
        return is_due


_wait_notice_filter = _WaitNoticeFilter()


def describe_incomplete_output(path: str) -> str:
    return f"{path} is incomplete: its writer has not closed it"


def _open_entry(
    client: Client, entry: Entry, timeout: float | None, *, allow_incomplete: bool = False
) -> "tuple[InputFile, Entry]":
    """Open `entry.path`. Return the file with the entry of its version, which may have replaced `entry`.

    The caller must refuse an incomplete version, or mark its copy.
    """
    if (
        (result := entry.partial_result)
        and not (allow_incomplete or client.session.allow_incomplete)
        and (refusal := result.find_read_refusal(entry.path, client.session.job_id))
    ):
        refuse_read(client.session, entry.path, refusal)
    if is_output_path(entry.path):
        client = client.copy_allowing_incomplete()
    while True:
        source = client.open(entry.path, timeout=timeout)
        if source.content_id == entry.content_id:
            return source, entry
        source.close()
        entry = client.stat(entry.path)


def copy_file(
    client: Client,
    path: str,
    new_path: str,
    *,
    overwrite: bool,
    timeout: float | None = None,
    content_id: int | None = None,
) -> None:
    """Save the content of `path` as the output `new_path`. The copy of an incomplete output is incomplete.

    With `content_id`, raise VersionConflictError unless `path` has that version.
    """
    with client.open(new_path, "wb" if overwrite else "xb", timeout=timeout) as target:
        source, entry = _open_entry(client, client.stat(path), timeout)
        with source:
            if content_id not in (None, source.content_id):
                raise VersionConflictError(f"{path} was replaced after the request's precondition was checked")
            shutil.copyfileobj(source, target, COPY_BUFFER_SIZE)
        if not entry.is_complete:
            target.fsync()
            target.abort()


def _get_flag_path(entry: Entry, destination: str) -> Path:
    return Path(destination, f".costage-{hashlib.sha256(entry.path.encode()).hexdigest()[:16]}.unfinished")


@contextlib.contextmanager
def mark_unfinished_download(entries: Sequence[Entry], destination: str) -> Iterator[None]:
    """Mark a new `destination` as a directory's copy until the block succeeds, so that a repetition continues it."""
    flag_path = _get_flag_path(entries[0], destination)
    if len(entries) == 1 and entries[0].is_directory and not flag_path.parent.exists():
        create_directory(flag_path.parent)
        flag_path.touch()
    yield
    if flag_path.exists():
        flag_path.unlink()


def plan_download(client: Client, entries: Sequence[Entry], destination: str, *, recursive: bool) -> list[Copy]:
    """Map `entries` to local files as `cp` does: into `destination` if that is a directory, else onto it."""
    copies = []
    for entry in entries:
        if entry.is_directory and not recursive:
            raise PathIsDirectoryError(f"{entry.path} is a directory: use --recursive to copy its files")
        target = Path(destination)
        is_into_directory = target.is_dir() and not _get_flag_path(entry, destination).exists()
        if len(entries) > 1 or is_into_directory or (destination.endswith("/") and not entry.is_directory):
            target /= posixpath.basename(entry.path)
        files = client.list_complete_directory(entry.path, recursive=True) if entry.is_directory else [entry]
        copies += [Copy(file, target / Path(normalize_path(file.path)).relative_to(entry.path)) for file in files]
    return _require_distinct_targets(copies, lambda copy: (copy.entry.path, copy.local_path))


def _require_distinct_targets(copies: list[Copy], get_paths: Callable[[Copy], tuple[object, object]]) -> list[Copy]:
    """Return `copies` without repetitions. `get_paths` returns the source and the target of a copy."""
    sources: dict[object, object] = {}
    for source, target in map(get_paths, copies):
        if sources.setdefault(target, source) != source:
            raise UsageError(
                f"{sources[target]} and {source} would both be copied to {target}: copy their common directory instead"
            )
    return list({get_paths(copy): copy for copy in copies}.values())


def request_recalls(client: Client, entries: Iterable[Entry]) -> None:
    """Request all cold files at once, so that each cartridge is mounted once."""
    paths = [entry.path for entry in entries if entry.is_on_tape and not entry.sites]
    if len(paths) < 2:
        return
    logging.getLogger("costage.client.read.locations").addFilter(_wait_notice_filter)
    for start in range(0, len(paths), MAX_LOCATE_PATH_COUNT):
        batch = paths[start : start + MAX_LOCATE_PATH_COUNT]
        try:
            client.session.call(LocateFiles(batch, client.session.site, should_stage=True), timeout=_RECALL_TIMEOUT)
        except UnavailableError:
            return  # Each open requests its own recall.


def _find_descriptor(path: Path) -> int | None:
    """Return the descriptor of this process that `path` links to, as /dev/stdout does."""
    while path.exists() and path.is_symlink():
        if path.parent.resolve() == Path("/proc/self/fd").resolve():
            return int(path.name)
        path = path.parent / path.readlink()
    return None


def _hash_name(name: str) -> str:
    return hashlib.sha256(os.fsencode(name)).hexdigest()[:16]


def _read_pid_namespace() -> str:
    """Return an id that only processes which see the same process ids share."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        return _hash_name(f"{boot_id}/{os.stat('/proc/self/ns/pid').st_ino}")
    except OSError:
        return os.urandom(8).hex()


def _build_temporary_prefix(local_path: Path) -> str:
    return f".costage-{_hash_name(local_path.name)}"


def _has_process_ended(process_id: int) -> bool:
    try:
        os.kill(process_id, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


def remove_temporary_files(local_paths: Iterable[str | Path], *, include_own: bool = False) -> None:
    """Remove the temporary files of other downloads to `local_paths`, except those of this host's running processes.

    Nothing tells whether a download on another host still runs. If it does, it starts again.
    """
    pid_namespace = _read_pid_namespace()
    targets = {Path(os.path.realpath(path)) for path in local_paths}
    prefixes = {target.parent / _build_temporary_prefix(target) for target in targets}
    for directory in {target.parent for target in targets}:
        with contextlib.suppress(OSError):  # `directory` may be missing, unreadable or read-only.
            for match in filter(None, map(_TEMPORARY_NAME.fullmatch, os.listdir(directory))):
                path, process_id = directory / match[0], int(match[3])
                is_running = not include_own if process_id == os.getpid() else not _has_process_ended(process_id)
                if (
                    not (match[2] == pid_namespace and is_running)
                    and directory / match[1] in prefixes
                    and path not in targets
                ):
                    path.unlink(missing_ok=True)


def download_file(
    client: Client, copy: Copy, on_progress: ProgressCallback, *, allow_incomplete: bool, timeout: float | None = None
) -> None:
    """Copy one file. The local path changes only after every byte has been verified and written.

    The copy of an incomplete output gets the sticky bit, which keeps it incomplete when it is saved again.
    """

    def copy_content(target: BinaryIO) -> None:
        while data := source.read(COPY_BUFFER_SIZE):
            target.write(data)
            on_progress(len(data))
        target.flush()

    (source, entry), local_path = (
        _open_entry(client, copy.entry, timeout, allow_incomplete=allow_incomplete),
        copy.local_path,
    )
    with source:
        if not (entry.is_complete or allow_incomplete):
            refuse_read(client.session, entry.path, build_incomplete_error(entry.path))
        if local_path.exists() and not local_path.is_file():
            # A rename would replace a pipe, or a device such as /dev/null.
            with local_path.open("wb") as target:
                copy_content(target)
            return
        if (descriptor := _find_descriptor(local_path)) is not None:
            # Opening /dev/stdout again would truncate the file that the shell has redirected it to.
            with open(descriptor, "wb", closefd=False) as target:
                copy_content(target)
            return
        # Waits for a recall before the temporary file exists, so that Ctrl-C during the wait leaves none.
        source.read_ranges([(0, min(source.size, 1))])
        local_path = local_path.resolve()
        create_directory(local_path.parent)
        prefix = f"{_build_temporary_prefix(local_path)}-{_read_pid_namespace()}"
        temporary_path = local_path.with_name(f"{prefix}-{os.getpid()}-{os.urandom(8).hex()}.part")
        is_created = False
        try:
            with temporary_path.open("xb") as target:
                is_created = True
                if local_path.exists():
                    os.fchmod(target.fileno(), stat.S_IMODE(local_path.stat().st_mode) & 0o777)
                copy_content(target)
                if not entry.is_complete:
                    os.fchmod(target.fileno(), os.fstat(target.fileno()).st_mode | stat.S_ISVTX)
                # The user may remove the output next, which leaves this file as the only copy.
                os.fsync(target.fileno())
            if not (entry.is_complete or temporary_path.stat().st_mode & stat.S_ISVTX):
                raise ConflictError(f"{entry.path} is incomplete, and {local_path.parent} cannot store the sticky bit")
            on_progress(0)
            temporary_path.replace(local_path)
            return sync_directory(local_path.parent)
        except OSError as error:
            if isinstance(error, CostageError) or error.errno not in (errno.ENOENT, errno.ESTALE) or not is_created:
                raise
        finally:
            temporary_path.unlink(missing_ok=True)
    # Another host's download of the same target has removed the temporary file.
    download_file(client, copy, lambda _: on_progress(0), allow_incomplete=allow_incomplete, timeout=timeout)


def plan_upload(
    client: Client, sources: Sequence[Path], destination: str, *, recursive: bool, overwrite: bool
) -> list[Copy]:
    """Map local files to outputs as `cp` does, and raise for any name that is in use."""
    root = normalize_path(destination)
    # `root` may be a directory, so only a repetition of this copy removes its flag.
    flag_name = f"the copy of {str(sources[0])!r} in {root}"
    with mark_until_saved(flag_name, get_task_index(get_worker_id())), client.session.record_refusal():
        client.get_identity().require_write(root, modify=overwrite)
        existing_paths = _list_file_paths(client, root)
    is_user_directory = root.count("/") == 2
    is_into_directory = len(sources) > 1 or is_user_directory or existing_paths - {root}
    copies = []
    for source in sources:
        is_directory = stat.S_ISDIR(source.stat().st_mode)
        if is_directory and not recursive:
            raise PathIsDirectoryError(f"{source} is a directory: use --recursive to copy its files")
        target = root
        if is_into_directory or (destination.endswith("/") and not is_directory):
            target += f"/{os.path.basename(os.path.abspath(source))}"
        copies += [
            Copy(Entry(normalize_path(f"{target}/{path.relative_to(source)}"), size=path.stat().st_size), path)
            for path in (_walk_files(source) if is_directory else [source])
        ]
    if not copies:
        raise UsageError(f"the directory {sources[0]} has no files")
    for copy in copies:
        if copy.entry.path in existing_paths and not overwrite:
            mark_unsaved_copies(client, copies)
            raise PathExistsError(f"{copy.entry.path} already exists: use --overwrite to replace it")
    return _require_distinct_targets(copies, lambda copy: (copy.local_path, copy.entry.path))


def mark_unsaved_copies(client: Client, copies: Sequence[Copy]) -> None:
    """Call this if a name is in use. The caller's task then fails, unless each output has or gets its file's data."""
    if (task_index := get_task_index(get_worker_id())) is not None:
        for copy in copies:
            if copy.entry.size and not _has_saved_content(client, copy):
                mark_output(copy.entry.path, task_index)


def _has_saved_content(client: Client, copy: Copy) -> bool:
    try:
        if client.stat(copy.entry.path).size != copy.entry.size:
            return False
    except PathNotFoundError:
        return False
    with open(copy.local_path, "rb") as file:
        return has_saved_digest(client, copy.entry.path, hashlib.file_digest(file, "sha256").digest())


def has_saved_digest(client: Client, path: str, digest: bytes) -> bool:
    """Return whether the output `path` has that SHA-256. Two short files often have the same Adler-32."""
    with client.open(path, allow_incomplete=True) as output:
        return hashlib.file_digest(output, "sha256").digest() == digest


def _list_file_paths(client: Client, path: str) -> set[str]:
    try:
        return {entry.path for entry in client.list_directory(path, recursive=True)}
    except PathNotFoundError:
        return set()


def _walk_files(directory: Path) -> Iterator[Path]:
    for path in sorted(directory.iterdir()):
        if path.is_file():
            yield path
        elif path.is_dir() and not path.is_symlink():
            yield from _walk_files(path)
        else:
            raise UsageError(f"cannot save {path}: it is not a regular file, a link to one, or a real directory")
