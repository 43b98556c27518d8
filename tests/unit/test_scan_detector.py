"""Which reads count as a forward scan, and what the mount puts into the page cache for it."""

import itertools
import random
from types import SimpleNamespace

import pytest

from benchmarks.goodput.access import iterate_scan_requests
from costage.access.mount.page_cache import PageCacheSink
from costage.client.read.scan import MAX_SCAN_COUNT, Access, ScanDetector
from costage.model.striping.geometry import BLOCK_SIZE

FILE_SIZE = 2 * 10**9
RATE = 50e6


def record_reads(detector, ranges):
    """Return for each range whether a scan exists after it."""
    results = []
    for offset, length in ranges:
        detector.record_access(0.0, Access(offset, offset + length, length))
        results.append(bool(detector.scans))
    return results


def list_sparse_ranges(coverage, size=FILE_SIZE // 8):
    return list(itertools.chain(*iterate_scan_requests("seed", size, coverage)))


@pytest.mark.parametrize(("start", "expected_index"), [(0, 0), (FILE_SIZE // 2, 1)])
def test_sequential_reader_gets_read_ahead_from_its_first_request_or_inside_a_file_its_second(start, expected_index):
    ranges = [(start + index * BLOCK_SIZE, BLOCK_SIZE) for index in range(4)]
    assert record_reads(ScanDetector(FILE_SIZE), ranges).index(True) == expected_index


@pytest.mark.parametrize("coverage", [0.1, 0.35, 0.5])
def test_sparse_reader_is_a_scan_from_its_fourth_read_at_the_rate_of_its_span(coverage):
    detector = ScanDetector(FILE_SIZE)
    assert all(record_reads(detector, list_sparse_ranges(coverage))[3:])
    assert detector.scans[0].needs_span
    assert detector.scans[0].coverage == pytest.approx(coverage, rel=0.02)


def test_sparse_vector_reader_needs_no_span():
    detector = ScanDetector(FILE_SIZE)
    assert detector.record_access(0.0, Access(5000, 30 * 10**6, 10**7, range_count=170))
    assert not detector.scans[0].needs_span


def test_scan_survives_reads_of_an_index_and_ends_with_random_reads():
    detector, ranges = ScanDetector(FILE_SIZE), list_sparse_ranges(0.35)
    record_reads(detector, ranges[:10])
    (scan,) = detector.scans
    record_reads(detector, itertools.chain(*((each, (FILE_SIZE - 5000, 100)) for each in ranges[10:])))
    assert detector.scans == [scan] and scan.position == sum(ranges[-1])
    offsets = random.Random(0).sample(range(0, FILE_SIZE, 10**6), 1000)
    assert not any(record_reads(detector, [(offset, 10**6) for offset in offsets if offset])[20:])


def test_large_random_reads_of_a_short_file_are_no_scan():
    offsets = random.Random(0).sample(range(70 * 10**6), 500)
    assert not any(record_reads(ScanDetector(75 * 10**6), [(offset, 2**22) for offset in offsets]))


def test_reads_that_are_several_seeks_apart_are_no_scan():
    assert not any(record_reads(ScanDetector(FILE_SIZE), [(index * 10**7, 30_000) for index in range(100)]))


@pytest.mark.parametrize("coverage", [0.1, 0.35, 1.0])
def test_holes_in_the_page_cache_keep_the_scan_near_its_reader_with_few_requests(coverage):
    def store_pages(pages):
        if pages.data:
            hole_sizes.update([divmod(pages.offset, BLOCK_SIZE)])
            sink.record_range(pages.offset, pages.end)

    detector, hole_sizes, block = ScanDetector(FILE_SIZE), {}, bytes(BLOCK_SIZE)
    sink = PageCacheSink(SimpleNamespace(store_pages=store_pages), "/data/a", 1, FILE_SIZE)
    ranges, request_count, stored_count, scan = list_sparse_ranges(coverage, FILE_SIZE // 2), 0, 0, None
    for offset, length in ranges:
        blocks = range(offset // BLOCK_SIZE, (offset + length - 1) // BLOCK_SIZE + 1)
        if all(max(offset - number * BLOCK_SIZE, 0) >= hole_sizes.get(number, BLOCK_SIZE) for number in blocks):
            continue
        request_count += 1
        unseen_span = sink.count_stored_size(scan.position, offset) if scan else 0
        known_scan = scan if blocks[0] < stored_count else None
        scan = detector.record_access(0.0, Access(offset, offset + length, length), known_scan, unseen_span)
        assert not stored_count or stored_count - blocks[0] >= 30
        while scan and stored_count < blocks[0] + 96:
            sink.store_block(scan, stored_count * BLOCK_SIZE, block, 95 * BLOCK_SIZE)
            stored_count += 1
    assert request_count < len(ranges) / 8
    assert scan.coverage == pytest.approx(coverage, rel=0.4)


@pytest.mark.parametrize("reads_per_turn", [1, 5, 40])
@pytest.mark.parametrize("scan_count", [2, 3, MAX_SCAN_COUNT])
def test_interleaved_scans_are_all_followed_and_share_the_rate(scan_count, reads_per_turn):
    detector, length, results = ScanDetector(FILE_SIZE), 1 << 17, []
    for turn, region, index in itertools.product(range(40), range(scan_count), range(reads_per_turn)):
        offset = region * FILE_SIZE // scan_count + (turn * reads_per_turn + index) * length
        results.append(detector.record_access(0.0, Access(offset, offset + length, length)))
    assert all(results[len(results) // 2 :])
    assert len(detector.scans) == detector.count_interleaved_scans(results[-1]) == scan_count


def test_scan_ends_once_only_another_has_moved_for_some_time():
    detector = ScanDetector(FILE_SIZE)
    record_reads(detector, [(start + index * BLOCK_SIZE, BLOCK_SIZE) for start in (0, 2**30) for index in range(2)])
    _, scan = detector.scans
    assert detector.count_interleaved_scans(scan) == 1
    detector.record_access(5.0, Access(scan.position, scan.position + 1, 1))
    assert detector.scans == [scan]


def test_random_reads_of_many_readers_are_no_scan():
    detector, generator = ScanDetector(75 * 10**6), random.Random(0)
    for index in range(4000):
        offset = generator.randrange(74 * 10**6)
        assert not detector.record_access(0.0, Access(offset, offset + 30_000, 30_000), reader=index % 40)
