"""A fast reader verifies the blocks of its read-ahead itself, here at any rate."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from costage.client.read.file import open_input
from costage.model.striping.geometry import BLOCK_SIZE
from costage.transfer.read.parts import Part
from tests.block_servers import flip_byte
from tests.unit import test_input_file
from tests.unit.test_input_file import CONTENT, LAYOUT

session = test_input_file.session


@pytest.mark.parametrize("thread_count", [1, 4])
def test_corrupt_deferred_block_is_never_returned(session, monkeypatch, thread_count):
    get_verified_data, deferred_numbers = Part.get_verified_data, set()

    def record_deferral(part):
        deferred_numbers.update([part.block_number] if part.deferred_reply else [])
        return get_verified_data(part)

    monkeypatch.setattr("costage.client.read.window._MIN_DEFERRAL_RATE", 0)
    monkeypatch.setattr(Part, "get_verified_data", record_deferral)
    monkeypatch.setattr(session, "key", object())
    key = session.store_file(path := f"/data/corrupt{thread_count}", CONTENT)
    for number in (corrupt_numbers := range(0, 40, LAYOUT.data_count + 1)):
        flip_byte(session.servers.get_piece_path(LAYOUT.get_server(key.content_id, number), key), key, number)
    with open_input(session, path, timeout=20) as file, ThreadPoolExecutor(thread_count) as pool:
        length = BLOCK_SIZE // 4
        assert b"".join(pool.map(lambda offset: file.pread(offset, length), range(0, len(CONTENT), length))) == CONTENT
    assert deferred_numbers.intersection(corrupt_numbers)


def test_deferred_blocks_are_operands_of_reconstructions(session, monkeypatch):
    monkeypatch.setattr("costage.client.read.window._MIN_DEFERRAL_RATE", 0)
    with open_input(session, "/data/large", timeout=20) as file:
        assert file.read(BLOCK_SIZE) == CONTENT[:BLOCK_SIZE]
        session.run_coroutine(session.servers.stop_server(LAYOUT.servers[2]))
        try:
            assert file.read() == CONTENT[BLOCK_SIZE:]
        finally:
            session.start_servers([LAYOUT.servers[2]])
