"""GET and HEAD."""

import contextvars
import email.utils
import secrets
from collections.abc import Callable, Generator
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial

from aiohttp import web

from costage.access.batches import count_download, get_batch_size, is_sole_download, limit_readers
from costage.access.entries import get_change_time
from costage.access.gateway.context import CLIENT, IDENTITY, get_path, run_query
from costage.access.gateway.digests import format_digest_headers
from costage.access.gateway.index_page import send_index
from costage.access.gateway.open_files import OpenFiles
from costage.access.gateway.preconditions import check_preconditions, format_etag
from costage.access.gateway.ranges import format_content_range, parse_ranges
from costage.access.gateway.tls_transport import TlsTransport
from costage.client.client import Client
from costage.client.read.file import InputFile
from costage.client.read.ranges import Range
from costage.client.session import current_caller_check
from costage.model.errors import CostageError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import Buffer
from costage.protocol.api.user_api import Entry, LocateFiles

CONTENT_TYPE = "application/octet-stream"
_VECTOR_BATCH_SIZE = 4 * BLOCK_SIZE
_SCAN_BATCH_SIZE = 2 * BLOCK_SIZE
_MAX_INLINE_SIZE = 1 << 16
"""A body up to this size comes from a shared open file, and one system call sends it with the headers."""
_RECALL_POLL_TIME = 5.0

_Part = tuple[bytes, Range]
"""A range of the file, and the bytes that precede it in the body."""
_Batch = list[Buffer]
_Batches = Generator[_Batch, None, None]

_format_date = lru_cache(1)(email.utils.formatdate)
_open_files = OpenFiles()


def format_modification_time(entry: Entry) -> str:
    return _format_date(get_change_time(entry), usegmt=True)


async def handle_get(request: web.Request) -> web.StreamResponse:
    with count_download():
        return await _send_path(request)


async def _send_path(request: web.Request) -> web.StreamResponse:
    client, path = request[CLIENT], get_path(request)
    while True:
        entry = await _open_files.stat_path(client, request[IDENTITY], path)
        if entry.is_directory:
            return await send_index(request, path)
        response = web.StreamResponse(headers=_describe_file(entry))
        parts, trailer = _plan_body(response, _select_ranges(request, entry), entry.size)
        if request.method == "HEAD":
            return response
        # A job waits in the read instead, which counts the wait and records a refusal.
        if not entry.sites and client.session.job_id is None:
            await _wait_for_recall(client, path)
        if (response.content_length or 0) <= _MAX_INLINE_SIZE:
            ranges = [each for _, each in parts]
            if (chunks := await _open_files.read_ranges(client, request[IDENTITY], entry, ranges)) is not None:
                content = b"".join(header + chunk for (header, _), chunk in zip(parts, chunks, strict=True)) + trailer
                return web.Response(status=response.status, headers=response.headers, body=content)
        # The headers wait for the first batch, so that an unreadable file gets an error status.
        elif (body := await run_query(partial(_open_body, client, entry, parts))) is not None:
            break
    first_batch, batches = body
    await response.prepare(request)
    if batches is None:
        for chunk in first_batch:
            await response.write(chunk)
    elif isinstance(transport := request.transport, TlsTransport):
        try:
            await transport.send_from_thread(_iterate_chunks(first_batch, batches))
        except ConnectionResetError:
            return response
    await response.write_eof(trailer)
    return response


def _open_body(client: Client, entry: Entry, parts: list[_Part]) -> tuple[_Batch, _Batches | None] | None:
    """Return the first batch and any later ones, or None if `entry`, which the headers describe, has been replaced."""

    def read_batches() -> _Batches:
        batches = _iterate_batches(file, parts)
        with file:
            while True:
                with limit_readers(is_job=client.session.job_id is not None):
                    batch = next(batches, None)
                if batch is None:
                    return
                yield batch

    file = client.open(entry.path)
    if file.content_id != entry.content_id:
        return None
    first_batch = next(batches := read_batches(), [])
    is_whole = sum(map(len, first_batch)) == sum(len(header) + length for header, (_, length) in parts)
    return first_batch, None if is_whole else batches


def _iterate_chunks(batch: _Batch | None, later_batches: _Batches) -> Generator[Buffer, None, None]:
    """For a sole download, a second thread reads the next batch. Several downloads are faster without theirs."""
    check_caller = current_caller_check.get()

    def check_connection(is_final: bool) -> None:
        try:
            check_caller(is_final)
        except CostageError as error:
            # A client may close the connection after any part of the body, so this is no failed read.
            raise ConnectionResetError(str(error)) from None

    context = contextvars.copy_context()
    context.run(current_caller_check.set, check_connection)
    try:
        with ThreadPoolExecutor(1) as executor:
            while batch is not None:
                read_batch: Callable[[], _Batch | None] = partial(context.run, next, later_batches, None)
                if is_sole_download():
                    read_batch = executor.submit(read_batch).result
                while batch:
                    yield batch.pop(0)  # The handler keeps a reference to the first batch.
                batch = read_batch()
    finally:
        later_batches.close()


def _describe_file(entry: Entry) -> dict[str, str]:
    assert entry.checksum is not None
    return {
        "Content-Type": CONTENT_TYPE,
        "X-Content-Type-Options": "nosniff",
        "Accept-Ranges": "bytes",
        "ETag": format_etag(entry),
        "Last-Modified": format_modification_time(entry),
        "Costage-Complete": str(entry.is_complete).lower(),
        **format_digest_headers(entry.checksum),
    }


def _select_ranges(request: web.Request, entry: Entry) -> list[Range] | None:
    """Apply the preconditions. None means the whole file."""
    check_preconditions(request, entry)
    # A date cannot tell two versions of an output within one second apart, so only the ETag satisfies If-Range.
    if request.headers.get("If-Range") not in (None, format_etag(entry)) or request.method == "HEAD":
        return None
    ranges = parse_ranges(request.headers.get("Range", ""), entry.size)
    if ranges == []:
        message = f"{entry.path}: no requested range starts within its {entry.size} bytes\n"
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{entry.size}"}, text=message)
    return ranges


def _plan_body(response: web.StreamResponse, ranges: list[Range] | None, size: int) -> tuple[list[_Part], bytes]:
    """Set the status and the length. Return the parts and the closing bytes."""
    parts, trailer = [(b"", ranges[0] if ranges else (0, size))], b""
    if ranges:
        response.set_status(206)
        if len(ranges) == 1:
            response.headers["Content-Range"] = format_content_range(ranges[0], size)
        else:
            boundary = secrets.token_hex(16)
            response.headers["Content-Type"] = f"multipart/byteranges; boundary={boundary}"
            # davix returns wrong data unless Content-Range is a part's last header.
            prefix = f"\r\n--{boundary}\r\nContent-Type: {CONTENT_TYPE}\r\nContent-Range: "
            parts = [(f"{prefix}{format_content_range(item, size)}\r\n\r\n".encode(), item) for item in ranges]
            trailer = f"\r\n--{boundary}--\r\n".encode()
    response.content_length = sum(len(header) + length for header, (_, length) in parts) + len(trailer)
    return parts, trailer


def _iterate_batches(file: InputFile, parts: list[_Part]) -> _Batches:
    """Yield the body in batches of bounded size. Consecutive small ranges make one vector read."""
    index = 0
    while index < len(parts):
        batch, batch_size = [parts[index]], parts[index][1][1]
        max_size = get_batch_size(_VECTOR_BATCH_SIZE)
        while (index := index + 1) < len(parts) and (batch_size := batch_size + parts[index][1][1]) <= max_size:
            batch.append(parts[index])
        headers, ranges = zip(*batch, strict=True)
        if len(batch) > 1 or ranges[0][1] < min(BLOCK_SIZE, max_size):
            yield [b"".join(chunk for pair in zip(headers, file.read_ranges(ranges), strict=True) for chunk in pair)]
            continue
        offset, end = ranges[0][0], sum(ranges[0])
        while offset < end:
            batch_size = get_batch_size(_SCAN_BATCH_SIZE)
            length = min(batch_size - offset % min(batch_size, BLOCK_SIZE), end - offset)
            # A view of a part of a block would keep the whole block in memory.
            is_copy = length < BLOCK_SIZE
            yield [*headers, *([file.pread(offset, length)] if is_copy else file.pread_chunks(offset, length))]
            offset, headers = offset + length, ()


async def _wait_for_recall(client: Client, path: str) -> None:
    """Unlike a blocked read, this wait ends when the caller disconnects."""
    request = LocateFiles([path], client.session.site, should_stage=True, wait_seconds=_RECALL_POLL_TIME)
    while (await run_query(lambda: client.session.call(request))).files[0].wait_reason:
        pass
