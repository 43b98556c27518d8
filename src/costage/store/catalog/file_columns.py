"""What planning needs to know about a dataset's files, as arrays, which cost a tenth of an object for each file."""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt

from costage.model.file_table import FILES_PER_PAGE, group_by_value
from costage.model.records import FileInfo

_ROW = np.dtype([(name, "<i8") for name in ("file_id", "size", "content_id", "position")] + [("cartridge", "<i4")])
_OPAQUE_ROW = np.dtype(f"V{_ROW.itemsize}")
_MIN_FILES_PER_READ_PAGE = 32
"""For sparser files, reading their rows is cheaper than reading their pages."""


class FileColumns(NamedTuple):
    rows: npt.NDArray[Any]
    """Has the fields `file_id`, `size`, `content_id`, `position` and `cartridge`, an index into `cartridges`."""
    cartridges: list[str | None]


def build_columns(files: Iterable[FileInfo]) -> FileColumns:
    indexes: dict[str | None, int] = {}
    rows = [
        (file.file_id, file.size, file.content_id, file.position, indexes.setdefault(file.cartridge, len(indexes)))
        for file in files
    ]
    return FileColumns(np.array(rows, _ROW), list(indexes))


def encode_column_page(files: Iterable[FileInfo]) -> bytes:
    """`files` are the archive files of one page of file ids, in id order."""
    rows, cartridges = build_columns(files)
    return msgspec.msgpack.encode((rows.tobytes(), cartridges)) if len(rows) else b""


def read_columns(file_ids: npt.NDArray[np.int64], read_page: Callable[[int], bytes | None]) -> FileColumns | None:
    """Return None if one of `file_ids` is in no page, or if they are too scattered."""
    selections = list(group_by_value(file_ids // FILES_PER_PAGE))
    if len(selections) * _MIN_FILES_PER_READ_PAGE > len(file_ids):
        return None
    rows, indexes = np.empty(len(file_ids), _ROW), dict[str | None, int]()
    for page_index, selection in selections:
        if not (data := read_page(page_index)):
            return None
        row_bytes, cartridges = msgspec.msgpack.decode(data, type=tuple[bytes, list[str | None]])
        row_indexes = np.frombuffer(row_bytes, _ROW)["file_id"][:-1].searchsorted(file_ids[selection])
        rows.view(_OPAQUE_ROW)[selection] = np.frombuffer(row_bytes, _OPAQUE_ROW)[row_indexes]
        old_indexes, new_indexes = rows["cartridge"][selection], np.zeros(len(cartridges), np.int32)
        for index in np.flatnonzero(np.bincount(old_indexes)).tolist():
            new_indexes[index] = indexes.setdefault(cartridges[index], len(indexes))
        rows["cartridge"][selection] = new_indexes[old_indexes]
    return FileColumns(rows, list(indexes)) if np.array_equal(rows["file_id"], file_ids) else None
