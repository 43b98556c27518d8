"""A client's location cache against an agent's lookup service."""

import asyncio
import math
import queue
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from costage.agent.lookups import LookupService
from costage.client.read.locations import Locator, RemoteFile
from costage.model.errors import UnavailableError
from costage.model.identity import Identity
from costage.model.records import (
    Capability,
    ClusterMap,
    FileInfo,
    FileLocation,
    Replica,
    ReplicaState,
    Server,
    ServerState,
)
from costage.model.state import ClusterState
from costage.model.striping.domains import build_layout
from costage.protocol.api.user_api import LocatedFile, Locations
from costage.protocol.auth.capabilities import load_authority
from costage.protocol.auth.pki import create_security_directory
from costage.testbed import wait_until

FILE = FileInfo(0, "/data/a", 2**30, 7, "adler32:00000001", "T1")


@pytest.fixture
def state():
    state = ClusterState()
    for layout_id, site in enumerate(("east", "west"), start=1):
        names = [f"{site}-{index}" for index in range(40)]
        for name in names:
            state.apply(Server(name, site, "127.0.0.1:1", 2**40, 1e9, name))
        state.apply(build_layout(layout_id, site, dict.fromkeys(names, 2**40)))
        state.apply(Replica(0, site, ReplicaState.SEALED, layout_id, layout_id, FILE.size, FILE.content_id))
    return state


@pytest.fixture
def locate_file(state, tmp_path):
    """Return a function that looks the file up at `east`, and returns it with the size of the reply."""
    create_security_directory(tmp_path, [])
    follower = SimpleNamespace(state=state, may_be_old=False, namespace=SimpleNamespace(get_file=lambda path: FILE))
    config, authority = SimpleNamespace(get_distance=lambda *sites: 0.0), load_authority(tmp_path)
    capability = authority.issue_service_capability("agent")
    authority.issue_capability = lambda claims: capability
    service, replies = LookupService(config, follower, None, authority, MagicMock(), dict, None, MagicMock()), []

    def call_agent(request, timeout):
        replies.append(msgspec.msgpack.encode(asyncio.run(service.locate_files(Identity("alice"), request))))
        return msgspec.msgpack.decode(replies[-1], type=Locations)

    locator = Locator(SimpleNamespace(site="east", job_id=None, call=call_agent), MagicMock(), MagicMock(), MagicMock())

    def locate_file():
        locator._locate_files([file := RemoteFile(FILE.path)])
        return file, len(replies[-1])

    return locate_file


def list_layouts(file):
    return [replica.layout for replica in file.source.replicas]


def test_layout_is_sent_again_only_after_it_changes(state, locate_file):
    (_, first_size), (file, second_size) = locate_file(), locate_file()
    assert list_layouts(file) == [state.layouts[1], state.layouts[2]]
    assert second_size < first_size / 5
    state.apply(replace(state.layouts[1], rows=state.layouts[1].rows[::-1]))
    for _ in range(2):
        assert list_layouts(locate_file()[0]) == [state.layouts[1], state.layouts[2]]


def test_location_expires_early_while_the_local_replica_is_unreachable(state, locate_file):
    for server_state, expected_site, expected_age in (("unreachable", "west", 5), ("up", "east", 60)):
        for name in state.layouts[1].get_row(FILE.content_id, 0)[:3]:
            state.apply(replace(state.servers[name], state=ServerState(server_state)))
        started_at, (file, _) = time.monotonic(), locate_file()
        assert list_layouts(file)[0].site == expected_site
        assert started_at <= file.expires_at - expected_age <= time.monotonic()


def test_open_needs_a_successful_lookup_that_was_sent_within_the_lookup_lifetime(monkeypatch):
    def call_agent(request, timeout):
        if (reply_time := reply_times.get()) is None:
            raise UnavailableError("no agent answers")
        clock.monotonic = lambda: reply_time
        located = LocatedFile(FILE.path, "", FileLocation(1, 1, b"", ()), is_reserved=False)
        return Locations([located], ClusterMap({}, {}), Capability(b"", b"", math.inf))

    def open_file(opened_at, reply_time):
        clock.monotonic = lambda: opened_at
        file = locator.start_lookup([FILE.path], 0.0)
        assert not locator.wait_for_answer(file, opened_at, 0)
        reply_times.put(reply_time)
        wait_until(lambda: not locator._queues)
        return file

    reply_times, clock = queue.SimpleQueue(), SimpleNamespace(time=time.time)
    monkeypatch.setattr("costage.client.read.locations.time", clock)
    locator = Locator(SimpleNamespace(site="east", job_id=None, call=call_agent), MagicMock(), MagicMock(), MagicMock())
    assert locator.wait_for_answer(open_file(0.0, 0.0), 0.0, 0)
    for opened_at in (10.0, 10.5, 20.0):
        assert not open_file(opened_at, None).is_confirmed(opened_at)
    assert locator.wait_for_answer(open_file(30.0, 40.0), 30.0, 0)
    assert locator.wait_for_answer(open_file(40.0, 40.0), 40.0, 0)
