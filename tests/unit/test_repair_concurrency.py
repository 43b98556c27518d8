from unittest.mock import MagicMock

import pytest

from costage.agent.storage import copies
from costage.model.records import Replica, ReplicaState
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.management import CopyResult


@pytest.mark.parametrize(("duration", "expected_count"), [(25.0, 1), (0.1, 5)])
def test_repairs_over_a_link_overlap_only_if_it_has_proved_fast(duration, expected_count):
    index, poller = MagicMock(site="east"), MagicMock(servers=range(5))
    index.get_replica = lambda file_id: Replica(file_id, "east", ReplicaState.DAMAGED, 1, 1, 10**7, file_id, True)
    scheduler = copies.CopyScheduler(MagicMock(), index, MagicMock(), poller, *(MagicMock() for _ in range(4)))
    scheduler._choose_coordinator = scheduler._list_sources = scheduler._build_request = MagicMock()
    queue = copies._Queue("west", RequestClass.REPAIR, True)
    queue.waiting.update(dict.fromkeys(range(10)))
    for file_id in queue.waiting:
        scheduler.request_copy(file_id)
    for now in (0.0, 0.05):
        scheduler._drain_queue(now, queue, 1e10, 1.0)
    (copy,) = scheduler._copies.values()
    scheduler._handle_reply(copy, next(iter(copy.call_ids)), duration, CopyResult([]))
    scheduler._drain_queue(duration, queue, 1e10, 1.0)
    assert queue.active_count == expected_count


@pytest.mark.parametrize(("size", "expected_count"), [(10**7, 12), (10**9, 4)])
def test_few_large_files_are_rebuilt_at_once(size, expected_count):
    index, poller = MagicMock(site="east"), MagicMock(servers=range(12))
    index.get_replica = lambda file_id: Replica(file_id, "east", ReplicaState.SEALED, 1, 1, size, file_id, False)
    scheduler = copies.CopyScheduler(MagicMock(), index, MagicMock(), poller, *(MagicMock() for _ in range(4)))
    scheduler._choose_coordinator = scheduler._list_sources = scheduler._build_request = MagicMock()
    queue = copies._Queue("east", RequestClass.REPAIR, False)
    queue.waiting.update(dict.fromkeys(range(20)))
    for file_id in queue.waiting:
        scheduler.request_copy(file_id)
    scheduler._drain_queue(0.0, queue, 1e10, 1.0)
    assert queue.active_count == expected_count
