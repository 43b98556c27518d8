"""A planted later version, in which a ban, a job state and a record are new."""

import pytest

from costage.model import versions
from costage.model.errors import ConflictError, InternalError, NewerStateError, ProtocolError
from costage.model.identity import Identity
from costage.model.jobs import JobState, JobStatus
from costage.model.records import ClusterVersion, Maintenance, UserPolicy
from costage.model.state import ClusterState
from costage.protocol.api.admin_api import SetClusterVersion, SetUserPolicy
from costage.protocol.rpc.base import get_request_path
from costage.store import codec
from costage.store.log.deltas import LoggedState
from costage.store.log.disk_log import DiskLog
from tests.unit.test_broker_storage import Cluster

VERSION = versions.LATEST_VERSION
ADMIN = Identity("admin", is_admin=True)
BAN = UserPolicy("ada", ban_reason="abuse")


@pytest.fixture
def later_release(monkeypatch):
    monkeypatch.setitem(versions.ADDITIONS, VERSION + 1, {"UserPolicy.ban_reason", "JobState.REVOKED", "Maintenance"})
    for module in ("model.versions", "broker.leader.cluster_version"):
        monkeypatch.setattr(f"costage.{module}.LATEST_VERSION", VERSION + 1)


@pytest.mark.parametrize("change", [BAN, JobStatus(1, JobState.REVOKED), Maintenance("mover", 1.0)])
def test_addition_enters_the_state_only_from_its_version_on(later_release, change):
    (state := ClusterState()).apply(ClusterVersion(version=VERSION))
    state.check_version([UserPolicy("ada"), JobStatus(1, JobState.RUNNING)])
    with pytest.raises(InternalError, match=f"needs cluster version {VERSION + 1}"):
        state.check_version([change])
    state.apply(ClusterVersion(version=VERSION + 1))
    state.check_version([change])


def test_only_a_request_with_an_addition_has_a_path_that_the_previous_release_refuses(later_release):
    assert get_request_path(SetUserPolicy(UserPolicy("ada"))) == f"/v{versions.BASE_VERSION}/SetUserPolicy"
    assert get_request_path(SetUserPolicy(BAN)) == f"/v{VERSION + 1}/SetUserPolicy"


def test_broker_refuses_an_addition_until_the_version_advances_and_never_lowers_it(later_release):
    core = Cluster().core
    with pytest.raises(ConflictError, match="costage admin upgrade"):
        core.receive_request(0.0, ADMIN, SetUserPolicy(BAN))
    with pytest.raises(ConflictError, match="lacks cluster version"):
        core.handle_request(0.0, ADMIN, SetClusterVersion(VERSION + 2))
    for version in (VERSION + 1, VERSION):
        assert core.handle_request(0.0, ADMIN, SetClusterVersion(version)) == VERSION + 1


async def test_agent_refuses_and_keeps_a_disk_of_a_later_version(tmp_path):
    (logged := LoggedState()).state.apply(ClusterVersion(version=VERSION + 1))
    (disk := DiskLog(tmp_path / "state")).save_checkpoint(logged, is_full=True)
    with pytest.raises(NewerStateError, match=f"cluster version {VERSION + 1}, but costage {versions.RELEASE}"):
        await disk.load()
    disk.close()
    assert (tmp_path / "state").exists()


def test_corrupt_version_byte_does_not_pass_for_a_later_release():
    with pytest.raises(ProtocolError, match="unsupported control state version"):
        codec.decode_value(bytes([VERSION + 1]) + codec.encode_value([])[1:], list)
