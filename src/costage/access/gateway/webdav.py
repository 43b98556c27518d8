"""The WebDAV methods of RFC 4918, without locks and writable properties."""

import asyncio
import posixpath
from urllib.parse import quote
from xml.etree import ElementTree

from aiohttp import web
from yarl import URL

from costage.access.gateway.context import CLIENT, IDENTITY, decode_path, get_path, reject_fragment, run_query
from costage.access.gateway.downloads import CONTENT_TYPE, format_modification_time
from costage.access.gateway.preconditions import fetch_expected_content_id, format_etag
from costage.client.copying import copy_file
from costage.model.errors import PathExistsError, PathIsDirectoryError, PathNotFoundError, UsageError
from costage.model.paths import is_within
from costage.protocol.upload_api import CheckOutputName
from costage.protocol.user_api import Entry, RemoveOutput, RenameOutput

METHODS = ("OPTIONS", "GET", "HEAD", "PUT", "DELETE", "PROPFIND", "MKCOL", "MOVE", "COPY")


async def handle_options(request: web.Request) -> web.Response:
    return web.Response(headers={"DAV": "1", "Allow": ", ".join(METHODS)})


async def handle_propfind(request: web.Request) -> web.Response:
    """Send all properties, whichever the body names. No XML is parsed."""
    client, path, depth = request[CLIENT], get_path(request), request.headers.get("Depth", "1")
    if depth not in ("0", "1"):
        raise web.HTTPForbidden(text=f"unsupported Depth {depth!r}: expected 0 or 1\n")

    def build_body() -> bytes:
        entry = client.stat(path)
        root = ElementTree.Element("D:multistatus", {"xmlns:D": "DAV:"})
        for item in [entry, *(client.list_complete_directory(path) if entry.is_directory and depth == "1" else ())]:
            _append_response(root, item)
        body: bytes = ElementTree.tostring(root, "utf-8", xml_declaration=True)
        return body

    return web.Response(status=207, body=await run_query(build_body), content_type="application/xml", charset="utf-8")


def _append_element(parent: ElementTree.Element, name: str, text: str | None = None) -> ElementTree.Element:
    element = ElementTree.SubElement(parent, f"D:{name}")
    element.text = text
    return element


def _append_response(root: ElementTree.Element, entry: Entry) -> None:
    response = _append_element(root, "response")
    _append_element(response, "href", quote(posixpath.join(entry.path, "") if entry.is_directory else entry.path))
    status = _append_element(response, "propstat")
    properties = _append_element(status, "prop")
    _append_element(status, "status", "HTTP/1.1 200 OK")
    _append_element(properties, "getlastmodified", format_modification_time(entry))
    resource_type = _append_element(properties, "resourcetype")
    if entry.is_directory:
        _append_element(resource_type, "collection")
    else:
        _append_element(properties, "getcontentlength", str(entry.size))
        _append_element(properties, "getcontenttype", CONTENT_TYPE)
        _append_element(properties, "getetag", format_etag(entry))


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
    try:
        for entry in await run_query(lambda: list(client.list_directory(path, recursive=True))):
            await asyncio.to_thread(client.session.call, RemoveOutput(entry.path, content_id, task_index))
    except PathNotFoundError:
        # Clients delete a collection after its last file, with which it has vanished.
        if not request.path.endswith("/"):
            raise
    return web.Response(status=204)


def _get_destination(request: web.Request) -> str:
    reject_fragment(request.headers.get("Destination", ""))
    try:
        url = URL(request.headers.get("Destination", ""), encoded=True)
        is_local = not url.absolute or (url.host, url.explicit_port) == (request.url.host, request.url.explicit_port)
    except ValueError as error:
        raise UsageError(f"invalid Destination or Host: {error}") from None
    if "Source" in request.headers or not is_local:
        raise web.HTTPNotImplemented(text="third-party copies are not supported: stream the file through the client\n")
    return decode_path(url.raw_path)


async def handle_move_or_copy(request: web.Request) -> web.Response:
    """Transfer a collection file by file. Unlike in RFC 4918, other files at the destination are never deleted."""
    client, path, new_path = request[CLIENT], get_path(request), _get_destination(request)
    if is_within(new_path, path) or is_within(path, new_path):
        raise web.HTTPForbidden(text=f"the destination {new_path} overlaps {path}\n")
    content_id = await fetch_expected_content_id(request)
    overwrite = request.headers.get("Overwrite", "T").upper() == "T"
    try:
        for entry in await run_query(lambda: client.list_complete_directory(path, recursive=True)):
            target = new_path + entry.path.removeprefix(path)
            if request.method == "MOVE":
                rename = RenameOutput(entry.path, target, overwrite, content_id, client.session.get_task_index())
                await asyncio.to_thread(client.session.call, rename)
            else:
                await asyncio.to_thread(copy_file, client, entry.path, target, overwrite=overwrite)
    except PathExistsError as error:
        raise web.HTTPPreconditionFailed(text=f"{error}\n") from None
    return web.Response(status=201)
