"""A block counts after a power loss only if it was in the piece log before the restart, and is replayed."""

import pytest

from tests.history.checks.history import History
from tests.history.content import get_key
from tests.history.hosts.piece_logs import record_replayed_blocks
from tests.history.record import Recorder, load_events
from tests.history.test_checks import SCENARIO, HistoryBuilder


@pytest.mark.parametrize("is_logged", [True, False])
@pytest.mark.parametrize("is_replayed", [True, False])
def test_logged_block_needs_its_replay(tmp_path, is_logged, is_replayed):
    builder, server = HistoryBuilder(), "server-west-0"
    builder.events[0]["servers"] = [server]
    builder.add_write("new-500", 1, sites=["east"])
    builder.add_copy("new-500", "west", 1.5, 8)
    builder.add_fault("power-loss", 2.2, 8, server)
    builder.add_event(
        "logged_blocks", 7.9, 7.9, server=server, site="west", blocks=[(get_key("new-500"), [0])] * is_logged
    )
    if is_replayed:
        builder.add_copy("new-500", "west", 9.5)
    record_replayed_blocks(History(SCENARIO, builder.events), Recorder(tmp_path, "merger"))
    builder.events += load_events(tmp_path)
    assert builder.find_rules() == (set() if is_logged and is_replayed else {"unsynced_copy"})
