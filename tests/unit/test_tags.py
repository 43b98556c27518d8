import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.model.errors import IntegrityError
from costage.model.layout import BLOCK_SIZE, PAGE_SIZE
from costage.model.tags import (
    TAG_SIZE,
    TAGS_SIZE,
    PageBuffer,
    compute_page_seeds,
    compute_parity,
    count_pages,
    reconstruct_block,
    reconstruct_pages,
    tag_block,
    verify_block,
    verify_pages,
)

CONTENT_ID = 2**64 - 1
LENGTHS = st.sampled_from([1, PAGE_SIZE, PAGE_SIZE + 1, BLOCK_SIZE - 1, BLOCK_SIZE]) | st.integers(1, BLOCK_SIZE)


def create_stripe(*lengths):
    blocks = [tag_block(CONTENT_ID, index, random.Random(index).randbytes(size)) for index, size in enumerate(lengths)]
    return [*blocks, compute_parity(CONTENT_ID, 0, blocks)]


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


@settings(deadline=None, max_examples=50)
@given(LENGTHS, st.integers(-1, BLOCK_SIZE))
def test_page_buffer_accepts_only_the_expected_pages(length, index):
    data, tags = select_pages(create_stripe(length)[0], 0, length)
    buffer = PageBuffer(BLOCK_SIZE)
    seeds, _ = compute_page_seeds(CONTENT_ID, [(0, [(0, length)])])
    buffer.view[:length] = data
    assert buffer.verify_pages(seeds, length, tags)
    assert not buffer.verify_pages(*compute_page_seeds(CONTENT_ID, [(1, [(0, length)])]), tags)
    assert not buffer.verify_pages(seeds, length, flip_bit(tags, index))
    buffer.view[:length] = flip_bit(data, index)
    assert not buffer.verify_pages(seeds, length, tags)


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
        operands = [select_pages(block, offset, page_count * PAGE_SIZE) for block in others]
        assert reconstruct_pages(CONTENT_ID, (lost.number, offset, len(expected)), operands) == expected


def test_reconstruction_from_a_corrupt_or_absent_operand_fails():
    _, sibling, parity = create_stripe(BLOCK_SIZE, BLOCK_SIZE)
    for others in ([parity], [sibling], [sibling, parity._replace(data=flip_bit(parity.data, 5))]):
        with pytest.raises(IntegrityError):
            reconstruct_block(CONTENT_ID, 0, BLOCK_SIZE, others)
        with pytest.raises(IntegrityError):
            reconstruct_pages(CONTENT_ID, (0, 0, PAGE_SIZE), [select_pages(block, 0, PAGE_SIZE) for block in others])
