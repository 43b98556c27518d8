"""The reader of `--files-from` lists."""

import click

from costage.model.errors import UsageError
from costage.model.paths import normalize_path

MAX_FILE_LIST_SIZE = 15 * 2**20
"""Leaves room for the rest of a submission within the control API's request limit."""
_PADDING = " \t,;\N{NO-BREAK SPACE}\N{BYTE ORDER MARK}"
"""Spreadsheets pad rows with separators, and lists pasted from code have quotes and commas."""


def quote_path(path: str) -> str:
    """Return the line that names `path` in a list."""
    return path if path == path.strip(_PADDING) else f'"{path}"'


def read_file_list(list_path: str) -> list[str]:
    try:
        with click.open_file(list_path, encoding="utf-8-sig") as file:
            text = file.read(MAX_FILE_LIST_SIZE + 1)
    except OSError as error:
        raise UsageError(f"cannot read the file list {list_path}: {error.strerror}") from None
    except UnicodeError:
        raise UsageError(f"the file list {list_path} is not UTF-8 text: save it with the UTF-8 encoding") from None
    if len(text) > MAX_FILE_LIST_SIZE:
        raise UsageError(f"the file list {list_path} exceeds {MAX_FILE_LIST_SIZE} bytes: use directories or globs")
    return parse_file_list(text, list_path)


def parse_file_list(text: str, source: str) -> list[str]:
    """Return the paths of a list with one path, glob or URL a line. Empty lines and `#` comments are skipped."""
    paths = []
    for line_number, line in enumerate(text.splitlines(), start=1):
        item = line.strip(_PADDING)
        if len(item) > 1 and item[0] == item[-1] and item[0] in "\"'":
            item = item[1:-1]
        if not item or item.startswith("#"):
            continue
        try:
            paths.append(normalize_path(item))
        except UsageError as error:
            # A title cannot be told from a relative path, and skipping a path would give a wrong result.
            has_columns = "/" in item and len(item.split()) > 1
            hint = "give one path a line, without other columns, and " if has_columns else ""
            message = f"{source}, line {line_number}: {error}; {hint}start titles and comments with '#'"
            raise UsageError(message) from None
    if not paths:
        raise UsageError(f"the file list {source} is empty")
    return paths
