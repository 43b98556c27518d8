"""Splits catalog dumps into rows of named text fields, whichever program wrote them."""

import contextlib
import csv
import functools
import itertools
import json
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from costage.model.errors import UsageError

Row = dict[str, str]
NumberedRows = Iterator[tuple[int, Row | UsageError]]

_MAX_TITLE_LINE_COUNT = 50
_DELIMITERS = "\t,;|"
_ALIASES = {
    "path": ("path", "lfn", "filepath", "filename", "file", "name"),
    "size": ("size", "bytes", "filesize", "sizebytes", "sizeinbytes", "length"),
    "checksum": ("checksum", "checksumvalue"),
    "adler32": ("adler32", "adler"),
    "md5": ("md5", "md5sum"),
    "sha256": ("sha256", "sha256sum"),
    "algorithm": ("algorithm", "checksumtype", "checksumalgorithm"),
    "cartridge": ("cartridge", "vid", "tape", "volume", "label"),
    "position": ("position", "fseq"),
    "disk_id": ("diskid", "pnfsid", "fid", "id"),
}
CHECKSUM_FIELDS = ("checksum", "adler32", "md5", "sha256")
CUT_FIELDS, CUT_CAUSE = "cut_fields", "cut_cause"
"""The keys under which a row names the fields that a truncation may have cut, and the sign of that truncation."""
_RUCIO_FILE_ROW = re.compile(r'"?[\w.-]+:[^,]+,[^,]*,[^,]*,[^,]*,[^,]*')


@functools.lru_cache(maxsize=64)
def _map_columns(names: tuple[str, ...]) -> dict[str, int]:
    """Return the index of each known field in `names`. Case, spaces and punctuation do not matter."""
    keys = [re.sub("[^a-z0-9]", "", name.lower()) for name in names]
    columns = {}
    for field, aliases in _ALIASES.items():
        if alias := next((alias for alias in aliases if alias in keys), None):
            if keys.count(alias) > 1:
                raise UsageError(f"the column {alias!r} appears {keys.count(alias)} times")
            columns[field] = keys.index(alias)
    return columns


def _is_comment(line: str) -> bool:
    return line.lstrip().startswith("#")


def _split_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line[:10_000]], delimiter=delimiter, skipinitialspace=True), [])


def _parse_header(cells: list[str]) -> dict[str, int] | None:
    """Return the columns of `cells` if they name all fields that a dump or a namespace table needs."""
    with contextlib.suppress(UsageError):
        columns = _map_columns(tuple(cells))
        has_content = "size" in columns and not columns.keys().isdisjoint(CHECKSUM_FIELDS)
        if "path" in columns and "/" not in cells[columns["path"]] and (has_content or "disk_id" in columns):
            return columns
    return None


def _list_header_readings(cells: list[str]) -> list[dict[str, int]]:
    """Parse `cells` as a header, with and without the leading words of a label such as `# Columns:`."""
    words = re.findall(r"\w+", cells[0][-200:]) if cells else []
    first_cells = (" ".join(words[index:]) for index in range(1, len(words)))
    return list(filter(None, map(_parse_header, (cells, *([cell, *cells[1:]] for cell in first_cells)))))


def _list_content_fields(fields: Iterable[str]) -> list[str]:
    """Return the path, the size and the checksum in the order of their first occurrence in `fields`."""
    generic_fields = ("checksum" if field in CHECKSUM_FIELDS else field for field in fields)
    return [field for field in dict.fromkeys(generic_fields) if field in ("path", "size", "checksum")]


def _reject_other_order(number: int, comment: str, columns: dict[str, int]) -> None:
    """Nothing tells a header from a remark that names the same fields, whatever separates its words."""
    words = re.findall(r"[a-z0-9]+", comment[:1000].lower())
    fields = _list_content_fields(field for word in words for field, aliases in _ALIASES.items() if word in aliases)
    if len(fields) == 3 and fields != _list_content_fields(sorted(columns, key=columns.__getitem__)):
        raise _build_header_error(number)


def _build_header_error(number: int) -> UsageError:
    return UsageError(
        f"line {number}: found a second header with other columns: import each table by itself, "
        "or give --columns if that line is only a comment"
    )


def _reject_other_header(number: int, cells: list[str], columns: dict[str, int]) -> None:
    generic_columns = {"checksum" if field in CHECKSUM_FIELDS else field: index for field, index in columns.items()}
    if (readings := _list_header_readings(cells)) and columns not in readings and generic_columns not in readings:
        raise _build_header_error(number)


def _split_lines(
    lines: Iterable[str],
    delimiter: str,
    min_width: int,
    first_number: int = 1,
    columns: dict[str, int] | None = None,
    *,
    is_explicit: bool = False,
) -> Iterator[tuple[int, list[str]]]:
    """Yield the cells of each row that is neither empty nor a comment. A row has at least `min_width` cells.

    A comment that is a header must have the same `columns`, unless the operator has given them.
    """
    number = row_number = first_number - 1
    # A spreadsheet shows a value that is too wide as ####, which padding may follow.
    certain_comment = re.compile(rf"#[ /]|#+ (?! *{re.escape(delimiter)})")
    is_row_start = True

    def skip_comments() -> Iterator[str]:
        """This precedes the CSV parser, in which a comment's quotation mark would join the next lines to it."""
        nonlocal number, row_number, is_row_start
        for number, line in enumerate(lines, first_number):
            if is_row_start and _is_comment(line):
                cells = _split_line(line, delimiter)
                # A first value such as a spreadsheet's #N/A also starts with the comment sign.
                if not certain_comment.match(line.lstrip()) and _may_be_row(cells, min_width, is_table=bool(columns)):
                    raise UsageError(
                        f"line {number}: {line.strip()[:40]!r} may be a comment or a row:"
                        " put a space after the #, or correct or quote the value"
                    )
                if columns and not is_explicit:
                    _reject_other_header(number, cells, columns)
                    _reject_other_order(number, line, columns)
                continue
            row_number, is_row_start = number if is_row_start else row_number, False
            yield line

    try:
        for cells in csv.reader(skip_comments(), delimiter=delimiter, skipinitialspace=True, strict=True):
            if number > row_number and any("\n" in cell and cell.count(delimiter) >= min_width - 1 for cell in cells):
                raise UsageError(
                    f"line {row_number}: a quoted value ends only in line {number}, and may contain other rows:"
                    " remove the quotation marks or the line break"
                )
            is_row_start = True
            # A spreadsheet quotes a comment that contains the delimiter.
            if any(map(str.strip, cells[1:] if cells and _is_comment(cells[0]) else cells)):
                yield number, cells
    except csv.Error as error:
        raise UsageError(f"line {row_number}: {error}") from None


def _has_row_values(cells: list[str], min_width: int) -> bool:
    """Return whether `cells` have a number or an absolute path, unlike a header or a sentence."""
    return len(cells) >= min_width and any(re.fullmatch(r"[0-9.]+|/.+", cell.strip()) for cell in cells)


def _may_be_row(cells: list[str], min_width: int, *, is_table: bool) -> bool:
    """In a table, a spreadsheet's error may have replaced every number, and the path may be relative."""
    has_all_cells = len(cells) >= min_width and any(map(str.strip, cells[1:]))
    return _has_row_values(cells, min_width) or (is_table and has_all_cells and not _list_header_readings(cells))


def _read_table(lines: Iterator[str], header_index: int, header: list[str], delimiter: str) -> NumberedRows:
    """`header_index` is -1 if the operator has given `header`."""
    columns = _map_columns(tuple(header))
    width = max(index for index, name in enumerate(header) if name.strip()) + 1
    required_width = max(index for field, index in columns.items() if field not in ("cartridge", "position")) + 1
    has_earlier_header = False
    for number, line in enumerate(list(itertools.islice(lines, header_index + 1))[:-1], start=1):
        cells = _split_line(line, delimiter)
        values = {field: cells[index].strip() for field, index in columns.items() if index < len(cells)}
        has_content = values.get("size", "").isdigit() and any(map(values.get, CHECKSUM_FIELDS))
        is_row = _has_row_values(cells, required_width) and ("/" in values["path"] or has_content)
        if not _is_comment(line) and (is_row or (has_earlier_header and _has_row_values(cells, 2))):
            yield number, UsageError(f"found a row above the header, which is in line {header_index + 1}")
        has_earlier_header |= bool(_list_header_readings(cells))
    latest_line = ""
    rows = _split_lines(
        (latest_line := line for line in lines),
        delimiter,
        required_width,
        header_index + 2,
        columns,
        is_explicit=header_index < 0,
    )
    for number, cells in rows:
        if header_index < 0 and not any(map(str.isdigit, cells)) and _parse_header(cells) == columns:
            continue
        if cells[0] in header:
            _reject_other_header(number, cells, columns)
        if len(cells) < required_width or any(map(str.strip, cells[width:])):
            yield number, UsageError(f"found {len(cells)} columns separated by {delimiter!r}: expected {width}")
        elif cells != header:
            row = {field: cells[index].strip() for field, index in columns.items() if index < len(cells)}
            if not latest_line.endswith(("\n", "\r")):
                whole_count = len(cells) - (not latest_line.endswith('"'))
                row[CUT_FIELDS] = ", ".join(field for field, index in columns.items() if index >= whole_count)
                row[CUT_CAUSE] = "the last line has no line end (add one if the dump is whole)"
            elif len(cells) < width and cells[-1].strip():
                row[CUT_FIELDS] = ", ".join(field for field, index in columns.items() if index == len(cells) - 1)
                row[CUT_CAUSE] = f"the row has {len(cells)} of {width} columns (add the empty ones if it is whole)"
            yield number, row


def _find_header(lines: list[str]) -> tuple[int, list[str], str] | None:
    """Return the header's index, cells and delimiter. A title or a comment may also name some of the fields."""
    candidates = []
    for (index, line), delimiter in itertools.product(enumerate(lines), _DELIMITERS):
        columns = _map_columns(tuple(header := _split_line(line, delimiter)))
        if len(columns) > 1 and "path" in columns and "/" not in header[columns["path"]]:
            has_content = "size" in columns and not columns.keys().isdisjoint(CHECKSUM_FIELDS)
            if has_content or "disk_id" in columns or not _is_comment(line):
                rank = (not (has_content or "disk_id" in columns), _is_comment(line), not has_content)
                candidates.append((rank, (index, header, delimiter)))
    return min(candidates, key=lambda candidate: candidate[0])[1] if candidates else None


def _read_rucio_files(lines: Iterable[str]) -> NumberedRows:
    for number, cells in _split_lines(lines, ",", 5):
        if len(cells) == 5 and ":" in cells[0]:
            yield number, {"path": "/" + cells[0].replace(":", "/", 1), "adler32": cells[2], "size": cells[3].strip()}
        else:
            yield number, UsageError("expected the Rucio columns scope:name,guid,adler32,bytes,events")


def _read_rucio_replicas(lines: Iterable[str]) -> NumberedRows:
    for number, cells in _split_lines(lines, "\t", 8):
        if len(cells) < 8:
            yield number, UsageError(f"found {len(cells)} columns: a Rucio replica dump has at least 8")
            continue
        _, scope, name, checksum, size, _, path = map(str.strip, cells[:7])
        path = f"{scope}/{name}" if is_missing(path) else path
        yield number, {"path": "/" + path, "checksum": checksum, "size": size}


def _convert_object(value: Any) -> Row | UsageError:
    if not isinstance(value, dict):
        return UsageError(f"expected a JSON object, found {json.dumps(value)[:40]}")
    # CTA nests the fields of the archive file, the disk file and the tape file.
    for group in ("af", "df", "tf"):
        if isinstance(value.get(group), dict):
            value |= value.pop(group)
    values = list(value.values())
    try:
        row = {field: values[index] for field, index in _map_columns(tuple(value)).items()}
    except UsageError as error:
        return error
    match row.get("checksum"):
        case [{"type": algorithm, "value": digits}, *_] | {"type": algorithm, "value": digits}:
            row["checksum"] = f"{algorithm}:{digits}"
    for field in CHECKSUM_FIELDS:
        if isinstance(row.get(field), int):
            row["is_number"] = True
    return {field: "" if item is None else str(item) for field, item in row.items()}


def _read_json_lines(lines: Iterable[str]) -> NumberedRows:
    for number, line in enumerate(lines, start=1):
        if line.strip():
            try:
                yield number, _convert_object(json.loads(line))
            except (ValueError, RecursionError) as error:
                yield number, UsageError(f"expected one JSON object a line: {getattr(error, 'msg', error)}")


def _read_json_array(lines: Iterable[str]) -> NumberedRows:
    try:
        return enumerate(map(_convert_object, json.loads("".join(lines))), start=1)
    except (json.JSONDecodeError, RecursionError) as error:
        raise UsageError(f"expected one JSON array: {error}") from None


def is_missing(text: str) -> bool:
    return text in ("", "None", "(None)", "NULL", "null", "\\N")


def read_rows(lines: Iterator[str], column_names: Sequence[str] = ()) -> tuple[str, NumberedRows]:
    """Return what the rows' numbers count, and the rows. Without `column_names`, the first lines decide the format."""
    first_lines = list(itertools.islice(lines, _MAX_TITLE_LINE_COUNT))
    all_lines = itertools.chain(first_lines, lines)
    first_line = next((line.strip() for line in first_lines if line.strip() and not _is_comment(line)), "")
    if column_names:
        if _parse_header(list(column_names)) is None:
            raise UsageError(f"invalid --columns {','.join(column_names)}: expected at least path, size and checksum")
        return "line", _read_table(all_lines, -1, list(column_names), max(_DELIMITERS, key=first_line.count))
    if first_line.startswith("["):
        return "element", _read_json_array(all_lines)
    if first_line.startswith("{"):
        return "line", _read_json_lines(all_lines)
    if header := _find_header(first_lines):
        return "line", _read_table(all_lines, *header)
    if first_line.count("\t") >= 7:
        return "line", _read_rucio_replicas(all_lines)
    if _RUCIO_FILE_ROW.fullmatch(first_line):
        return "line", _read_rucio_files(all_lines)
    cause = f"it starts with {first_line[:60]!r}" if first_line else "it is empty"
    raise UsageError(f"{cause}: expected a header such as path,size,checksum, --columns, JSON, or a Rucio dump")
