"""Checksums in HTTP headers: `Digest` of RFC 3230, which grid clients use, and `Repr-Digest` of RFC 9530."""

import base64
from collections.abc import Mapping

from costage.model.checksums import get_algorithm, get_digest, parse_algorithm, parse_checksum
from costage.model.errors import UsageError

_HEADER_NAMES = {"adler32": ("adler32", "adler"), "md5": ("md5", "md5"), "sha256": ("sha-256", "sha-256")}
"""Each algorithm's name in `Digest` and in `Repr-Digest`."""


def format_digest_headers(checksum: str) -> dict[str, str]:
    algorithm, digest = get_algorithm(checksum), get_digest(checksum)
    encoded = base64.b64encode(digest).decode()
    name, structured_name = _HEADER_NAMES[algorithm]
    return {
        "Digest": f"{name}={digest.hex() if algorithm == 'adler32' else encoded}",
        "Repr-Digest": f"{structured_name}=:{encoded}:",
    }


def parse_digest_headers(headers: Mapping[str, str]) -> set[str]:
    """Return the checksums that a request claims for its body. Unknown algorithms are ignored, as the RFCs require."""
    items = [item for name in ("Digest", "Repr-Digest", "Content-Digest") for item in headers.get(name, "").split(",")]
    if "Content-MD5" in headers:
        items += [f"md5={value.strip()}" for value in headers["Content-MD5"].split(",")]
    checksums = set()
    for item in items:
        name, _, value = item.partition("=")
        try:
            algorithm = parse_algorithm(name)
        except UsageError:
            continue
        checksums.add(parse_checksum(f"{algorithm}={value.strip()}"))
    return checksums
