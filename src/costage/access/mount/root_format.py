"""Finds where a ROOT file stores the baskets of a TTree's branches.

The result only steers prefetching, so a misread file costs bandwidth and never changes what a read returns.
"""

import lzma
import re
import struct
import zlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

import cramjam
import numpy as np
from numpy.typing import NDArray

MAX_RECORD_SIZE = 1 << 26
BASKET_TYPE = np.dtype([("offset", np.int64), ("length", np.int64), ("branch", np.int64)])
"""`branch` is the offset of the branch's first basket."""

_KEY_HEADER = struct.Struct(">IHI4xHH")  # fNbytes, fVersion, fObjlen, fKeylen, fCycle
_KEY_OFFSETS = struct.Struct(">II"), struct.Struct(">QQ")  # fSeekKey, fSeekPdir
_DIRECTORY_HEADERS = struct.Struct(">10xI12xI"), struct.Struct(">10xI20xQ")  # fNbytesKeys, fSeekKeys
_LARGE_FILE_VERSION = 1000
"""A record with a higher version has 64-bit offsets."""
_FRAME_HEADER_SIZE = 9
_LZ4_CHECKSUM_SIZE = 8
_DECOMPRESSORS: dict[bytes, Callable[[bytes, int], bytes]] = {
    b"ZL": lambda data, size: zlib.decompressobj().decompress(data, size),
    b"XZ": lambda data, size: lzma.LZMADecompressor().decompress(data, size),
    b"L4": lambda data, size: bytes(cramjam.lz4.decompress_block(data[_LZ4_CHECKSUM_SIZE:], size)),
    b"ZS": lambda data, size: _decompress_zstd(data, size),
}
_FORMAT_ERRORS = struct.error, ValueError, IndexError, KeyError, zlib.error, lzma.LZMAError, cramjam.DecompressionError
_BASKET_CLASS_NAME = re.compile(b"\x07TBasket")
_ENTRY_ARRAY = re.compile(rb"\x01(?=(\0{8}(?!\0{8})(?:\0\0.{6})++)\x01)", re.DOTALL)
"""A branch has three adjacent arrays of equal length, each after a byte 1: fBasketBytes, fBasketEntry and fBasketSeek.
Matching the second, which starts with entry 0, avoids a parser for each version of each branch class."""

ReadFunction = Callable[[int, int], bytes]


class TreeName(NamedTuple):
    directory_offset: int
    name: bytes


class _Key(NamedTuple):
    record_length: int
    object_length: int
    key_length: int
    cycle: int
    offset: int
    directory_offset: int
    class_name: bytes
    name: bytes
    title: bytes


def _decompress_zstd(data: bytes, size: int) -> bytes:
    cramjam.zstd.decompress_into(data, buffer := bytearray(size))
    return bytes(buffer)


def _parse_strings(data: bytes, position: int, count: int) -> tuple[list[bytes], int]:
    strings = []
    for _ in range(count):
        length, position = data[position], position + 1
        if length == 255:
            length, position = int.from_bytes(data[position : position + 4]), position + 4
        strings.append(data[position : (position := position + length)])
    return strings, position


def _parse_key(data: bytes, position: int) -> tuple[_Key, int]:
    """Return the TKey at `position`, and the position of its end."""
    record_length, version, *fields = _KEY_HEADER.unpack_from(data, position)
    offsets = _KEY_OFFSETS[version > _LARGE_FILE_VERSION]
    strings, end = _parse_strings(data, position + _KEY_HEADER.size + offsets.size, 3)
    return _Key._make([record_length, *fields, *offsets.unpack_from(data, position + _KEY_HEADER.size), *strings]), end


def find_tree_name(data: bytes, offset: int) -> TreeName | None:
    """Return the tree of the first basket that starts in `data`, which was read at `offset`."""
    for match in _BASKET_CLASS_NAME.finditer(data):
        for offsets in _KEY_OFFSETS:
            position = match.start() - offsets.size - _KEY_HEADER.size
            try:
                key, _ = _parse_key(data, position)
            except _FORMAT_ERRORS:
                continue
            if key.offset == offset + position:
                return TreeName(key.directory_offset, key.title)
    return None


def load_baskets(read_range: ReadFunction, file_size: int, tree: TreeName) -> NDArray[np.void]:
    """Return the baskets of `tree` as an array of BASKET_TYPE, which is empty if the file is malformed."""
    try:
        keys = [key for key in _iterate_keys(read_range, tree.directory_offset) if key.name == tree.name]
        metadata = _read_object(read_range, max(keys, key=lambda key: key.cycle))
        return np.concatenate(list(_iterate_branches(metadata, file_size)))
    except _FORMAT_ERRORS:
        return np.zeros(0, BASKET_TYPE)


def _iterate_keys(read_range: ReadFunction, directory_offset: int) -> Iterator[_Key]:
    data = read_range(directory_offset, 4096)
    key, position = _parse_key(data, 0)
    if not key.directory_offset:
        _, position = _parse_strings(data, position, 2)  # The top directory repeats the file's name and title.
    version = int.from_bytes(data[position : position + 2])
    length, offset = _DIRECTORY_HEADERS[version > _LARGE_FILE_VERSION].unpack_from(data, position)
    data = read_range(offset, min(length, MAX_RECORD_SIZE))
    _, position = _parse_key(data, 0)
    key_count, position = int.from_bytes(data[position : position + 4]), position + 4
    for _ in range(key_count):
        key, position = _parse_key(data, position)
        yield key


def _read_object(read_range: ReadFunction, key: _Key) -> bytes:
    if not 0 < key.record_length - key.key_length <= key.object_length <= MAX_RECORD_SIZE:
        raise ValueError(f"invalid lengths in {key}")
    data = read_range(key.offset + key.key_length, key.record_length - key.key_length)
    if len(data) == key.object_length:
        return data
    content, position = bytearray(), 0
    while len(content) < key.object_length:
        header = data[position : (position := position + _FRAME_HEADER_SIZE)]
        length, size = int.from_bytes(header[3:6], "little"), int.from_bytes(header[6:], "little")
        content += _DECOMPRESSORS[header[:2]](data[position : (position := position + length)], max(size, 1))
    return bytes(content)


def _iterate_branches(metadata: bytes, file_size: int) -> Iterator[NDArray[np.void]]:
    for match in _ENTRY_ARRAY.finditer(metadata):
        count = len(match[1]) // 8
        lengths_start, offsets_start = match.start() - 4 * count, match.end(1) + 1
        if lengths_start < 1 or metadata[lengths_start - 1] != 1 or offsets_start + 8 * count > len(metadata):
            continue
        baskets = np.empty(count, BASKET_TYPE)
        baskets["length"] = lengths = np.frombuffer(metadata, ">i4", count, lengths_start).astype(np.int64)
        baskets["offset"] = offsets = np.frombuffer(metadata, ">i8", count, offsets_start)
        baskets["branch"] = offsets[0]
        yield baskets[(lengths > 0) & (offsets > 0) & (offsets <= file_size - lengths)]
