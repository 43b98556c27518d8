"""A tape backend for systems with the WLCG Tape REST API, such as CTA and dCache."""

import contextlib
import re
from collections.abc import Callable, Iterable, Sequence
from http import HTTPStatus
from pathlib import Path

from costage.model.config import TapeConfig
from costage.model.durable import write_file
from costage.model.tape_writes import StoredFile
from costage.tape.drive import (
    CORRUPT_FILE_PATTERN,
    MISSING_FILE_PATTERN,
    FileUnavailableError,
    TapeDrive,
    TapeFile,
    TapeReadError,
    WriteRefusedError,
    parse_options,
)
from costage.tape.fault_history import FaultHistory
from costage.tape.rest_client import DownloadRefusedError, RestOptions, SizeMismatchError, TapeRestClient
from costage.tape.staging import StageQueue

MAX_DOWNLOAD_COUNT = 3
"""A file is staged again after this many interrupted downloads, or after one that the door refuses."""
_PLAIN_PATH = re.compile(r"[\w/.~=,@:+-]+", re.ASCII)
"""XRootD does not decode the `Destination` of a `MOVE`, and would replace the file with the encoded name."""
_CONTROL_FILE_NAME = "control-path"


class RestDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        self._options = parse_options(config, RestOptions)
        self.queue_depth, self.retry_delay = self._options.queue_depth, self._options.retry_delay
        self._client = TapeRestClient(self._options)
        self._queue = StageQueue(self._client, self._options)
        self._control_path = ""
        """The latest downloaded file. A service that calls it missing too has lost its namespace, not one file."""
        self._control_file: Path | None = None
        self._history = FaultHistory()

    def load_state(self, directory: Path) -> None:
        self._queue.load_requests(directory)
        self._control_file = directory / _CONTROL_FILE_NAME
        with contextlib.suppress(OSError, UnicodeError):
            self._control_path = self._control_file.read_text(encoding="utf-8")

    def check_health(self) -> None:
        self._client.check_service()

    def prefetch_files(self, files: Sequence[TapeFile]) -> set[str]:
        return self._queue.update_requests(files, self.recall_window)

    def cancel_files(self, files: Sequence[TapeFile]) -> None:
        self._queue.cancel_files(files)

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        path, entry = self._options.translate_path(file.path), self._queue.get_staged_entry(file)
        if entry.result and (failure := entry.result.failure):
            entry.is_finished = True
            error_type = TapeReadError if self._is_file_at_fault(file, path, failure) else FileUnavailableError
            raise error_type(f"{self._options.url} could not stage {path}: {failure}")
        try:
            for chunk in self._client.iterate_chunks(path, file.size, offset):
                write(chunk)
        except TapeReadError:
            entry.is_finished = True
            raise
        except FileUnavailableError as error:
            if (
                isinstance(error, SizeMismatchError)
                and self._client.confirm_size(path, error.size)
                and self._history.confirm_symptom(path, error.size)
            ):
                entry.is_finished = True
                raise TapeReadError(str(error)) from None
            status = error.status if isinstance(error, DownloadRefusedError) else HTTPStatus.SERVICE_UNAVAILABLE
            entry.download_count += 1
            if status != HTTPStatus.SERVICE_UNAVAILABLE or entry.download_count >= MAX_DOWNLOAD_COUNT:
                self._queue.record_eviction(entry)
            if status == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
                raise TapeReadError(f"expected {file.size} bytes, but {error}") from None
            raise
        entry.is_finished = True
        self._control_path = path
        if self._control_file:
            with contextlib.suppress(OSError):
                write_file(self._control_file, path.encode())
                self._control_file = None  # One file for each process suffices.
        self._history.record_delivery(path)

    def translate_path(self, path: str) -> str:
        return self._options.translate_path(path)

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        if not _PLAIN_PATH.fullmatch(path):
            raise WriteRefusedError("the rest backend writes only paths of ASCII letters, digits and _.~=,@:+-")
        return self._client.stat_file(path, algorithm)

    def upload_file(self, file: TapeFile, path: str, chunks: Iterable[bytes]) -> None:
        self._client.upload_file(path, file.size, file.checksum, chunks)

    def rename_file(self, path: str, new_path: str) -> None:
        self._client.call_door(
            "MOVE", path, {"Destination": self._options.url.rstrip("/") + new_path, "Overwrite": "F"}
        )

    def remove_file(self, path: str) -> None:
        self._client.call_door("DELETE", path, {})

    def _is_file_at_fault(self, file: TapeFile, path: str, failure: str) -> bool:
        """Services report their own faults as errors of each file, so a file's error needs confirmation."""
        info = self._client.fetch_archive_info(path)
        if info.locality == "LOST":
            return True
        if CORRUPT_FILE_PATTERN.search(failure):
            return self._history.confirm_symptom(path, "corrupt")
        if not MISSING_FILE_PATTERN.search(failure):
            return False
        if not MISSING_FILE_PATTERN.search(info.error or ""):
            # The namespace has the file. Its tape copy may be missing, or something that the service needs.
            return path in failure and self._history.confirm_symptom(path, "no copy", needs_delivery=True)
        if "not accessible" in failure:
            # EOS has one message for a missing file and for an expired token. Its door distinguishes them.
            try:
                next(self._client.iterate_chunks(path, file.size, 0), None)
                return False
            except DownloadRefusedError as error:
                if error.status != HTTPStatus.NOT_FOUND:
                    return False
        if self._control_path in ("", path):
            return self._history.confirm_symptom(path, "missing")
        return not MISSING_FILE_PATTERN.search(self._client.fetch_archive_info(self._control_path).error or "")
