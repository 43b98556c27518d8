"""The spelling of paths in `root://` URLs. The protocol itself has no escapes."""

from urllib.parse import quote, unquote

_ESCAPE_PREFIX = "/%/"
"""The rest of a path with this prefix is percent-encoded."""


def format_url(server_url: str, path: str) -> str:
    """The URL needs no quotes in a shell, and ROOT sees no wildcard, query or anchor in it."""
    escaped = quote(path, safe="/+=,").replace("~", "%7E")
    return f"{server_url}/{path if escaped == path else _ESCAPE_PREFIX + escaped[1:]}"


def unescape_path(path: str) -> str:
    is_escaped = path.startswith(_ESCAPE_PREFIX)
    return "/" + unquote(path.removeprefix(_ESCAPE_PREFIX), errors="surrogateescape") if is_escaped else path
