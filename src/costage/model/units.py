"""Sizes, rates and durations with explicit units."""

import re

from costage.model.errors import UsageError

_PREFIXES = {"": 1} | {
    prefix + suffix: base**exponent
    for exponent, prefix in enumerate("KMGTP", start=1)
    for suffix, base in (("", 1000), ("I", 1024))
}
_NUMBER = r"(\d{1,20}(?:\.\d*)?|\.\d+)"
# "Mb" is rejected: users write it for both bits and bytes.
_SIZE = rf"\s*{_NUMBER}\s*((?:[kKMGTP]i?)?)(B|bit)"
_SECONDS = {"ms": 0.001, "s": 1, "min": 60, "m": 60, "h": 3600, "d": 86400}
# Possessive, or each space between two terms would double the time that a refusal takes.
_DURATION_TERM = rf"\s*{_NUMBER}\s*({'|'.join(_SECONDS)})\s*+"


def _parse_bytes(text: str, suffix: str, kind: str, examples: str) -> float:
    match = re.fullmatch(rf"{_SIZE}{suffix}\s*", str(text))
    if match is None:
        raise UsageError(f"invalid {kind} {text!r}: expected a number and a unit, such as {examples}")
    number, prefix, unit = match.groups()
    return float(number) * _PREFIXES[prefix.upper()] / (8 if unit == "bit" else 1)


def parse_size(text: str) -> int:
    """Return the byte count of a size such as `4GB` or `128MiB`."""
    return round(_parse_bytes(text, "", "size", "4GB or 128MiB"))


def parse_rate(text: str) -> float:
    """Return the bytes per second of a rate such as `50MB/s` or `10Gbit/s`."""
    return _parse_bytes(text, "/s", "rate", "50MB/s or 10Gbit/s")


def parse_duration(text: str) -> float:
    """Return the seconds of a duration such as `30m` or `1h30m`."""
    if re.fullmatch(f"(?:{_DURATION_TERM})+", str(text)) is None:
        raise UsageError(f"invalid duration {text!r}: expected a number and a unit, such as 90s, 30m or 1h30m")
    return sum(float(number) * _SECONDS[unit] for number, unit in re.findall(_DURATION_TERM, text))


def format_size(byte_count: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB"):
        if abs(byte_count) < 999.5:
            return f"{byte_count:.3g} {unit}"
        byte_count /= 1000
    return f"{byte_count:.4g} PB"


def format_rate(bytes_per_second: float) -> str:
    return f"{format_size(bytes_per_second)}/s"


def format_duration(seconds: float) -> str:
    for unit in ("d", "h", "min"):
        if abs(seconds) >= 2 * _SECONDS[unit]:
            return f"{seconds / _SECONDS[unit]:.3g} {unit}"
    return f"{round(seconds, 3):.3g} s"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
