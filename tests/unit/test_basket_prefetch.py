"""Locating and predicting the baskets of ROOT files."""

import random
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
import uproot

from costage.access.mount.basket_plan import BasketPlan
from costage.access.mount.basket_reader import BasketReader
from costage.access.mount.cache_policy import ScanDetector
from costage.access.mount.root_format import BASKET_TYPE, find_tree_name, load_baskets
from costage.client.reading import open_input
from costage.model.striping.geometry import PAGE_SIZE
from tests.unit.test_input_file import session  # noqa: F401

BRANCH_COUNT = 50
WINDOW_SIZE = 2**23


def write_tree(path, name, compression):
    with uproot.recreate(path, compression=compression) as file:
        tree = file.mktree(name, {"energy": "int64", "charge": "int8"})
        for size in range(100, 130):
            tree.extend({"energy": np.arange(size), "charge": np.ones(size)})
    return path.read_bytes()


def locate_baskets(content):
    name = find_tree_name(content, 0)
    return name and load_baskets(lambda offset, length: content[offset : offset + length], len(content), name)


@pytest.mark.parametrize("name", ["Events", "analysis/muons/Events"])
@pytest.mark.parametrize("compression", [None, uproot.ZLIB(1), uproot.LZMA(1), uproot.LZ4(1), uproot.ZSTD(1)])
def test_baskets_are_where_uproot_finds_them(tmp_path, name, compression):
    content = write_tree(tmp_path / "events.root", name, None)
    file = uproot.open(tmp_path / "events.root")
    # Unlike ROOT, uproot stores a tree's metadata uncompressed, so the test compresses it in place.
    key = file.key(name)
    start, end = key.fSeekKey + key.fKeylen, key.fSeekKey + key.fNbytes
    header, metadata = content[key.fSeekKey : start], uproot.compression.compress(content[start:end], compression)
    content = content[:start] + metadata.ljust(end - start) + content[end:]
    content = content.replace(header[:10], (key.fKeylen + len(metadata)).to_bytes(4) + header[4:10])
    expected = {
        (offset, length, branch.member("fBasketSeek")[0])
        for branch in file[name].branches
        for offset, length in zip(branch.member("fBasketSeek"), branch.member("fBasketBytes"), strict=True)
        if length
    }
    assert set(locate_baskets(content).tolist()) == expected


def test_damaged_file_gives_only_baskets_within_it(tmp_path):
    original, generator = write_tree(tmp_path / "events.root", "Events", uproot.ZLIB(1)), random.Random(0)
    for _ in range(1000):
        content = bytearray(original)
        for _ in range(50):
            content[generator.randrange(len(content))] = generator.choice([0, 1, 127, 255])
        for offset, length, _ in locate_baskets(bytes(content)).tolist():
            assert 0 < offset < offset + length <= len(content)


@pytest.fixture
def baskets():
    baskets = np.zeros(200 * BRANCH_COUNT, BASKET_TYPE)
    baskets["length"] = np.random.default_rng(0).integers(50_000, 150_000, len(baskets))
    baskets["offset"] = np.cumsum(baskets["length"]) - baskets["length"]
    baskets["branch"] = np.arange(len(baskets)) % BRANCH_COUNT
    return baskets


def list_pages(offset, length):
    return set(range(offset // PAGE_SIZE, -(-(offset + length) // PAGE_SIZE)))


def simulate_reads(baskets, ranges):
    """Read through a page cache. Return the number of misses, and the pages fetched for each page that was read."""
    plan = BasketPlan(baskets, 2**40)
    prefetched_pages, cached_pages, miss_count = set(), set(), 0
    for byte_range in ranges:
        pages = list_pages(*byte_range) - cached_pages
        cached_pages |= pages
        offset, end_offset = min(pages) * PAGE_SIZE, (max(pages) + 1) * PAGE_SIZE
        plan.read_size += end_offset - offset
        if pages <= prefetched_pages:
            plan.hit_size += end_offset - offset
        else:
            miss_count += 1
            plan.record_miss(offset, end_offset)
        while batch := plan.plan_batch(end_offset, WINDOW_SIZE):
            prefetched_pages.update(*(list_pages(*item) for item in batch))
    return miss_count, len(prefetched_pages | cached_pages) / len(cached_pages)


def test_only_the_used_branches_and_prefixes_are_prefetched(baskets):
    bodies = [(offset, length) for offset, length, branch in baskets.tolist() if branch in (3, 20, 41)]
    headers = [(offset, 100) for offset, _ in bodies]
    for ranges, max_ratio in (bodies, 1.1), (headers + bodies, 1.1), (headers, 2.0):
        miss_count, ratio = simulate_reads(baskets, ranges)
        assert miss_count <= 10
        assert ratio <= max_ratio


def test_random_reader_wastes_a_bounded_fraction(baskets):
    ranges = [(offset, length) for offset, length, _ in random.Random(0).sample(baskets.tolist(), 300)]
    assert simulate_reads(baskets, ranges)[1] <= 1.35


def test_scan_starts_at_the_beginning_or_after_a_long_run():
    detector = ScanDetector()
    assert [detector.record_read(number * 2**17, 2**17) for number in (0, 2, 1, 3, 100)] == [True] * 4 + [False]
    assert [detector.record_read(number * 2**20, 2**20) for number in range(50, 56)] == [False] * 4 + [True] * 2


def test_reads_from_block_servers_are_exact_and_rarely_block(session, tmp_path):  # noqa: F811
    def check_read(offset, length):
        assert b"".join(reader.read_chunks(file, offset, length)) == content[offset : offset + length]

    with uproot.recreate(tmp_path / "events.root", compression=None) as output:
        tree = output.mktree("Events", dict.fromkeys("abcd", "float64"))
        for seed in range(100):
            tree.extend(dict(zip("abcd", np.random.default_rng(seed).random((4, 3000 + seed)), strict=True)))
    content, branch = (tmp_path / "events.root").read_bytes(), uproot.open(tmp_path / "events.root")["Events/b"]
    session.store_file("/data/events.root", content)
    reader, file = BasketReader(2**22), open_input(session, "/data/events.root")
    with mock.patch.object(file, "read_ranges", wraps=file.read_ranges) as read_ranges:
        for offset, length in zip(branch.member("fBasketSeek"), branch.member("fBasketBytes"), strict=True):
            check_read(int(offset), int(length))
    assert 3 <= read_ranges.call_count <= 5
    generator = random.Random(0)
    offsets, lengths = generator.sample(range(len(content) + 10), 500), generator.sample(range(300_000), 500)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_read, offsets, lengths))
