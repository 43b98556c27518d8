"""A change through the gateway needs evidence that its client waited after the name's latest change."""

import asyncio
import socket
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from aiohttp import HttpVersion11

from costage.access.gateway import callers
from costage.client.session import Session
from costage.model.errors import CostageError
from costage.protocol.api.user_api import RemoveOutput
from costage.protocol.rpc.base import GetRevision
from costage.protocol.rpc.conditions import ChangeTracker, RevisionCache

PATH = "/outputs/demo/a"


@pytest.mark.parametrize("has_later_save", [False, True])
async def test_change_does_not_undo_a_save_just_after_its_clients_unseen_departure(monkeypatch, has_later_save):
    def call_agent(address, message, timeout):
        if isinstance(message, GetRevision):
            return tracker.get_revision(time.monotonic())
        tracker.check_condition(time.monotonic(), message.condition, [PATH])
        return "committed"

    async def handle_delete(request):
        await asyncio.sleep(0.1)
        if has_later_save:
            tracker.record_changes(time.monotonic(), [PATH])
        return await asyncio.to_thread(session._call_conditionally, "agent:1", RemoveOutput(PATH), 30)

    monkeypatch.setattr(callers, "_MAX_SILENCE", 60)
    tracker, session = ChangeTracker(1, 0), Session.__new__(Session)
    session._cluster = SimpleNamespace(rpc_client=SimpleNamespace(revisions=RevisionCache()))
    session._call_agent = call_agent
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as connection,
    ):
        client.send(b"DELETE")

        def reset_connection(probe):
            """The client's host answers a probe for a connection that it has closed."""
            connection.shutdown(socket.SHUT_RDWR)

        transport = SimpleNamespace(
            is_closing=lambda: False, get_extra_info=lambda _: connection, write=reset_connection
        )
        request = MagicMock(transport=transport, version=HttpVersion11)
        request.__getitem__.return_value.session = session
        reply = callers.require_waiting_client(handle_delete)(request)
        if has_later_save:
            with pytest.raises(CostageError, match="closed its connection"):
                await reply
        else:
            assert await reply == "committed"
