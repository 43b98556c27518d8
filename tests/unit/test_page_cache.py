"""The queue of pages that a mount stores, and its requester, on a local directory."""

import fcntl
import mmap
import os

import psutil
import pytest

from costage.access.mount import page_requester
from costage.access.mount.page_cache import PageCache
from costage.client.read.scan import MAX_MEAN_GAP, Scan
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.testbed import wait_until

BLOCK_COUNT = 20
BLOCKS = [bytes([number]) * BLOCK_SIZE for number in range(BLOCK_COUNT)]
DENSE_SCAN = Scan(0, 0, 0.0, MAX_MEAN_GAP, MAX_MEAN_GAP)


@pytest.fixture
def cache(tmp_path):
    (tmp_path / "file").write_bytes(b"".join(BLOCKS))
    yield (cache := PageCache(tmp_path))
    with cache._requester:
        cache._requester.kill()


def store_blocks(cache, *, is_pinned=False):
    sink = cache.create_sink("/file", 7, BLOCK_COUNT * BLOCK_SIZE)
    for number, block in enumerate(BLOCKS):
        sink.store_block(DENSE_SCAN, number * BLOCK_SIZE, block, 30 * BLOCK_SIZE, is_pinned=is_pinned)
    return sink


def test_holes_are_evicted_and_all_other_pages_requested(cache):
    store_blocks(cache)
    requests = [cache._take_request() for _ in range(3)]
    holes, ranges = ([each for request in requests for each in request[index]] for index in (1, 2))
    assert holes == [(0, PAGE_SIZE), (10 * BLOCK_SIZE, PAGE_SIZE), (BLOCK_COUNT * BLOCK_SIZE - PAGE_SIZE, PAGE_SIZE)]
    offsets, lengths = zip(*sorted(holes + ranges), strict=True)
    assert [sum(lengths[:index]) for index in range(len(lengths) + 1)] == [*offsets, BLOCK_COUNT * BLOCK_SIZE]


def test_late_fill_skips_the_blocks_that_its_reader_has_passed(cache):
    store_blocks(cache).discard_blocks(11 * BLOCK_SIZE + 1)
    assert cache._take_request()[2] == [(11 * BLOCK_SIZE, 8 * BLOCK_SIZE)]


def test_requests_are_answered_only_from_the_batch_of_their_content(cache):
    store_blocks(cache)
    cache._take_request()
    assert b"".join(cache.read_pages(7, 2 * BLOCK_SIZE - 3, 5)) == bytes([1, 1, 1, 2, 2])
    for arguments in [(8, BLOCK_SIZE, PAGE_SIZE), (7, 0, 2 * PAGE_SIZE), (7, 8 * BLOCK_SIZE - 1, 2)]:
        with pytest.raises(OSError, match="no stored range"):
            cache.read_pages(*arguments)


def test_pinned_pages_stay_mapped_until_their_release(cache, tmp_path):
    def get_mapped_size():
        mappings = psutil.Process(cache.requester_id).memory_maps()
        return sum(mapping.rss for mapping in mappings if mapping.path == str(tmp_path / "file"))

    sink = store_blocks(cache, is_pinned=True)
    cache.start()
    wait_until(lambda: get_mapped_size() == BLOCK_COUNT * BLOCK_SIZE - 3 * PAGE_SIZE)
    sink.unpin_blocks()
    wait_until(lambda: not get_mapped_size())


def test_requester_ends_a_batch_with_a_request_that_no_cached_page_can_answer(monkeypatch):
    def record_flags(descriptor, command, flags):
        calls.append(("flags", flags))

    calls = []
    monkeypatch.setattr(os, "posix_fadvise", lambda _, offset, length, advice: calls.append((advice, offset)))
    monkeypatch.setattr(fcntl, "fcntl", record_flags)
    monkeypatch.setattr(os, "preadv", lambda _, buffers, offset: calls.append(("read", offset, len(buffers[0]))))
    page_requester._request_ranges(-1, [(PAGE_SIZE, PAGE_SIZE), (BLOCK_SIZE, PAGE_SIZE)])
    requests = [(os.POSIX_FADV_WILLNEED, offset) for offset in (PAGE_SIZE, BLOCK_SIZE)]
    assert calls[-4:] == [*requests, ("flags", os.O_DIRECT), ("read", PAGE_SIZE, mmap.PAGESIZE)]
