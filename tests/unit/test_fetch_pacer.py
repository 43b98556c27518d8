"""The pacing of a process's first fetches from a site."""

import asyncio
import time
from unittest import mock

from msgspec.structs import replace

from costage.client.read.file import open_input
from costage.transfer.read.pacer import FetchPacer
from tests.unit import test_input_file
from tests.unit.test_input_file import CONTENT, LAYOUT

session = test_input_file.session


async def test_queued_fetches_leave_by_deadline_unless_they_are_cancelled():
    sent_fetches = asyncio.Queue()
    pacer = FetchPacer(1e6, sent_fetches.put_nowait)
    fetches = [mock.Mock(length=50_000, needed_at=each, read=mock.Mock(deadline_shift=0)) for each in (9, 3, 1, 2)]
    with mock.patch("costage.transfer.read.pacer.time", **{"monotonic.return_value": time.monotonic()}):
        for fetch in fetches:
            pacer.add_fetch(fetch)
    del pacer.queued_fetches[fetches[3]]
    assert [(await sent_fetches.get()).needed_at for _ in range(3)] == [9, 1, 3]


async def test_first_fetches_are_spread_but_later_ones_use_the_rate_that_was_saved():
    sent_fetches, start_time, sent_counts = [], time.monotonic(), []
    pacer = FetchPacer(1e6, sent_fetches.append)
    for delay in (0.0, 1.0):
        with mock.patch("costage.transfer.read.pacer.time", **{"monotonic.return_value": start_time + delay}):
            pacer.queued_fetches.clear()
            pacer._release_fetches()
            for _ in range(4):
                pacer.add_fetch(mock.Mock(length=40_000, needed_at=0, read=mock.Mock(deadline_shift=0)))
        sent_counts.append(len(sent_fetches))
    assert sent_counts == [1, 5]


def test_paced_read_keeps_to_its_share_and_fails_over(session, monkeypatch):
    call_agent, shares = session.call, {"east": (4 * len(CONTENT), 2)}
    monkeypatch.setattr(session, "key", object())
    monkeypatch.setattr(session, "call", lambda request, timeout: replace(call_agent(request, 1), link_shares=shares))
    session.run_coroutine(session.servers.stop_server(LAYOUT.servers[1]))
    try:
        started_at = time.monotonic()
        assert open_input(session, "/data/large", timeout=20).read() == CONTENT
        assert time.monotonic() - started_at > 0.45
    finally:
        session.start_servers([LAYOUT.servers[1]])
