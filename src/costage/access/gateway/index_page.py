"""A directory as a browser shows it."""

import html
import posixpath
from functools import partial
from urllib.parse import quote

from aiohttp import web

from costage.access.gateway.listings import send_listing
from costage.model.units import format_size
from costage.protocol.api.user_api import Entry

_HEADER = """<!DOCTYPE html>
<meta name="viewport" content="width=device-width, initial-scale=1">
<style>
body { font: 16px/1.4 system-ui, sans-serif; max-width: 900px; margin: auto; padding: 12px; overflow-wrap: anywhere }
h1 { font-size: 20px } ul { padding: 0 } small { color: #5b6877; flex: none; max-width: 50% }
li { display: flex; justify-content: space-between; gap: 16px; padding: 6px 0; border-top: 1px solid #dde2e8 }
</style>
"""


def _format_link(query: str, path: str, text: str) -> str:
    """The link keeps the query, in which a browser sends its token."""
    target = html.escape(f"{quote(path)}?{query}".removesuffix("?"))
    return f'<a href="{target}">{html.escape(text)}</a>'


def _format_entry(query: str, entry: Entry) -> str:
    suffix = "/" * entry.is_directory
    link = _format_link(query, entry.path + suffix, posixpath.basename(entry.path) + suffix)
    if entry.is_directory:
        return f"<li>{link}</li>\n"
    details = format_size(entry.size), *entry.sites, *["tape"] * entry.is_on_tape
    return f"<li>{link} <small>{html.escape(', '.join(details))}</small></li>\n"


async def send_index(request: web.Request, path: str) -> web.StreamResponse:
    query, title = request.rel_url.raw_query_string, html.escape(path)
    parent = posixpath.join(posixpath.dirname(path), "")
    parent_link = "" if path == "/" else _format_link(query, parent, "Parent directory")
    header = f"{_HEADER}<title>{title}</title>\n<h1>{title}</h1>\n{parent_link}\n<ul>\n"
    response = web.StreamResponse(headers={"Content-Type": "text/html; charset=utf-8", "Cache-Control": "no-store"})
    return await send_listing(request, response, header, partial(_format_entry, query), "</ul>\n")
