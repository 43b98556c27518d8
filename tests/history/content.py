"""File content that identifies itself on a disk, whatever the stored format.

A content name ends in `-SIZE`. Block `i` starts with a header in which only label `i` is not zero, so the XOR of
several blocks, such as a parity block, still names each of its operands.
"""

import functools
import hashlib
import struct
import zlib

import numpy as np

BLOCK_SIZE = 2**20
MAX_BLOCK_COUNT = 18
MAX_FILE_SIZE = MAX_BLOCK_COUNT * BLOCK_SIZE
"""Sizes from 9 to 16 MiB are not supported: they have more than `MAX_BLOCK_COUNT` blocks."""
MAGIC = b"\xc5HISTOR"
LABEL = struct.Struct("<7sBQQ")
"""Magic, block index, key, file size."""
HEADER_SIZE = MAX_BLOCK_COUNT * LABEL.size


def get_size(name):
    return int(name.rpartition("-")[2])


def get_block_size(size):
    """Repeats the documented rule, because the checks import nothing from costage."""
    if size > 16 * BLOCK_SIZE:
        return BLOCK_SIZE
    return BLOCK_SIZE // 4 if size <= 2 * BLOCK_SIZE else BLOCK_SIZE // 2


def get_key(name):
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:6])


def _generate_block_range(key, size, block_index, start, end):
    first_word = key + (block_index * get_block_size(size) + start) // 8
    words = np.arange(first_word, first_word + (end - start) // 8 + 2, dtype=np.uint64)
    words *= np.uint64(0x9E3779B97F4A7C15)
    words ^= words >> np.uint64(29)
    data = words.tobytes()[start % 8 :][: end - start]
    header = (bytes(block_index * LABEL.size) + LABEL.pack(MAGIC, block_index, key, size)).ljust(HEADER_SIZE, b"\0")
    prefix = header[start:end]
    return prefix + data[len(prefix) :]


def generate_content(name, offset=0, length=MAX_FILE_SIZE):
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


@functools.cache
def compute_expected_digest(name, offset=0, length=MAX_FILE_SIZE):
    return compute_digest(generate_content(name, offset, length))


@functools.cache
def compute_expected_metadata(name):
    return f"{get_size(name)}:{zlib.adler32(generate_content(name)):08x}"


def _get_block_length(size, block_index):
    return min(get_block_size(size), size - block_index * get_block_size(size))


def list_labelled_blocks(size):
    """Return the indexes of the blocks that are long enough to be identified on a disk."""
    return [index for index in range(MAX_BLOCK_COUNT) if _get_block_length(size, index) >= (index + 1) * LABEL.size]


def is_fully_labelled(name):
    size = get_size(name)
    return len(list_labelled_blocks(size)) * get_block_size(size) >= size


def _compute_xor(key, size, block_indexes):
    blocks = [_generate_block_range(key, size, i, 0, _get_block_length(size, i)) for i in block_indexes]
    result = np.zeros(max(map(len, blocks)), np.uint8)
    for block in blocks:
        result[: len(block)] ^= np.frombuffer(block, np.uint8)
    return result.tobytes()


def find_intact_blocks(data):
    """Return (key, block indexes) for each intact block, or XOR of blocks, anywhere in `data`."""
    found = []
    offset = 0
    while 0 <= (offset := data.find(MAGIC, offset)) <= len(data) - LABEL.size:
        _, first_index, key, size = LABEL.unpack_from(data, offset)
        start = offset - first_index * LABEL.size
        indexes = [
            index
            for index in list_labelled_blocks(size)
            if data.startswith(LABEL.pack(MAGIC, index, key, size), start + index * LABEL.size)
        ]
        if indexes[:1] == [first_index] and data.startswith(_compute_xor(key, size, indexes), start):
            found.append((key, indexes))
        offset += LABEL.size
    return found
