"""A worker with a low reserved rate buffers parts of blocks."""

import pytest

from costage.client.read.file import open_input
from costage.client.reservation_monitor import get_monitor
from costage.model.striping.geometry import BLOCK_SIZE
from tests.unit import test_input_file
from tests.unit.test_input_file import CONTENT, LAYOUT, count_sent_bytes

session = test_input_file.session


@pytest.fixture(autouse=True)
def reserve_low_rate(session, monkeypatch):
    monkeypatch.setattr(session, "key", object())
    get_monitor(session).rate = 0.4e6


def store_reserved_file(session, path, content):
    session.store_file(path, content)
    location = session.files[path].location
    session.set_location(path, location.content_id, location.size, location.replicas, is_reserved=True)


def test_first_read_does_not_fetch_its_whole_block(session):
    store_reserved_file(session, "/data/first", CONTENT)
    initial_size = count_sent_bytes(session)
    with open_input(session, "/data/first", timeout=20) as file:
        assert file.read(BLOCK_SIZE // 16) == CONTENT[: BLOCK_SIZE // 16]
        assert count_sent_bytes(session) - initial_size < BLOCK_SIZE


@pytest.mark.parametrize("read_size", [50_001, BLOCK_SIZE // 8, 300_001, 3 * BLOCK_SIZE])
@pytest.mark.parametrize("stopped_names", [(), LAYOUT.servers[:1]])
def test_scan_returns_exact_bytes(session, read_size, stopped_names):
    store_reserved_file(session, "/data/scanned", expected := CONTENT[: 7 * BLOCK_SIZE + 777])
    for name in stopped_names:
        session.run_coroutine(session.servers.stop_server(name))
    try:
        with open_input(session, "/data/scanned", timeout=20) as file:
            assert b"".join(iter(lambda: file.read(read_size), b"")) == expected
    finally:
        session.start_servers(stopped_names)
