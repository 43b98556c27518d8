"""File content that identifies itself on a disk, whatever the stored format.

A content name ends in `-SIZE`. Block `i` starts with a header in which only label `i` is not zero, so the XOR of
several blocks, such as a parity block, still names each of its operands.
"""

import functools
import hashlib
import struct
import sys
import zlib
from collections import defaultdict

import numpy as np

BLOCK_SIZE = 2**20
_CHUNK_SIZE = 2**16
"""Fits in the processor's cache."""
MAGIC = b"\xc5HISTO"
LABEL = struct.Struct("<6sHQQ")
"""Magic, block index, key, file size."""
HEADER_SIZE = 18 * LABEL.size
"""The minimum. The header of a larger file has a label for each of its blocks."""
SECOND_PARITY = -1
"""Among block indexes, it marks the sum of 2**index * block in GF(256), instead of their XOR."""


def get_size(name):
    return int(name.rpartition("-")[2])


def get_block_size(size):
    """Repeats the documented rule, because the checks import nothing from costage."""
    if size > 16 * BLOCK_SIZE:
        return BLOCK_SIZE
    return BLOCK_SIZE // 4 if size <= 2 * BLOCK_SIZE else BLOCK_SIZE // 2


def _count_blocks(size):
    return -(-size // get_block_size(size))


def get_key(name):
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:6])


def _generate_block_range(key, size, block_index, start, end):
    first_word = key + (block_index * get_block_size(size) + start) // 8
    words = np.arange(first_word, first_word + (end - start) // 8 + 2, dtype=np.uint64)
    words *= np.uint64(0x9E3779B97F4A7C15)
    words ^= words >> np.uint64(29)
    data = words.tobytes()[start % 8 :][: end - start]
    header = bytes(block_index * LABEL.size) + LABEL.pack(MAGIC, block_index, key, size)
    prefix = header.ljust(max(HEADER_SIZE, _count_blocks(size) * LABEL.size), b"\0")[start:end]
    return prefix + data[len(prefix) :]


def generate_content(name, offset=0, length=sys.maxsize):
    """Return the range, clamped to the file's size."""
    key, size = get_key(name), get_size(name)
    end, block_size = min(offset + length, size), get_block_size(size)
    parts = []
    while offset < end:
        block_index, start = divmod(offset, block_size)
        parts.append(_generate_block_range(key, size, block_index, start, min(block_size, start + end - offset)))
        offset += len(parts[-1])
    return b"".join(parts)


def compute_digest(data):
    """CRC-32 is neither of the checksums that costage relies on."""
    return f"{len(data)}:{zlib.crc32(data):08x}"


def _compute_checksum(update_checksum, name, start, end):
    checksum = update_checksum(b"")
    for offset in range(start, end, _CHUNK_SIZE):
        checksum = update_checksum(generate_content(name, offset, min(_CHUNK_SIZE, end - offset)), checksum)
    return checksum


@functools.cache
def compute_expected_digest(name, offset=0, length=sys.maxsize):
    size = max(0, min(length, get_size(name) - offset))
    return f"{size}:{_compute_checksum(zlib.crc32, name, offset, offset + size):08x}"


@functools.cache
def compute_expected_metadata(name):
    return f"{get_size(name)}:{_compute_checksum(zlib.adler32, name, 0, get_size(name)):08x}"


def _get_block_length(size, block_index):
    return min(get_block_size(size), size - block_index * get_block_size(size))


def list_labelled_blocks(size):
    """Return the indexes of the blocks that are long enough to be identified on a disk."""
    return [i for i in range(_count_blocks(size)) if _get_block_length(size, i) >= (i + 1) * LABEL.size]


def is_fully_labelled(name):
    size = get_size(name)
    return len(list_labelled_blocks(size)) * get_block_size(size) >= size


@functools.cache
def _build_product_table(exponent):
    """Return the table for `bytes.translate` that multiplies by 2**exponent, modulo the polynomial 0x11D."""
    if exponent % 255 == 0:
        return bytes(range(256))
    return bytes(value << 1 ^ 0x11D * (value >> 7) for value in _build_product_table(exponent % 255 - 1))


def _compute_parity(key, size, exponents):
    result = np.zeros(max(_get_block_length(size, index) for index in exponents), np.uint8)
    for index, exponent in exponents.items():
        block = _generate_block_range(key, size, index, 0, _get_block_length(size, index))
        block = block.translate(_build_product_table(exponent)) if exponent else block
        result[: len(block)] ^= np.frombuffer(block, np.uint8)
    return result.tobytes()


@functools.cache
def _build_magic_tables():
    """Return the exponent of each multiple of `MAGIC`, and a table that translates its first byte into its second."""
    exponents = {MAGIC.translate(_build_product_table(exponent)): exponent for exponent in range(255)}
    second_bytes = {magic[0]: magic[1] for magic in exponents}
    return exponents, bytes(second_bytes.get(value, 1) for value in range(256))


def _iterate_labels(data):
    """Yield the block's offset, the key, the size, the block index and the exponent of the factor of each label."""
    exponents, second_byte_table = _build_magic_tables()
    for chunk_offset in range(0, len(data), BLOCK_SIZE):
        chunk = data[chunk_offset : chunk_offset + BLOCK_SIZE + 1]
        expected, actual = (np.frombuffer(each, np.uint8) for each in (chunk.translate(second_byte_table), chunk))
        for offset in (np.flatnonzero(expected[:-1] == actual[1:]) + chunk_offset).tolist():
            exponent = exponents.get(data[offset : offset + len(MAGIC)])
            if exponent is not None and offset + LABEL.size <= len(data):
                label = data[offset : offset + LABEL.size].translate(_build_product_table(-exponent))
                _, index, key, size = LABEL.unpack(label)
                if index < _count_blocks(size) <= 2**16:  # A flipped bit can give any size.
                    yield offset - index * LABEL.size, key, size, index, exponent


def find_intact_blocks(data):
    """Return (key, block indexes) for each intact block, or parity of blocks, anywhere in `data`."""
    candidates = defaultdict(dict)
    for offset, key, size, index, exponent in _iterate_labels(data):
        candidates[offset, key, size][index] = exponent
    return [
        (key, [*exponents] + [SECOND_PARITY] * any(exponents.values()))
        for (offset, key, size), exponents in candidates.items()
        if offset >= 0 and data.startswith(_compute_parity(key, size, exponents), offset)
    ]
