"""PUT, and the spool that it shares with third-party copies."""

import asyncio
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from aiohttp import StreamReader, web

from costage.access.callers import check_spool_space
from costage.access.gateway.context import CLIENT, IDENTITY, get_path
from costage.access.gateway.digests import format_digest_headers, parse_digest_headers
from costage.access.gateway.headers import join_header_lines
from costage.access.gateway.preconditions import fetch_expected_content_id
from costage.client.write.upload import Uploader
from costage.model.checksums import Hasher, get_algorithm
from costage.model.errors import UsageError
from costage.model.records import Output

BODY_IDLE_TIMEOUT = 60.0
_MIN_SAVE_TIMEOUT = 300.0
_MIN_SAVE_RATE = 1e6


async def handle_put(spool_directory: Path, request: web.Request) -> web.Response:
    """The reply is the acknowledgement: it follows the save at two sites."""
    path = get_path(request)
    for name in ("Content-Range", "Content-Encoding"):
        if name in request.headers:
            raise UsageError(f"{path}: PUT does not support {name}")
    expected_checksums = parse_digest_headers(join_header_lines(request))
    uploader = await prepare_upload(request, overwrite=True)
    check_spool_space(spool_directory, path, request.content_length or 0)
    spool = await receive_body(request.content, spool_directory, path, expected_checksums)
    output = await asyncio.to_thread(save_spool, uploader, spool)
    return web.Response(status=201, headers=format_digest_headers(output.checksum))


async def prepare_upload(request: web.Request, *, overwrite: bool) -> Uploader:
    request[IDENTITY].require_write(path := get_path(request))
    uploader = Uploader(request[CLIENT].session, path, overwrite=overwrite)
    uploader.expected_content_id = await fetch_expected_content_id(request)
    # Only an ETag shows that the body may derive from the version which it replaces.
    uploader.discards_unread_bytes = "*" in ",".join(request.headers.getall("If-Match", ["*"]))
    await asyncio.to_thread(uploader.prepare_upload)
    return uploader


def save_spool(uploader: Uploader, spool: BinaryIO) -> Output:
    with spool:
        spool.flush()
        uploader.timeout = _MIN_SAVE_TIMEOUT + spool.tell() / _MIN_SAVE_RATE
        return uploader.save_file(spool.fileno())


async def receive_body(
    body: StreamReader,
    spool_directory: Path,
    path: str,
    expected_checksums: set[str],
    on_progress: Callable[[int], object] = int,
) -> BinaryIO:
    """Return a file with the whole body. aiohttp raises if the connection ends early."""
    spool = tempfile.TemporaryFile(dir=spool_directory)  # noqa: SIM115
    hashers = {checksum: Hasher(get_algorithm(checksum)) for checksum in expected_checksums}

    def append_data(data: bytes) -> None:
        check_spool_space(spool_directory, path, len(data))
        spool.write(data)
        for hasher in hashers.values():
            hasher.update(data)
        on_progress(spool.tell())

    try:
        while data := await asyncio.wait_for(body.readany(), BODY_IDLE_TIMEOUT):
            await asyncio.to_thread(append_data, data)
        for expected, hasher in hashers.items():
            if hasher.get_checksum() != expected:
                raise UsageError(f"{path}: the body has the checksum {hasher.get_checksum()}, expected {expected}")
    except BaseException as error:
        spool.close()
        if isinstance(error, TimeoutError):
            raise web.HTTPRequestTimeout(text=f"{path}: no data arrived for {BODY_IDLE_TIMEOUT:g} s\n") from None
        raise
    return spool
