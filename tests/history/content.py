"""File content that identifies itself on a disk, whatever the stored format.

A content name ends in `-SIZE`. Block `i` starts with a header in which only label `i` is not zero, so the XOR of
several blocks, such as a parity block, still names each of its operands.
"""

import functools
import hashlib
import struct
import sys
import zlib

import numpy as np

BLOCK_SIZE = 2**20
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


@functools.cache
def compute_expected_digest(name, offset=0, length=sys.maxsize):
    return compute_digest(generate_content(name, offset, length))


@functools.cache
def compute_expected_metadata(name):
    return f"{get_size(name)}:{zlib.adler32(generate_content(name)):08x}"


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


def _iterate_labels(data, exponent):
    """Yield the block's offset, its index, the key and the size of each label that was multiplied by 2**exponent."""
    magic, offset = MAGIC.translate(_build_product_table(exponent)), 0
    while 0 <= (offset := data.find(magic, offset)) <= len(data) - LABEL.size:
        _, index, key, size = LABEL.unpack(
            data[offset : offset + LABEL.size].translate(_build_product_table(-exponent))
        )
        if _count_blocks(size) <= 2**16:  # A flipped bit can give any size.
            yield offset - index * LABEL.size, index, key, size
        offset += LABEL.size


def _identify_block(data, label, is_second_parity):
    """Return the indexes of the operands, if `label` is the first of an intact block."""
    start, first_index, key, size = label

    def has_label(index):
        expected = LABEL.pack(MAGIC, index, key, size).translate(_build_product_table(index * is_second_parity))
        return data.startswith(expected, start + index * LABEL.size)

    indexes = list(filter(has_label, list_labelled_blocks(size)))
    exponents = {index: index * is_second_parity for index in indexes}
    if indexes[:1] == [first_index] and data.startswith(_compute_parity(key, size, exponents), start):
        return indexes + [SECOND_PARITY] * is_second_parity
    return None


def find_intact_blocks(data, second_parity_exponents=()):
    """Return (key, block indexes) for each intact block, or parity of blocks, anywhere in `data`.

    A second parity block is found if its first block's index, modulo 255, is among `second_parity_exponents`.
    """
    searches = [(0, False), *((exponent, True) for exponent in second_parity_exponents)]
    return [
        (label[2], indexes)
        for exponent, is_second_parity in searches
        for label in _iterate_labels(data, exponent)
        if (indexes := _identify_block(data, label, is_second_parity))
    ]
