"""The leader commits only what every follower can decode."""

import pytest

from costage.model.errors import IntegrityError
from costage.model.records import RecallCompletion
from costage.model.state import Delta
from costage.store import log
from costage.store.codec import encode_value
from costage.store.log_writer import LogWriter


async def test_undecodable_delta_fails_without_a_transaction():
    writer = LogWriter(None, log.LoggedState(), log.LogStatus(), "b", 1)
    with pytest.raises(IntegrityError, match="Expected `int`, got `bool`"):
        await writer.commit_changes([RecallCompletion(True, 1.0)], 0.0)


def test_boolean_width_of_an_earlier_release_loads_from_deltas_and_pages():
    grant = {"type": "TaskGrant", "job_id": 1, "version": 2, "width": True, "ready_tasks": b""}
    entry = encode_value(log.LogEntry(log.Position().digest, Delta(1, 1, 0.0, [grant])))
    pages = {"TaskGrant/000000000000": encode_value([grant | {"job_id": 2}])}
    grants = log.load_image(log.Image(log.Checkpoint(), pages, [entry])).state.task_grants
    assert [repr(grant.width) for grant in grants.values()] == ["1", "1"]
