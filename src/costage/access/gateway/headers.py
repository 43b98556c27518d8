"""Request headers whose value is a list."""

from aiohttp import web


def join_header_lines(request: web.Request) -> dict[str, str]:
    """Return the checksum and ETag headers. RFC 9110 lets a client split each list over several lines."""
    names = "Digest", "Repr-Digest", "Content-Digest", "Content-MD5", "If-Match", "If-None-Match"
    return {name: ",".join(request.headers.getall(name)) for name in names if name in request.headers}
