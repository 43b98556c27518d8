import functools
import itertools
import operator
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.model.errors import IntegrityError
from costage.model.striping.codes import compute_parities, reconstruct_block, reconstruct_pages
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import (
    TAG_SIZE,
    TAGS_SIZE,
    TaggedBlock,
    count_pages,
    tag_block,
    verify_block,
    verify_pages,
)

CONTENT_ID = 2**64 - 1
LENGTHS = st.sampled_from([1, PAGE_SIZE, PAGE_SIZE + 1, BLOCK_SIZE - 1, BLOCK_SIZE]) | st.integers(1, BLOCK_SIZE)


def create_stripe(*lengths, parity_count=1):
    blocks = [tag_block(CONTENT_ID, index, random.Random(index).randbytes(size)) for index, size in enumerate(lengths)]
    return [*blocks, *compute_parities(CONTENT_ID, 0, blocks, parity_count)]


def select_extent(block, offset, length):
    return TaggedBlock(block.number, *select_pages(block, offset, length))


def select_pages(block, offset, length):
    data = block.data[offset : offset + length]
    return data, block.tags[offset // PAGE_SIZE * TAG_SIZE :][: count_pages(len(data)) * TAG_SIZE]


def flip_bit(content, index):
    result = bytearray(content)
    result[index % len(result)] ^= 1
    return bytes(result)


@settings(deadline=None, max_examples=50)
@given(LENGTHS, st.integers(0, BLOCK_SIZE) | st.integers(TAGS_SIZE - 16, TAGS_SIZE - 1))
def test_any_change_of_a_data_or_parity_block_fails_verification(length, index):
    for block in create_stripe(length):
        assert verify_block(CONTENT_ID, block)
        assert not verify_block(CONTENT_ID - 1, block)
        for change in (
            {"number": block.number + 1},
            {"data": flip_bit(block.data, index)},
            {"data": block.data[:-1]},
            {"data": block.data + b"\0"},
            {"tags": flip_bit(block.tags, index)},
            {"tags": b""},
        ):
            assert not verify_block(CONTENT_ID, block._replace(**change))


def test_equal_pages_at_other_positions_fail_verification():
    data, tags = select_pages(tag_block(CONTENT_ID, 3, bytes(BLOCK_SIZE)), PAGE_SIZE, PAGE_SIZE)
    run = PAGE_SIZE, PAGE_SIZE
    assert verify_pages(CONTENT_ID, [(3, [run])], data, tags)
    assert not verify_pages(1, [(3, [run])], data, tags)
    assert not verify_pages(CONTENT_ID, [(4, [run])], data, tags)
    assert not verify_pages(CONTENT_ID, [(3, [run])], data[:-1], tags)
    assert not verify_pages(CONTENT_ID, [(3, [run])], data + b"\0", tags)
    assert not verify_pages(CONTENT_ID, [(3, [(0, PAGE_SIZE), run])], data * 2, tags * 2)


@settings(deadline=None, max_examples=30)
@given(st.integers(0, 3), LENGTHS, st.integers(0, 255), st.integers(1, 256))
def test_any_block_or_extent_is_reconstructed_with_its_tags(full_count, last_length, first_page, page_count):
    stripe = create_stripe(*[BLOCK_SIZE] * full_count, last_length)
    for lost in stripe[:-1]:
        others = [block for block in stripe if block is not lost]
        assert reconstruct_block(CONTENT_ID, lost.number, len(lost.data), others) == lost
        offset = first_page % count_pages(len(lost.data)) * PAGE_SIZE
        expected, _ = select_pages(lost, offset, page_count * PAGE_SIZE)
        operands = [select_extent(block, offset, page_count * PAGE_SIZE) for block in others]
        assert reconstruct_pages(CONTENT_ID, (lost.number, offset, len(expected)), operands).data == expected


def test_reconstruction_from_a_corrupt_or_absent_operand_fails():
    _, sibling, parity = create_stripe(BLOCK_SIZE, BLOCK_SIZE)
    for others in ([parity], [sibling], [sibling, parity._replace(data=flip_bit(parity.data, 5))]):
        with pytest.raises(IntegrityError):
            reconstruct_block(CONTENT_ID, 0, BLOCK_SIZE, others)
        with pytest.raises(IntegrityError):
            reconstruct_pages(CONTENT_ID, (0, 0, PAGE_SIZE), [select_extent(block, 0, PAGE_SIZE) for block in others])


@pytest.mark.parametrize("lengths", [[1], [31, 5], [3 * PAGE_SIZE] * 7 + [PAGE_SIZE + 1], [BLOCK_SIZE] * 4])
def test_stripe_with_two_parity_blocks_survives_any_two_losses(lengths):
    stripe = create_stripe(*lengths, parity_count=2)
    assert int.from_bytes(stripe[-2].data, "little") == functools.reduce(
        operator.xor, (int.from_bytes(block.data, "little") for block in stripe[:-2])
    )
    for lost, absent in itertools.product(stripe[:-2], stripe):
        others = [block for block in stripe if block is not lost and block is not absent]
        absent_number = absent.number if absent.number >= 0 and absent is not lost else None
        assert reconstruct_block(CONTENT_ID, lost.number, len(lost.data), others, absent_number) == lost
        offset = (len(lost.data) - 1) // PAGE_SIZE * PAGE_SIZE
        expected, *operands = (select_extent(block, offset, PAGE_SIZE) for block in (lost, *others))
        extent = lost.number, offset, len(expected.data)
        assert reconstruct_pages(CONTENT_ID, extent, operands, absent_number) == expected


def test_second_parity_block_has_the_stored_format():
    """Block 254 has the factor 2**254 = 0x8E, and block 255 the factor 1, modulo the polynomial 0x11D."""
    blocks = [tag_block(CONTENT_ID, 254, b"\x01\x02"), tag_block(CONTENT_ID, 255, b"\x00\x10")]
    assert compute_parities(CONTENT_ID, 127, blocks, 2)[1][:2] == (-128 - 2**32, b"\x8e\x11")
