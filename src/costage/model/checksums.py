"""Archive checksums. The canonical form is `algorithm:lowercase hex`, so equal checksums are equal strings."""

import base64
import hashlib
import re

from zlib_ng import zlib_ng

from costage.model.errors import UsageError

DIGEST_SIZES = {"adler32": 4, "md5": 16, "sha256": 32}
_ALIASES = {"ad": "adler32", "adler": "adler32"}
_ADLER_MODULUS = 65521


def parse_algorithm(name: str) -> str:
    """Return the canonical form of a name such as `ADLER32`, `adler` or `SHA-256`."""
    algorithm = re.sub("[-_]", "", name.strip().lower())
    algorithm = _ALIASES.get(algorithm, algorithm)
    if algorithm not in DIGEST_SIZES:
        raise UsageError(f"unknown checksum algorithm {name!r}: expected one of {', '.join(DIGEST_SIZES)}")
    return algorithm


def parse_checksum(text: str, default_algorithm: str | None = None, *, decimal: bool = False) -> str:
    """Return the canonical form of `ALGORITHM:VALUE`, `ALGORITHM=VALUE` or a bare value.

    A value is hexadecimal, with or without `0x`, or padded base64; adler32 may lack its leading zeros. A bare value
    has `default_algorithm`, else the algorithm that its length implies. `decimal` selects radix 10 for adler32,
    which cannot be inferred from the digits.
    """
    if match := re.fullmatch(r"([A-Za-z][\w-]{1,7})\s*[:=]\s*([^=].*)", text.strip()):
        algorithm, value = parse_algorithm(match[1]), match[2]
    else:
        value = text.strip()
        implied_algorithm = {32: "md5", 64: "sha256"}.get(len(value.lower().removeprefix("0x")), "adler32")
        algorithm = parse_algorithm(default_algorithm or implied_algorithm)
    digit_count = 2 * DIGEST_SIZES[algorithm]
    digits = value.lower().removeprefix("0x")
    if decimal and algorithm == "adler32":
        if not re.fullmatch("[0-9]{1,10}", value) or int(value) >= 2**32:
            raise UsageError(f"invalid adler32 checksum {text!r}: expected a decimal number below 2^32")
        digits = f"{int(value):08x}"
    elif match := re.fullmatch(r":?((?:[A-Za-z0-9+/]{4})+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)):?", value):
        digits = base64.b64decode(match[1]).hex()
    elif algorithm == "adler32" and digits:
        digits = digits.zfill(digit_count)
    if not re.fullmatch(f"[0-9a-f]{{{digit_count}}}", digits):
        raise UsageError(f"invalid {algorithm} checksum {text!r}: expected {digit_count} hexadecimal digits")
    return f"{algorithm}:{digits}"


def get_algorithm(checksum: str) -> str:
    return checksum.partition(":")[0]


def get_digest(checksum: str) -> bytes:
    return bytes.fromhex(checksum.partition(":")[2])


def convert_zero_seed_adler32(checksum: str, size: int) -> str:
    """Return the standard adler32 of a file of `size` bytes whose `checksum` has seed 0, as in old Enstore."""
    high, low = divmod(int.from_bytes(get_digest(checksum)), 2**16)
    return f"adler32:{(high + size) % _ADLER_MODULUS:04x}{(low + 1) % _ADLER_MODULUS:04x}"


class Hasher:
    """Computes a checksum incrementally."""

    def __init__(self, algorithm: str = "adler32") -> None:
        self._algorithm = algorithm
        self._adler32 = 1
        self._hash = None if algorithm == "adler32" else hashlib.new(algorithm, usedforsecurity=False)

    def update(self, data: bytes | bytearray | memoryview) -> None:
        if self._hash is None:
            self._adler32 = zlib_ng.adler32(data, self._adler32)
        else:
            self._hash.update(data)

    def get_checksum(self) -> str:
        digits = f"{self._adler32:08x}" if self._hash is None else self._hash.hexdigest()
        return f"{self._algorithm}:{digits}"
