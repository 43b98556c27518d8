"""A damaged local database gives the stored answer or is discarded; it never gives another answer."""

import asyncio
import contextlib
import random
import resource
import shutil
import signal
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from costage.model.errors import UnavailableError
from costage.model.segments import ArchiveFile, CatalogSegment, Segment
from costage.model.state import ClusterState
from costage.store.catalog.index import open_catalog
from costage.store.catalog.segment_store import SegmentStore, compute_segment_id
from costage.store.codec import encode_value
from costage.store.peers import PeerClient

PAGE_SIZE = 4096
PATHS = [f"/data/run/{index:04}" for index in range(200)]
INDEX_NAME = "catalog-v1.sqlite"


def read_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return path.read_bytes()


def iterate_damaged_copies(content, flip_count=150):
    """Yield `content` with each page zeroed, and with flipped bits in its used bytes and in each page's cell count."""
    generator, page_offsets = random.Random(0), range(0, len(content), PAGE_SIZE)
    for offset in page_offsets:
        yield content[:offset] + bytes(PAGE_SIZE) + content[offset + PAGE_SIZE :]
    offsets = generator.sample([offset for offset, byte in enumerate(content) if byte], flip_count)
    flips = [(offset, 1 << generator.randrange(8)) for offset in offsets]
    for offset, mask in flips + [(each + 4, content[each + 4] & -content[each + 4]) for each in page_offsets]:
        yield content[:offset] + bytes([content[offset] ^ mask]) + content[offset + 1 :]


def build_segment(paths, index=0):
    files = tuple(
        ArchiveFile(path, 1000 + number, "adler32:00000002", "T1", number) for number, path in enumerate(paths)
    )
    segment = Segment(files, tuple(range(7, 7 + len(files))))
    return CatalogSegment(compute_segment_id(encode_value(segment)), index * 10**5, len(files), index), segment


def query_catalog(catalog):
    return (
        catalog.find_files(PATHS),
        catalog.get_files(range(len(PATHS))),
        catalog.scan_file_ids("/data/", "/data0", 1000),
        catalog.find_columns(range(len(PATHS))).rows.tolist(),
        catalog.outputs.scan_outputs("/", "0", 10),
        catalog.list_jobs(None, None, (), 10),
    )


def test_damaged_catalog_index_never_changes_an_answer(tmp_path):
    (catalog := open_catalog(tmp_path)).load_segment(*build_segment(PATHS))
    expected, contents = query_catalog(catalog), {path.name: read_database(path) for path in tmp_path.glob("*.sqlite")}
    detected_count, directory = 0, tmp_path / "damaged"
    for damaged in iterate_damaged_copies(contents[INDEX_NAME]):
        directory.mkdir()
        for name, content in (contents | {INDEX_NAME: damaged}).items():
            (directory / name).write_bytes(content)
        if (catalog := open_catalog(directory)).segments:
            with contextlib.suppress(UnavailableError):
                assert query_catalog(catalog) == expected
        detected_count += not catalog.segments
        shutil.rmtree(directory)
    assert detected_count > 100


async def test_index_that_is_damaged_while_it_is_open_is_rebuilt(tmp_path):
    record, segment = build_segment(PATHS)
    (catalog := open_catalog(tmp_path)).load_segment(record, segment)
    expected, content = query_catalog(catalog), read_database(tmp_path / INDEX_NAME)
    (state := ClusterState()).apply(record)
    (segments := SegmentStore(tmp_path / "segments", "east", PeerClient(None, []))).write_segment(encode_value(segment))
    catalog, is_current = open_catalog(tmp_path), asyncio.Event()
    task = asyncio.create_task(segments.maintain_catalog(catalog, state, is_current.set))
    await is_current.wait()
    is_current.clear()
    with (tmp_path / INDEX_NAME).open("r+b") as file:
        file.write(content.replace(PATHS[7].encode(), b"/data/run/000?"))
    for _ in range(2):
        with pytest.raises(UnavailableError, match="corrupt"):
            catalog.get_file(PATHS[7])
    await asyncio.wait_for(is_current.wait(), 30)
    task.cancel()
    assert query_catalog(catalog) == expected


def test_concurrent_load_is_no_corruption(tmp_path):
    catalog, segments = open_catalog(tmp_path), [build_segment([path], index) for index, path in enumerate(PATHS)]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: [catalog.load_segment(*each) for each in segments])
        while not future.done():
            catalog.scan_file_ids("/", "0", 1000)
        future.result()
    assert [file.path for file in catalog.scan_files("/", "0", 1000)] == PATHS


def test_failed_write_keeps_the_index(tmp_path):
    (catalog := open_catalog(tmp_path)).load_segment(*build_segment(PATHS))
    second = build_segment([f"/other/{index:0100}" for index in range(5000)], 1)
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (500_000, limits[1]))
    try:
        with pytest.raises(UnavailableError, match="cannot use"):
            catalog.load_segment(*second)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert len(catalog.find_files(PATHS)) == len(PATHS)
    catalog.load_segment(*second)
    assert len(catalog.scan_file_ids("/", "0", 10_000)) == len(PATHS) + 5000
