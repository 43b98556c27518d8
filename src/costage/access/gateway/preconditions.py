"""The conditional headers of RFC 9110, section 13."""

from aiohttp import web

from costage.access.entries import get_change_time, get_version
from costage.access.gateway.context import CLIENT, get_path, run_query
from costage.access.gateway.headers import join_header_lines
from costage.model.errors import PathNotFoundError, UsageError
from costage.protocol.api.user_api import ABSENT_CONTENT_ID, Entry


def format_etag(entry: Entry) -> str:
    return f'"{get_version(entry)}"'


def _matches_etag(header: str, entry: Entry) -> bool:
    return not {"*", format_etag(entry)}.isdisjoint(map(str.strip, header.split(",")))


def _reject_webdav_condition(request: web.Request) -> None:
    if "If" in request.headers:
        raise UsageError(f"{get_path(request)}: the If header is not supported: use If-Match or If-None-Match")


def _check_date(request: web.Request, entry: Entry) -> None:
    if (date := request.if_unmodified_since) and int(get_change_time(entry)) > date.timestamp():
        raise web.HTTPPreconditionFailed(text=f"{entry.path}: it was modified after {date.isoformat()}\n")


def check_preconditions(request: web.Request, entry: Entry) -> None:
    _reject_webdav_condition(request)
    headers = join_header_lines(request)
    if "If-Match" in headers:
        if not _matches_etag(headers["If-Match"], entry):
            raise web.HTTPPreconditionFailed(text=f"{entry.path}: its ETag is {format_etag(entry)}\n")
    else:
        _check_date(request, entry)
    if _matches_etag(headers.get("If-None-Match", "").replace('W/"', '"'), entry):
        if request.method in ("GET", "HEAD"):
            raise web.HTTPNotModified(headers={"ETag": format_etag(entry)})
        raise web.HTTPPreconditionFailed(text=f"{entry.path}: the output exists, with the ETag {format_etag(entry)}\n")


async def fetch_expected_content_id(request: web.Request) -> int | None:
    """Check the preconditions of a change, and return the version that met them, which the commit must still find."""
    _reject_webdav_condition(request)
    if not any(name in request.headers for name in ("If-Match", "If-None-Match", "If-Unmodified-Since")):
        return None
    try:
        entry = await run_query(lambda: request[CLIENT].stat(get_path(request)))
    except PathNotFoundError as error:
        if "If-Match" in request.headers:
            raise web.HTTPPreconditionFailed(text=f"{error}\n") from None
        return ABSENT_CONTENT_ID
    check_preconditions(request, entry)
    return entry.content_id


def check_listed_files(request: web.Request, content_id: int | None, files: list[Entry]) -> dict[str, int | None]:
    """Return the expected version of each path in `files`. `content_id` is the result of `fetch_expected_content_id`.

    A directory has no time of its own, so If-Unmodified-Since applies to each file below it.
    """
    if content_id is not None or "If-Unmodified-Since" not in request.headers or "If-Match" in request.headers:
        return {entry.path: content_id for entry in files}
    for entry in files:
        _check_date(request, entry)
    return {entry.path: entry.content_id for entry in files}
