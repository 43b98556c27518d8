import asyncio
import os

import pytest

from costage.model.state import ClusterState
from costage.store.catalog.index import Catalog
from costage.store.catalog.segment_store import SegmentStore
from costage.store.peers import PeerClient


@pytest.fixture
def segments(tmp_path):
    return SegmentStore(tmp_path, "east", PeerClient(None, []))


async def run_maintenance_pass(segments):
    pass_count = 0

    def handle_pass_start():
        nonlocal pass_count
        if (pass_count := pass_count + 1) == 2:
            raise asyncio.CancelledError
        segments.request_update()

    with pytest.raises(asyncio.CancelledError):
        await segments.maintain_catalog(Catalog(), ClusterState(), handle_pass_start)


async def test_no_segment_is_deleted_before_the_checkpoint_is_known(segments, tmp_path):
    page_id, unreferenced_id = map(segments.write_segment, [b"pages", b"unreferenced"])
    for path in tmp_path.iterdir():
        os.utime(path, (0, 0))
    await run_maintenance_pass(segments)
    assert set(os.listdir(tmp_path)) == {page_id, unreferenced_id}
    segments.retain_page_segments([page_id])
    await run_maintenance_pass(segments)
    assert os.listdir(tmp_path) == [page_id]


async def test_retention_of_a_page_segment_starts_when_it_is_replaced(segments, tmp_path):
    old_id, new_id = map(segments.write_segment, [b"old", b"new"])
    os.utime(tmp_path / old_id, (0, 0))
    for segment_id in (old_id, new_id):
        segments.retain_page_segments([segment_id])
        await run_maintenance_pass(segments)
    assert set(os.listdir(tmp_path)) == {old_id, new_id}
