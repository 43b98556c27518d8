"""The WebDAV methods of RFC 4918, without locks and writable properties."""

import asyncio
import contextlib
import posixpath
from urllib.parse import quote
from xml.sax.saxutils import escape

from aiohttp import web
from yarl import URL

from costage.access.gateway.context import CLIENT, IDENTITY, decode_path, get_path, reject_fragment, run_query
from costage.access.gateway.downloads import CONTENT_TYPE, format_modification_time
from costage.access.gateway.listings import send_listing
from costage.access.gateway.preconditions import check_listed_files, fetch_expected_content_id, format_etag
from costage.client.copying import copy_file
from costage.model.errors import PathExistsError, PathIsDirectoryError, PathNotFoundError, UsageError
from costage.model.paths import is_within
from costage.protocol.api.upload_api import CheckOutputName
from costage.protocol.api.user_api import Entry, RemoveOutput, RenameOutput

METHODS = ("OPTIONS", "GET", "HEAD", "PUT", "DELETE", "PROPFIND", "MKCOL", "MOVE", "COPY")
_MULTISTATUS_HEADER = '<?xml version="1.0" encoding="utf-8"?>\n<D:multistatus xmlns:D="DAV:">'
_MULTISTATUS_TRAILER = "</D:multistatus>"


async def handle_options(request: web.Request) -> web.Response:
    return web.Response(headers={"DAV": "1", "Allow": ", ".join(METHODS)})


async def handle_propfind(request: web.Request) -> web.StreamResponse:
    """Send all properties, whichever the body names. No XML is parsed."""
    client, path, depth = request[CLIENT], get_path(request), request.headers.get("Depth", "1")
    if depth not in ("0", "1"):
        raise web.HTTPForbidden(text=f"unsupported Depth {depth!r}: expected 0 or 1\n")
    entry = await run_query(lambda: client.stat(path))
    header, headers = _MULTISTATUS_HEADER + _format_response(entry), {"Content-Type": "application/xml; charset=utf-8"}
    if not entry.is_directory or depth == "0":
        return web.Response(status=207, headers=headers, body=(header + _MULTISTATUS_TRAILER).encode())
    response = web.StreamResponse(status=207, headers=headers)
    return await send_listing(request, response, header, _format_response, _MULTISTATUS_TRAILER)


def _format_response(entry: Entry) -> str:
    """Percent-encoding leaves no character in the path that XML must escape."""
    href = quote(posixpath.join(entry.path, "") if entry.is_directory else entry.path)
    properties = "<D:resourcetype><D:collection /></D:resourcetype>"
    if not entry.is_directory:
        properties = (
            f"<D:resourcetype /><D:getcontentlength>{entry.size}</D:getcontentlength>"
            f"<D:getcontenttype>{CONTENT_TYPE}</D:getcontenttype><D:getetag>{escape(format_etag(entry))}</D:getetag>"
        )
    return (
        f"<D:response><D:href>{href}</D:href><D:propstat><D:prop>"
        f"<D:getlastmodified>{format_modification_time(entry)}</D:getlastmodified>{properties}"
        "</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>"
    )


async def handle_mkcol(request: web.Request) -> web.Response:
    """Only check the name: a directory exists while it has a file below it."""
    try:
        await run_query(lambda: request[CLIENT].session.call(CheckOutputName(get_path(request), overwrite=False)))
    except (PathExistsError, PathIsDirectoryError) as error:
        raise web.HTTPMethodNotAllowed("MKCOL", set(METHODS) - {"MKCOL"}, text=f"{error}\n") from None
    return web.Response(status=201)


async def handle_delete(request: web.Request) -> web.Response:
    client, path = request[CLIENT], get_path(request)
    request[IDENTITY].require_write(path, modify=True)
    content_id, task_index = await fetch_expected_content_id(request), client.session.get_task_index()
    while True:
        try:
            files = await run_query(lambda: list(client.list_directory(path, recursive=True)))
        except PathNotFoundError:
            # Clients delete a collection after its last file, with which it has vanished.
            if not request.path.endswith("/"):
                raise
            return web.Response(status=204)
        expected_ids = check_listed_files(request, content_id, files)
        # A batch removes nothing if one of its files has gone since the listing.
        with contextlib.suppress(PathNotFoundError):
            if all(expected_id is None for expected_id in expected_ids.values()):
                await asyncio.to_thread(client.remove_outputs, list(expected_ids))
            else:
                for file_path, expected_id in expected_ids.items():
                    removal = RemoveOutput(file_path, expected_id, task_index, client.session.get_run_index())
                    await asyncio.to_thread(client.session.call, removal)
            return web.Response(status=204)


def is_pull(request: web.Request) -> bool:
    return request.method == "COPY" and "Source" in request.headers


def get_destination(request: web.Request) -> str:
    reject_fragment(request.headers.get("Destination", ""))
    try:
        url = URL(request.headers.get("Destination", ""), encoded=True)
        is_local = not url.absolute or (url.host, url.explicit_port) == (request.url.host, request.url.explicit_port)
    except ValueError as error:
        raise UsageError(f"invalid Destination or Host: {error}") from None
    if "Source" in request.headers or not is_local:
        raise web.HTTPNotImplemented(text="the gateway pushes to no other server: pull the file, or stream it\n")
    return decode_path(url.raw_path)


async def handle_move_or_copy(request: web.Request) -> web.Response:
    """Transfer a collection file by file. Unlike in RFC 4918, other files at the destination are never deleted."""
    client, path, new_path = request[CLIENT], get_path(request), get_destination(request)
    if is_within(new_path, path) or is_within(path, new_path):
        raise web.HTTPForbidden(text=f"the destination {new_path} overlaps {path}\n")
    content_id = await fetch_expected_content_id(request)
    overwrite = request.headers.get("Overwrite", "T").upper() == "T"
    try:
        files = await run_query(lambda: client.list_complete_directory(path, recursive=True))
        for source, expected_id in check_listed_files(request, content_id, files).items():
            target = new_path + source.removeprefix(path)
            if request.method == "MOVE":
                task_index, run_index = client.session.get_task_index(), client.session.get_run_index()
                rename = RenameOutput(source, target, overwrite, expected_id, task_index, run_index=run_index)
                await asyncio.to_thread(client.session.call, rename)
            else:
                await asyncio.to_thread(copy_file, client, source, target, overwrite=overwrite, content_id=expected_id)
    except PathExistsError as error:
        raise web.HTTPPreconditionFailed(text=f"{error}\n") from None
    return web.Response(status=201)
