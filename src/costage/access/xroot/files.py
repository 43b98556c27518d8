"""Performs one connection's requests with the client library."""

import contextlib
import itertools
import operator
import os
import posixpath
import struct
import tempfile
from collections.abc import Generator, Iterator
from typing import Any

from costage.access.batches import count_download, get_batch_size
from costage.access.callers import Caller, check_spool_space
from costage.access.xroot import replies, requests
from costage.access.xroot.replies import FileNotOpenError, Reply, Status, build_text_reply, format_status
from costage.access.xroot.requests import VECTOR_ELEMENT, UnsupportedError
from costage.access.xroot.urls import format_url
from costage.client.read.file import InputFile
from costage.client.write.output import OutputFile
from costage.model import errors
from costage.model.checksums import get_algorithm, parse_algorithm
from costage.model.paths import is_output_path
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import Buffer
from costage.protocol.api.upload_api import CheckOutputName
from costage.protocol.api.user_api import MAX_LISTING_ENTRY_COUNT, Entry

MAX_FILE_COUNT = 16384
MAX_OUTPUT_COUNT = 256
_READ_BATCH_SIZE = 4 * BLOCK_SIZE
_VECTOR_BATCH_SIZE = 8 * BLOCK_SIZE
"""Each covers two parts of a reply: one is sent while the next is read."""
_CONFIGURATION = {
    "chksum": "0:adler32",
    "readv_ior_max": str(requests.MAX_ELEMENT_LENGTH),
    "readv_iov_max": str(requests.MAX_ELEMENT_COUNT),
    "role": "server",
    "version": "v5.0.0",
}


class OpenFiles:
    """The methods block. Calls for one output must not overlap."""

    def __init__(self, caller: Caller, address: str, *, follows_urls: bool) -> None:
        self.is_resumed = False
        """Whether the client has lost an earlier connection."""
        self._caller = caller
        self._client = caller.client
        self._address = address
        self._follows_urls = follows_urls
        self._handles = itertools.count(1)
        self._inputs: dict[int, InputFile] = {}
        self._outputs: dict[int, OutputFile] = {}
        self._announced_sizes: dict[int, int] = {}
        self._write_errors: dict[int, Exception] = {}

    def is_output(self, handle: int) -> bool:
        return handle in self._outputs

    def find_read_path(self, request: requests.Request) -> str | None:
        """Return the path if `request` is a read, or a lookup on the way to one."""
        match request:
            case requests.Read(handle) | requests.ReadVector(handle):
                file = self._inputs.get(handle) or self._outputs.get(handle)
                return file.name if file else f"the handle {handle}"
            case requests.Open(path, "rb") | requests.Stat(path) | requests.ListDirectory(path):
                return path
            case requests.Invalid(requests.Code.READ | requests.Code.READV):
                return "an xroot request"
        return None

    def iterate_replies(self, request: requests.Request) -> Generator[Reply, None, None]:
        """Yield the parts of the reply, each of bounded size. Only the last has another status than `PARTIAL`."""
        match request:
            case requests.Read(handle, offset, length):
                yield from self._read_range(handle, offset, length)
            case requests.ReadVector(_, elements):
                yield from self._read_vector(elements)
            case requests.ListDirectory(path, returns_status):
                yield from self._list_directory(path, returns_status)
            case requests.Write() | requests.Truncate():
                self._change_output(request)
                yield Reply()
            case _:
                yield self._perform_request(request) or Reply()

    def record_error(self, request: requests.Request, error: Exception) -> None:
        """After a failed change, all further requests for its output fail, and nothing is saved."""
        if isinstance(request, requests.Write | requests.Truncate) and request.handle in self._outputs:
            self._write_errors.setdefault(request.handle, error)

    def close_files(self) -> None:
        """An output that its client has not closed is discarded."""
        for input_file in self._inputs.values():
            input_file.close()
        for output_file in self._outputs.values():
            output_file.abort()

    def _perform_request(self, request: requests.Request) -> Reply | None:
        match request:
            case requests.Invalid(_, error):
                raise error
            case requests.Open():
                return self._open_file(request)
            case requests.Close(handle):
                self._close_file(handle)
            case requests.Sync(handle) if handle not in self._inputs:
                self._get_output(handle).fsync()
            case requests.StatFile(handle):
                return build_text_reply(self._format_file_status(handle))
            case requests.Stat(path):
                return build_text_reply(format_status(self._client.stat(path)))
            case requests.QueryChecksum(path, algorithm):
                return build_text_reply(self._fetch_checksum(path, algorithm).replace(":", " "))
            case requests.QueryConfiguration(names):
                # An unknown variable's value is its name.
                return build_text_reply("".join(f"{_CONFIGURATION.get(name, name)}\n" for name in names), b"")
            case requests.Locate():
                return build_text_reply(f"Sw{self._address}")
            case requests.Stage(paths):
                return build_text_reply(str(self._client.stage(paths).id), b"")
            case requests.CancelStage(request_id):
                self._client.get_job(request_id).cancel()
            case requests.PathRequest():
                self._change_name(request)
        return None

    def _change_name(self, request: requests.PathRequest) -> None:
        """A directory exists while it has a file below it, so its creation and removal only check the name."""
        match request:
            case requests.MakeDirectory(path):
                with contextlib.suppress(errors.PathIsDirectoryError):
                    self._client.session.call(CheckOutputName(path, overwrite=False))
            case requests.RemoveDirectory(path):
                with contextlib.suppress(errors.PathNotFoundError):
                    self._client.stat(path)
                    raise errors.PathExistsError(f"{path}: is not an empty directory")
            case requests.Remove(path):
                self._client.remove_output(path)
                self._caller.unmark_output(path)
            case requests.Move(path, new_path):
                with self._begin_output(new_path):
                    self._client.rename_output(path, new_path, overwrite=True)
                self._caller.unmark_output(new_path)
            case requests.TruncatePath(path, size):
                handle = self._open_output(path, "r+b")
                try:
                    self._change_output(truncation := requests.Truncate(handle, size))
                except (errors.CostageError, OSError) as error:
                    self.record_error(truncation, error)
                self._close_file(handle)

    @contextlib.contextmanager
    def _begin_output(self, path: str) -> Iterator[None]:
        self._caller.mark_output(path)
        try:
            yield
        except (errors.PathExistsError, errors.PathNotFoundError):
            self._caller.unmark_output(path)
            raise

    def _open_file(self, request: requests.Open) -> Reply:
        if len(self._inputs) >= MAX_FILE_COUNT:
            raise errors.QuotaExceededError(f"{request.path}: the connection has {MAX_FILE_COUNT} open files")
        if request.mode != "rb":
            handle = self._open_output(request.path, request.mode)
            self._announced_sizes[handle] = request.announced_size
        elif request.content_id is None and is_output_path(request.path) and self._follows_urls:
            return self._redirect_to_version(request.path)
        else:
            handle = next(self._handles)
            self._inputs[handle] = InputFile(self._client.session, request.path, None, request.content_id)
        status = [bytes(8), self._format_file_status(handle).encode() + b"\0"] if request.returns_status else []
        return Reply([struct.pack(">I", handle), *status])

    def _redirect_to_version(self, path: str) -> Reply:
        """After a lost connection, a client opens the file again and continues at its offset, in whichever version.

        It repeats the query of a redirect, but only if that has changed the spelling of the path.
        """
        with self._client.open(path) as file:
            url = format_url(f"root://{self._address}", f"/.{path}")
            return replies.build_redirect_reply(f"{url}?{requests.VERSION_PARAMETER}={file.content_id}")

    def _open_output(self, path: str, mode: str) -> int:
        with self._begin_output(path):
            if len(self._outputs) >= MAX_OUTPUT_COUNT:
                raise errors.QuotaExceededError(f"{path}: the connection has {MAX_OUTPUT_COUNT} open outputs")
            # That is how a client continues a write, whose earlier bytes were discarded with the connection.
            if self.is_resumed and mode in ("r+b", "a+b"):
                raise errors.ConflictError(f"{path}: cannot be updated after a lost connection: write it again")
            file = self._client.open(path, mode)
        self._outputs[handle := next(self._handles)] = file
        return handle

    def _get_output(self, handle: int) -> OutputFile:
        if handle in self._write_errors:
            raise self._write_errors[handle]
        if handle not in self._outputs:
            raise FileNotOpenError(f"the handle {handle} is not open for this request")
        return self._outputs[handle]

    def _get_size(self, handle: int) -> int:
        return file.size if (file := self._inputs.get(handle)) else self._get_output(handle).seek(0, os.SEEK_END)

    def _format_file_status(self, handle: int) -> str:
        size = self._get_size(handle)
        return format_status(Entry((self._inputs.get(handle) or self._outputs[handle]).name, size=size))

    def _change_output(self, request: requests.Write | requests.Truncate) -> None:
        file = self._get_output(request.handle)
        end = request.size if isinstance(request, requests.Truncate) else request.offset + len(request.data)
        check_spool_space(tempfile.gettempdir(), file.name, end - file.seek(0, os.SEEK_END))
        if isinstance(request, requests.Truncate):
            file.truncate(request.size)
        else:
            file.seek(request.offset)
            file.write(request.data)

    def _close_file(self, handle: int) -> None:
        if input_file := self._inputs.pop(handle, None):
            return input_file.close()
        try:
            file, announced_size = self._get_output(handle), self._announced_sizes.get(handle, 0)
            # xrdcp also closes its destination after its source has failed.
            if (size := self._get_size(handle)) < announced_size:
                raise errors.UsageError(f"{file.name}: not saved: it has {size} bytes, but oss.asize={announced_size}")
            file.close()
        finally:
            self._announced_sizes.pop(handle, None)
            self._write_errors.pop(handle, None)
            if output_file := self._outputs.pop(handle, None):
                output_file.abort()
        return self._caller.unmark_output(file.name)

    def _read_output(self, handle: int, offset: int, length: int) -> bytes:
        (file := self._get_output(handle)).seek(offset)
        return file.read(length)

    def _read_ranges(self, handle: int, ranges: list[tuple[int, int]]) -> list[list[Buffer]]:
        file = self._inputs.get(handle)
        return file.read_range_chunks(ranges) if file else [[self._read_output(handle, *each)] for each in ranges]

    def _read_range(self, handle: int, offset: int, length: int) -> Iterator[Reply]:
        file, end = self._inputs.get(handle), min(offset + length, self._get_size(handle))
        with count_download():
            while offset < end:
                size = end - offset
                if size > (batch_size := get_batch_size(_READ_BATCH_SIZE) // 2):
                    size = batch_size - offset % min(batch_size, BLOCK_SIZE)
                chunks = file.pread_chunks(offset, size) if file else [self._read_output(handle, offset, size)]
                offset += size
                yield Reply(chunks, Status.PARTIAL if offset < end else Status.OK)
        yield Reply()

    def _read_vector(self, elements: list[tuple[int, int, int]]) -> Iterator[Reply]:
        """A client rejects an element that is shorter than requested, or that spans two parts of the reply."""
        groups = [(handle, list(group)) for handle, group in itertools.groupby(elements, operator.itemgetter(0))]
        for handle, group in groups:
            if max(offset + length for _, length, offset in group) > (size := self._get_size(handle)):
                raise errors.UsageError(f"a vector read passes the end of the file, which has {size} bytes")
            if len(groups) > 1 and handle in self._outputs:
                raise UnsupportedError("a vector read of several files cannot include one that is open for writing")
        remaining_count = len(elements)
        with count_download():
            for handle, group in groups:
                for batch in _split_elements(group, get_batch_size(_VECTOR_BATCH_SIZE) // 2):
                    ranges = [(offset, length) for _, length, offset in batch]
                    chunks: list[Buffer] = []
                    for element, part in zip(batch, self._read_ranges(handle, ranges), strict=True):
                        chunks += VECTOR_ELEMENT.pack(*element), *part
                    remaining_count -= len(batch)
                    yield Reply(chunks, Status.PARTIAL if remaining_count else Status.OK)

    def _list_directory(self, path: str, returns_status: bool) -> Iterator[Reply]:
        """The entry `.` announces that a line with its status follows each name."""
        lines, entries = [".\n0 0 0 0"] * returns_status, self._client.list_directory(path)
        page = list(itertools.islice(entries, MAX_LISTING_ENTRY_COUNT))
        if page and page[0].path == path:
            raise errors.UsageError(f"{path}: is not a directory")
        while True:
            self._client.check_selection(path, page)
            for entry in page:
                lines += [posixpath.basename(entry.path), *([format_status(entry)] if returns_status else [])]
            if not (page := list(itertools.islice(entries, MAX_LISTING_ENTRY_COUNT))):
                yield build_text_reply("\n".join(lines)) if lines else Reply()
                return
            yield Reply(["\n".join([*lines, ""]).encode()], Status.PARTIAL)
            lines = []

    def _fetch_checksum(self, path: str, algorithm: str) -> str:
        if not (checksum := self._client.stat(path).checksum):
            raise errors.PathIsDirectoryError(f"{path}: is a directory")
        if algorithm and parse_algorithm(algorithm) != get_algorithm(checksum):
            raise UnsupportedError(f"{path}: its only checksum is {get_algorithm(checksum)}")
        return checksum


def _split_elements(elements: list[Any], max_size: int) -> Iterator[list[Any]]:
    start = size = 0
    for index, (_, length, _) in enumerate(elements):
        if size and size + length > max_size:
            yield elements[start:index]
            start, size = index, 0
        size += length
    yield elements[start:]
