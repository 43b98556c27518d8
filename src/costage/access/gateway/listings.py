"""Sends a directory's listing page by page, so that memory does not depend on the directory's size."""

import itertools
from collections.abc import Callable
from functools import partial

from aiohttp import web

from costage.access.gateway.context import CLIENT, get_path, run_query
from costage.protocol.api.user_api import MAX_LISTING_ENTRY_COUNT, Entry, ListDirectory


async def send_listing(
    request: web.Request, response: web.StreamResponse, header: str, format_entry: Callable[[Entry], str], trailer: str
) -> web.StreamResponse:
    """An error in the first page gives an error status, and a later one aborts the connection."""
    client, path = request[CLIENT], get_path(request)

    def format_page(start_after: str) -> tuple[bytes, str]:
        """Also return the path after which the next page starts, unless this is the last."""
        entries = client.fetch_entries(ListDirectory(path, start_after=start_after))
        page = list(itertools.islice(entries, MAX_LISTING_ENTRY_COUNT))
        client.check_selection(path, page)
        return "".join(map(format_entry, page)).encode(), page[-1].sort_key if len(
            page
        ) == MAX_LISTING_ENTRY_COUNT else ""

    body, cursor = await run_query(partial(format_page, ""))
    body = header.encode() + body
    if not cursor:
        response.content_length = len(body) + len(trailer.encode())
    await response.prepare(request)
    while cursor and request.method != "HEAD":
        await response.write(body)
        body, cursor = await run_query(partial(format_page, cursor))
    await response.write_eof(b"" if request.method == "HEAD" else body + trailer.encode())
    return response
