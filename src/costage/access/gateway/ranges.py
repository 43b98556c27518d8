"""The `Range` header of RFC 9110."""

import re

from costage.client.read.ranges import Range
from costage.model.errors import UsageError

MAX_RANGE_COUNT = 1024
"""More than fit in the 3,900 bytes that davix sends. ROOT's curl client halves its request after a 400."""

_RANGE = re.compile(r"([0-9]{1,20})-([0-9]{0,20})|-([0-9]{1,20})")


def parse_ranges(header: str, size: int) -> list[Range] | None:
    """Return the satisfiable ranges in request order, or None if the header does not ask for byte ranges."""
    unit, _, specifications = header.partition("=")
    if unit.strip().lower() != "bytes":
        return None
    items = [item.strip() for item in specifications.split(",") if item.strip()] or [""]
    if len(items) > MAX_RANGE_COUNT:
        raise UsageError(f"{len(items)} ranges exceed the limit of {MAX_RANGE_COUNT} for one request")
    ranges = []
    for item in items:
        match = _RANGE.fullmatch(item)
        if match is None or (match[2] and int(match[2]) < int(match[1])):
            raise UsageError(f"invalid range {item[:50]!r}: expected FIRST-LAST, FIRST- or -LENGTH")
        first, last, suffix_length = match.groups()
        offset = max(0, size - int(suffix_length)) if suffix_length else int(first)
        end = min(int(last) + 1, size) if last else size
        if offset < end:
            ranges.append((offset, end - offset))
    return ranges


def format_content_range(byte_range: Range, size: int) -> str:
    offset, length = byte_range
    return f"bytes {offset}-{offset + length - 1}/{size}"
