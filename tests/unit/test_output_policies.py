"""Group directories and `output_lifetime`, on a broker core."""

import contextlib
import itertools

import pytest
from msgspec.structs import replace

from costage.broker.names import expiry
from costage.model.config import UserConfig
from costage.model.errors import AccessDeniedError, QuotaExceededError, UsageError
from costage.model.identity import Identity
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.tape_api import ArchiveOutputs
from costage.protocol.api.upload_api import CommitUpload, ReserveUpload, UploadSpec
from costage.protocol.api.user_api import GetQuota, RemoveOutput, RenameOutput, SetShare
from tests.unit.test_broker_storage import CHECKSUM, SERVICE, Cluster

ADA, BOB = Identity("ada", groups=("/higgs",)), Identity("bob", groups=("higgs", "/cms/top"))
PATH = "/outputs/higgs/result"
LIFETIME = 100.0
upload_ids = itertools.count()


@pytest.fixture
def cluster():
    return Cluster()


def save_output(cluster, identity, path, size=1000):
    spec = UploadSpec(str(next(upload_ids)), path, size, True, "east")
    replicas = cluster.send_request(ReserveUpload(spec), identity).replicas
    cluster.send_request(CommitUpload(spec, CHECKSUM, True, replicas), identity)


def can_read(cluster, identity, path):
    return cluster.core.context.add_granted_paths(identity).can_read(path)


def test_members_write_and_read_their_groups_directory_and_pay_for_their_own_files(cluster):
    save_output(cluster, ADA, PATH)
    save_output(cluster, BOB, "/outputs/cms/top/result", 10)
    assert can_read(cluster, BOB, PATH) and not can_read(cluster, Identity("eve"), PATH)
    outsiders = [Identity("eve"), Identity("eve", groups=("/higgs/sub", "/", "..", "/higgs2"))]
    for identity in [*outsiders, replace(BOB, scopes=("storage.read:/",))]:
        with pytest.raises(AccessDeniedError):
            cluster.send_request(RemoveOutput(PATH), identity)
    for identity, path in [
        (BOB, "/outputs/cms/result"),
        (Identity("eve", groups=(".snapshots",)), "/outputs/.snapshots/a/b"),
    ]:
        with pytest.raises(AccessDeniedError):
            save_output(cluster, identity, path)
    with pytest.raises(AccessDeniedError, match="quota of ada"):
        cluster.send_request(RenameOutput(PATH, "/outputs/bob/result", False), BOB)
    with pytest.raises(UsageError, match="belongs to a group"):
        cluster.send_request(SetShare(PATH, "user eve", True), BOB)
    cluster.call(SetUserPolicy(UserPolicy("bob", output_quota=600)), SERVICE)
    with pytest.raises(QuotaExceededError):
        save_output(cluster, BOB, PATH)
    save_output(cluster, BOB, PATH, 500)
    assert [cluster.call(GetQuota(), each).output_size for each in (ADA, BOB)] == [0, 510]


@pytest.mark.parametrize("evidence", ["output", "share", "configuration"])
def test_group_gets_nothing_of_a_user_with_its_name(cluster, evidence):
    user = Identity("higgs")
    save_output(cluster, user, PATH)
    assert not can_read(cluster, ADA, PATH)
    with pytest.raises(AccessDeniedError):
        cluster.send_request(RemoveOutput(PATH), ADA)
    if evidence == "share":
        cluster.send_request(SetShare("/outputs/higgs", "user eve", True), user)
    elif evidence == "configuration":
        cluster.config = replace(cluster.config, users=(UserConfig("higgs"),))
        cluster.restart_broker()
    if evidence != "output":
        cluster.send_request(RemoveOutput(PATH), user)
    with pytest.raises(AccessDeniedError):
        save_output(cluster, ADA, "/outputs/higgs/other")


def test_group_gets_no_output_that_an_administrator_has_saved_for_a_user_with_its_name(cluster):
    save_output(cluster, Identity("admin", is_admin=True), PATH)
    assert can_read(cluster, Identity("higgs"), PATH) and not can_read(cluster, ADA, PATH)
    with pytest.raises(AccessDeniedError):
        cluster.send_request(RemoveOutput(PATH), ADA)


def test_slow_first_upload_claims_its_groups_directory(cluster):
    spec = UploadSpec("slow", PATH, 1000, True, "east")
    replicas = cluster.send_request(ReserveUpload(spec), ADA).replicas
    cluster.advance_time(15)
    cluster.send_request(CommitUpload(spec, CHECKSUM, True, replicas), ADA)
    assert can_read(cluster, BOB, PATH)


def test_user_with_a_groups_name_is_refused_while_the_group_has_outputs(cluster):
    save_output(cluster, ADA, PATH)
    cluster.advance_time(15)
    with pytest.raises(AccessDeniedError, match="needs another name"):
        cluster.send_request(RemoveOutput(PATH), Identity("higgs"))
    cluster.send_request(RemoveOutput(PATH), BOB)
    cluster.advance_time(15)
    save_output(cluster, Identity("higgs"), PATH)


def set_lifetime(cluster, lifetime):
    cluster.config = replace(cluster.config, output_lifetime=lifetime)
    cluster.restart_broker()


def list_names(cluster):
    return sorted(path.split("/", 3)[3] for path in cluster.state.outputs)


def test_output_expires_after_its_notice_and_a_jobs_directory_only_whole(cluster, monkeypatch):
    monkeypatch.setattr(expiry, "_BATCH_SIZE", 2)
    set_lifetime(cluster, LIFETIME)
    for name in ("7/0/a", "7/1/a", "7/2/a", "archived", "old", "renamed", "replaced"):
        save_output(cluster, ADA, f"/outputs/ada/{name}")
    save_output(cluster, ADA, "/outputs/.snapshots/ada/snapshot")
    cluster.send_request(ArchiveOutputs("/outputs/ada/archived", "/data/ada/archived"), ADA)
    cluster.advance_time(LIFETIME * 0.45)
    assert not cluster.state.expiry_notices
    cluster.advance_time(LIFETIME * 0.25)
    (notice,) = cluster.call(GetQuota(), ADA).expiry_notices
    assert (notice.file_count, notice.size) == (7, 7000) and not cluster.call(GetQuota(), BOB).expiry_notices
    assert cluster.core.context.namespace.stat_path("/outputs/ada/old").expires_at == notice.expires_at
    for name in ("7/3/a", "replaced"):
        save_output(cluster, ADA, f"/outputs/ada/{name}")
    cluster.send_request(RenameOutput("/outputs/ada/renamed", "/outputs/ada/new", False), ADA)
    names = list_names(cluster)
    cluster.advance_time(notice.expires_at - cluster.now - 1)
    assert list_names(cluster) == names
    cluster.advance_time(LIFETIME * 0.2)
    assert set(names) - set(list_names(cluster)) == {"old"}
    cluster.advance_time(LIFETIME * 4)
    assert list_names(cluster) == ["ada/snapshot", "archived"]


def test_new_lifetime_gives_old_outputs_the_longest_notice_which_no_outage_shortens(cluster):
    save_output(cluster, ADA, PATH)
    cluster.now += 365 * 86400.0
    set_lifetime(cluster, None)
    cluster.advance_time(LIFETIME)
    assert not cluster.state.expiry_notices
    set_lifetime(cluster, 1.0)
    cluster.advance_time(LIFETIME)
    (notice,) = cluster.call(GetQuota(), BOB).expiry_notices
    assert notice.expires_at - notice.issued_at == pytest.approx(expiry.MAX_NOTICE_PERIOD)
    cluster.now += 2 * expiry.MAX_NOTICE_PERIOD
    cluster.restart_broker()
    cluster.advance_time(LIFETIME)
    assert PATH in cluster.state.outputs
    set_lifetime(cluster, None)
    cluster.advance_time(1)
    assert not cluster.state.expiry_notices


@pytest.mark.parametrize(
    ("scopes", "path", "is_allowed"),
    [
        *((BOB.scopes, f"/data/{name}/a", True) for name in ("bob", "higgs", "cms/top")),
        *((BOB.scopes, path, False) for path in ("/data/bob", "/data/cms/a", "/data/higgs2/a", "/bob/a", "/data/a")),
        (("storage.read:/",), "/data/higgs/a", False),
        (("storage.create:/data/higgs/skims",), "/data/higgs/a", False),
        (("storage.create:/", "storage.create:/mc"), "/mc/a", True),
    ],
)
def test_user_archives_only_below_own_names_and_named_scopes(scopes, path, is_allowed):
    with contextlib.nullcontext() if is_allowed else pytest.raises(AccessDeniedError):
        replace(BOB, scopes=scopes, groups=(*BOB.groups, "/")).require_archive(path, "/data")
