"""A damaged copy of the control state loads as a state that the cluster had, or not at all."""

import contextlib
import copy
import random
import sqlite3

import pytest

from costage.store.log import deltas as log
from costage.store.log.disk_log import DiskLog
from tests.unit.test_control_state import dump_state, encode_next_entry, generate_change


@pytest.fixture
def states(tmp_path, monkeypatch):
    """Write `tmp_path / "state"`, and return the state after each sequence number."""
    monkeypatch.setattr(log, "CHECKPOINT_DELTA_COUNT", 7)
    generator, logged = random.Random(0), log.LoggedState()
    states = [copy.deepcopy(dump_state(logged.state))]
    with contextlib.closing(DiskLog(tmp_path / "state")) as disk:
        for _ in range(30):
            logged.apply_entry(data := encode_next_entry(logged, [generate_change(generator)]))
            disk.append_entry(logged, data)
            states.append(copy.deepcopy(dump_state(logged.state)))
    return states


async def load_state(path):
    with contextlib.closing(DiskLog(path)) as disk:
        return await disk.load()


async def test_no_flipped_bit_or_zeroed_page_gives_another_state(tmp_path, states):
    content, path = (tmp_path / "state").read_bytes(), tmp_path / "damaged"
    # The page headers have the cell counts, which decide how many rows SQLite returns.
    offsets = [start + index for start in range(0, len(content), 4096) for index in range(8)]
    offsets += random.Random(0).sample([offset for offset, value in enumerate(content) if value], 200)
    damages = [(offset, bytes([content[offset] ^ bit])) for offset in offsets for bit in (1, 2)]
    for offset, data in damages + [(offset, bytes(4096)) for offset in range(0, len(content), 4096)]:
        path.write_bytes(content[:offset] + data + content[offset + len(data) :])
        logged = await load_state(path)
        assert dump_state(logged.state) == states[logged.position.sequence], offset


async def test_copy_of_an_earlier_release_loads_and_takes_further_checkpoints(tmp_path, states):
    with contextlib.closing(sqlite3.connect(path := tmp_path / "state")) as connection:
        connection.execute("PRAGMA user_version = 0")
    with contextlib.closing(DiskLog(path)) as disk:
        disk.save_checkpoint(await disk.load(), is_full=False)
    assert dump_state((await load_state(path)).state) == states[-1]
