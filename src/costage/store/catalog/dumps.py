"""Converts the rows of a catalog dump to archive files."""

import re
import sqlite3
from collections.abc import Iterator

import msgspec

from costage.model.checksums import convert_zero_seed_adler32, get_algorithm, get_digest, parse_checksum
from costage.model.errors import UsageError
from costage.model.paths import normalize_path
from costage.model.segments import ArchiveFile, validate_archive_file
from costage.store.catalog.dump_formats import (
    CHECKSUM_FIELDS,
    CUT_CAUSE,
    CUT_FIELDS,
    NumberedRows,
    Row,
    is_missing,
    read_rows,
)

MAX_ERROR_COUNT = 20
_PLAIN_ADLER32 = re.compile("(?:adler32:)?([0-9a-f]{8})")
_SPREADSHEET_ERROR = re.compile(r"#N/A|#[A-Z/0]+[!?]|#+")
_DCACHE_ALGORITHMS = {"1": "adler32", "2": "md5"}


def _describe_truncation(row: Row) -> str:
    return f"the {row[CUT_FIELDS]} may be truncated: {row[CUT_CAUSE]}"


class DiskPaths:
    """The path of each disk id, which CTA lists instead of a path. A temporary database holds any number of them."""

    def __init__(self, lines: Iterator[str]) -> None:
        self._connection = sqlite3.connect("")
        self._connection.execute("CREATE TABLE paths (disk_id TEXT PRIMARY KEY, path TEXT) WITHOUT ROWID")
        unit, rows = read_rows(lines)
        for number, row in rows:
            if isinstance(row, UsageError) or not (row.get("disk_id") and row.get("path")):
                raise UsageError(
                    f"{unit} {number}: {row if isinstance(row, UsageError) else 'expected diskId and path'}"
                )
            if row.get(CUT_FIELDS):
                raise UsageError(f"{unit} {number}: {_describe_truncation(row)}")
            if self.get_path(row["disk_id"]) not in (None, row["path"]):
                raise UsageError(f"{unit} {number}: diskId {row['disk_id']} already has another path")
            self._connection.execute("REPLACE INTO paths VALUES (?, ?)", (row["disk_id"], row["path"]))

    def get_path(self, disk_id: str) -> str | None:
        row = self._connection.execute("SELECT path FROM paths WHERE disk_id = ?", (disk_id,)).fetchone()
        return row[0] if row else None


class DumpOptions(msgspec.Struct, frozen=True):
    prefix: str = ""
    algorithm: str | None = None
    is_decimal: bool = False
    has_zero_seed: bool = False
    disk_paths: DiskPaths | None = None


def _parse_integer(field: str, text: str) -> int:
    text = text.removesuffix(".0")  # As pandas writes a column that has a missing value.
    if not (text.isascii() and text.isdigit() and len(text) < 30):
        raise UsageError(f"invalid {field} {text!r}: expected an exact number, in digits without separators or a unit")
    return int(text)


def _parse_path(row: Row, options: DumpOptions) -> str:
    path = row.get("path")
    if disk_id := row.get("disk_id"):
        if options.disk_paths and not (path := options.disk_paths.get_path(disk_id)):
            raise UsageError(f"diskId {disk_id} is not in the --namespace file")
        if not path:
            raise UsageError(
                f"diskId {disk_id} has no path: give --namespace, a table with the columns diskId and path"
            )
    if not path or is_missing(path):
        raise UsageError("the path is missing")
    if "://" in path or not (options.prefix or path.startswith("/")):
        raise UsageError(f"invalid path {path!r}: expected an absolute path, or a relative one and --prefix")
    return normalize_path(f"{options.prefix}/{path}" if options.prefix else path)


def _parse_row_checksum(row: Row, size: int, options: DumpOptions) -> str:
    for field in CHECKSUM_FIELDS:
        if not is_missing(row.get(field, "")):
            break
    else:
        raise UsageError(f"the checksum is missing: expected one of the fields {', '.join(CHECKSUM_FIELDS)}")
    checksum = _parse_checksum_field(row, field, size, options)
    has_second_value = (algorithm := get_algorithm(checksum)) != field and not is_missing(row.get(algorithm, ""))
    if has_second_value and _parse_checksum_field(row, algorithm, size, options) != checksum:
        raise UsageError(f"the {field} {row[field]!r} contradicts the {algorithm} {row[algorithm]!r}")
    return checksum


def _parse_checksum_field(row: Row, field: str, size: int, options: DumpOptions) -> str:
    text = row[field]
    if "is_number" in row and not options.is_decimal:
        raise UsageError(f"the checksum {text} is a JSON number: give --adler32-radix 10, or write it as a string")
    algorithm = (row.get("algorithm") or options.algorithm) if field == "checksum" else field
    if ":" in text[1:]:
        # dCache lists all of a file's checksums, and may give each algorithm as a number.
        name, separator, digits = re.split("[,;]", text)[0].partition(":")
        text = _DCACHE_ALGORITHMS.get(name, name) + separator + digits
    algorithm = _DCACHE_ALGORITHMS.get(algorithm or "", algorithm)
    if algorithm in (None, "adler32") and not options.is_decimal and (match := _PLAIN_ADLER32.fullmatch(text)):
        checksum = f"adler32:{match[1]}"
    else:
        checksum = parse_checksum(text, algorithm, decimal=options.is_decimal)
    if options.has_zero_seed and checksum.startswith("adler32:"):
        return convert_zero_seed_adler32(checksum, size)
    return checksum


def convert_row(row: Row, options: DumpOptions) -> ArchiveFile:
    path, size = _parse_path(row, options), _parse_integer("size", row.get("size", ""))
    cartridge, position = row.get("cartridge", ""), row.get("position", "")
    if _SPREADSHEET_ERROR.fullmatch(cartridge):
        raise UsageError(f"invalid cartridge {cartridge!r}: it is a spreadsheet's error value")
    index = None if is_missing(position) else _parse_integer("position", position)
    file = ArchiveFile(
        path,
        size,
        _parse_row_checksum(row, size, options),
        None if is_missing(cartridge) else cartridge,
        index or 0,
        index == 0,
    )
    validate_archive_file(file)
    return file


def _reject_truncated_row(row: Row, file: ArchiveFile, previous_file: ArchiveFile | None) -> None:
    """Only a checksum shows by itself that it is whole. A cut one may pass for that of a shorter algorithm."""
    if not (fields := row.get(CUT_FIELDS)):
        return
    has_all_digits = fields in CHECKSUM_FIELDS and row[fields].lower().endswith(get_digest(file.checksum).hex())
    if not has_all_digits or get_algorithm(file.checksum) != get_algorithm((previous_file or file).checksum):
        raise UsageError(_describe_truncation(row))


def convert_rows(unit: str, rows: NumberedRows, options: DumpOptions) -> Iterator[tuple[int, ArchiveFile]]:
    """Yield the valid files, and then raise one UsageError with a line for each of the first bad rows."""
    errors: list[str] = []
    is_empty, previous_file = True, None
    for number, row in rows:
        is_empty = False
        try:
            if isinstance(row, UsageError):
                raise row
            _reject_truncated_row(row, file := convert_row(row, options), previous_file)
            yield number, (previous_file := file)
        except UsageError as error:
            errors.append(f"{unit} {number}: {error}")
            if len(errors) == MAX_ERROR_COUNT:
                errors.append(f"stopped after {MAX_ERROR_COUNT} bad rows")
                break
    if errors or is_empty:
        raise UsageError("\n".join(errors) or "it lists no file")
