"""Executes a write order. Only a verified upload gets the file's name, and no file of that name is ever changed."""

import contextlib
import posixpath
from collections.abc import Iterable, Iterator

from costage.model.checksums import Hasher, get_algorithm
from costage.model.errors import IntegrityError, UnavailableError
from costage.model.records import FileInfo
from costage.mover.spool import convert_to_tape_file
from costage.protocol.api.mover_api import WriteOrder, WriteResult
from costage.tape.drive import CartridgeBusyError, FileUnavailableError, TapeDrive, WriteRefusedError

_TRANSIENT_ERRORS = (FileUnavailableError, CartridgeBusyError, UnavailableError)


def get_temporary_path(path: str, content_id: int, mover: str) -> str:
    return posixpath.join(posixpath.dirname(path), f".costage-{content_id:016x}-{mover}")


def verify_chunks(file: FileInfo, chunks: Iterable[bytes]) -> Iterator[bytes]:
    """An output's checksum comes from its writer, so withhold the last chunk unless the bytes match it."""
    hasher, size = Hasher(get_algorithm(file.checksum)), 0
    for chunk in chunks if file.size else [b""]:
        hasher.update(chunk)
        size += len(chunk)
        if size >= file.size and hasher.get_checksum() != file.checksum:
            raise IntegrityError(f"the output's data has {hasher.get_checksum()}, but was saved with {file.checksum}")
        yield chunk


def execute_order(drive: TapeDrive, mover: str, order: WriteOrder, chunks: Iterable[bytes]) -> WriteResult:
    """`chunks` has the file's bytes, and is consumed only for an upload. `DriveFailedError` passes."""
    file, path = convert_to_tape_file(order.file), drive.translate_path(order.file.path)
    algorithm, temporary_path = get_algorithm(file.checksum), get_temporary_path(path, order.file.content_id, mover)
    try:
        stored = drive.stat_file(path, algorithm)
        if stored is None and order.sources:
            drive.remove_file(temporary_path)
            try:
                drive.upload_file(file, temporary_path, chunks)
                if not (upload := drive.stat_file(temporary_path, algorithm)):
                    raise FileUnavailableError(f"the tape system lacks the upload {temporary_path}")
                if (upload.size, upload.checksum) != (file.size, file.checksum):
                    error = f"the tape system stored {upload.size} bytes with {upload.checksum}"
                    error += f", instead of {file.size} bytes with {file.checksum}"
                    return WriteResult(order.order_id, error=error, is_corrupt=True)
                # Not every tape system refuses to replace a file, and the upload may have taken long.
                if not (stored := drive.stat_file(path, algorithm)):
                    drive.rename_file(temporary_path, path)
                    if not (stored := drive.stat_file(path, algorithm)):
                        return WriteResult(order.order_id, error="the file vanished in its rename", is_corrupt=True)
            finally:
                with contextlib.suppress(*_TRANSIENT_ERRORS):
                    drive.remove_file(temporary_path)
        for name in order.movers if stored and stored.is_on_tape and len(order.movers) > 1 else ():
            with contextlib.suppress(*_TRANSIENT_ERRORS):
                drive.remove_file(get_temporary_path(path, order.file.content_id, name))
    except (WriteRefusedError, IntegrityError) as error:
        return WriteResult(order.order_id, error=str(error), is_refused=True)
    except _TRANSIENT_ERRORS as error:
        return WriteResult(order.order_id, error=str(error))
    return WriteResult(order.order_id, stored)
