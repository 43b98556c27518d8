import random
from collections import Counter

import pytest
from msgspec.structs import replace

from costage.broker.core import BrokerCore
from costage.model.config import ClusterConfig, ServerConfig, SiteConfig, TapeConfig
from costage.model.errors import (
    AccessDeniedError,
    ConflictError,
    PathExistsError,
    PathIsDirectoryError,
    QuotaExceededError,
    UnavailableError,
    UploadExpiredError,
)
from costage.model.identity import Identity
from costage.model.records import (
    PROVISIONAL_GENERATION_BASE,
    FileInfo,
    Recall,
    ReplicaLocation,
    ReplicaState,
    ServerState,
    UserPolicy,
)
from costage.model.state import ClusterState
from costage.model.striping.domains import assess_protection, build_layout
from costage.model.striping.geometry import BLOCK_SIZE, FILE_SIZE_LIMITS, get_stored_size
from costage.protocol.api.admin_api import GetClusterStatus, SetDraining, SetUserPolicy
from costage.protocol.api.service_api import AgentReport, ReplicaKey, ServerHeartbeat
from costage.protocol.api.upload_api import AbortUpload, CommitUpload, ReserveUpload, UploadSpec
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from costage.protocol.rpc.base import GetRevision
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace

SITES = ("archive", "east", "west")
SERVICE = Identity("service", is_service=True)
USER = Identity("ada")
PATH = "/outputs/ada/result"
CHECKSUM = "adler32:00000001"
LOST_TIMEOUT = 20
OUTPUT_HAZARDS = ["1 outputs have blocks on the draining servers of east"]


class Cluster:
    """A broker core whose agents report every server that is not `stopped`."""

    def __init__(self, servers_per_site=4):
        servers = tuple(
            ServerConfig(f"{site}-{index}", site, f"{site}:{index}", "", 10**9, 1e8)
            for site in SITES
            for index in range(servers_per_site)
        )
        self.config = ClusterConfig(
            version=1,
            security_directory="",
            sites=tuple(map(SiteConfig, SITES)),
            etcd=(),
            brokers=(),
            agents=(),
            servers=servers,
            tape=TapeConfig("none"),
            server_lost_timeout=LOST_TIMEOUT,
            upload_timeout=30,
        )
        self.now = 1000.0
        self.state = ClusterState()
        self.stopped = set()
        self.slow = set()
        self.stopped_agents = set()
        self.pending_repair_count = 0
        self.restart_broker()
        self.advance_time(4)

    def restart_broker(self):
        self.state.observers.clear()
        self.core = BrokerCore(self.config, self.state, Namespace(Catalog(), self.state), b"key", self.now)

    def call(self, request, identity=USER):
        return self.core.handle_request(self.now, identity, request)

    def send_request(self, request, identity=USER):
        request.condition.renew(self.call(GetRevision()))
        return self.core.receive_request(self.now, identity, request)

    def advance_time(self, seconds):
        for _ in range(int(seconds * 2)):
            self.now += 0.5
            for site in sorted(set(SITES) - self.stopped_agents):
                heartbeats = tuple(
                    ServerHeartbeat(
                        name, each.address, each.capacity, each.rate, "disk", is_disk_slow=name in self.slow
                    )
                    for name, each in ((server.name, server) for server in self.config.servers)
                    if each.site == site and name not in self.stopped
                )
                probes = {
                    server.name: server.name not in self.stopped
                    for server in self.config.servers
                    if server.site != site
                }
                report = AgentReport(
                    site, self.state.sequence, heartbeats, probes, pending_repair_count=self.pending_repair_count
                )
                self.call(report, SERVICE)
            self.core.handle_tick(self.now)
            self.state.sequence += 1

    def stop_site(self, site):
        self.stopped_agents.add(site)
        self.stopped.update(server.name for server in self.config.servers if server.site == site)

    def reserve_upload(self, upload_id="first", path=PATH, size=20 * BLOCK_SIZE, overwrite=False):
        spec = UploadSpec(upload_id, path, size, overwrite, "east")
        return CommitUpload(spec, CHECKSUM, True, self.call(ReserveUpload(spec)).replicas)

    def report_restripes(self, fact_name):
        for restripe in list(self.state.restripes.values()):
            facts = {fact_name: (ReplicaKey(restripe.replica.file_id, restripe.replica.generation),)}
            self.call(AgentReport(restripe.replica.site, self.state.sequence, **facts), SERVICE)

    def get_states(self, file_id):
        return {replica.site: replica.state.name for replica in self.state.files.list_replicas(file_id)}


@pytest.fixture
def cluster():
    return Cluster()


def test_space_ledger_matches_block_placement_also_after_a_restart():
    cluster = Cluster(servers_per_site=12)
    (layout,) = cluster.core.context.servers.list_active_layouts("east")
    generator = random.Random(1)
    sizes = [0, 1, BLOCK_SIZE, 8 * BLOCK_SIZE - 1, 8 * BLOCK_SIZE, 2 * 10**9, *generator.sample(range(10**8), 30)]
    sizes += [limit + excess for limit in FILE_SIZE_LIMITS for excess in (0, 1)]
    used_sizes = Counter()
    for file_id, size in enumerate(sizes):
        file = FileInfo(file_id, "/file", size, generator.getrandbits(63), CHECKSUM)
        cluster.core.context.create_replica(file, layout)
        for server, numbers in layout.map_blocks(file.content_id, size).items():
            used_sizes[server] += sum(get_stored_size(layout.get_block_length(size, number)) for number in numbers)
    expected = {server: 10**9 - size for server, size in used_sizes.items()}
    assert cluster.core.context.space.get_free_sizes(layout, for_output=True) == expected
    cluster.restart_broker()
    assert cluster.core.context.space.get_free_sizes(layout, for_output=True) == expected


def test_space_checks_and_footprints_of_outputs_equal_the_exact_sums():
    cluster, generator = Cluster(servers_per_site=12), random.Random(1)
    context, space = cluster.core.context, cluster.core.context.space
    (layout,) = context.servers.list_active_layouts("east")
    for file_id in range(600):
        file = FileInfo(file_id, "/file", int(10 ** generator.uniform(0, 9)), generator.getrandbits(63), CHECKSUM)
        free_sizes, demand = space.get_free_sizes(layout, for_output=True), space.compute_demand(layout, [file])
        is_fitting = all(size <= free_sizes[name] for name, size in demand.items())
        assert space.has_space(layout, [file], for_output=True) == is_fitting
        if is_fitting:
            context.create_replica(file, layout, is_durable=True)
    assert min(free_sizes.values()) < 10**7
    footprint = space.output_footprints["east"]
    cluster.restart_broker()
    assert cluster.core.context.space.output_footprints["east"] == footprint


def test_retried_commit_is_idempotent_and_other_content_conflicts(cluster):
    commit = cluster.reserve_upload()
    output = cluster.call(commit)
    cluster.restart_broker()
    assert cluster.call(commit) == output
    with pytest.raises(ConflictError):
        cluster.call(CommitUpload(commit.spec, "adler32:00000002", True, commit.replicas))
    with pytest.raises(PathExistsError):
        cluster.reserve_upload("second")
    assert cluster.core.take_changes() == []
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "SEALED"}


def test_delayed_duplicates_do_not_affect_a_newer_version(cluster):
    first_commit = cluster.reserve_upload()
    first = cluster.call(first_commit)
    cluster.send_request(removal := RemoveOutput(PATH))
    second = cluster.call(cluster.reserve_upload("second"))
    cluster.send_request(removal)
    cluster.call(first_commit)
    assert cluster.state.outputs[PATH] == second
    assert set(cluster.get_states(first.file_id).values()) == {"DELETING"}
    assert set(cluster.get_states(second.file_id).values()) == {"SEALED"}


def test_rename_replaces_the_target(cluster):
    old = cluster.call(cluster.reserve_upload())
    new = cluster.call(cluster.reserve_upload("second", f"{PATH}.tmp"))
    cluster.call(RenameOutput(new.path, PATH, True))
    assert {path: output.file_id for path, output in cluster.state.outputs.items()} == {PATH: new.file_id}
    assert set(cluster.get_states(old.file_id).values()) == {"DELETING"}


@pytest.mark.parametrize(
    ("path", "error_type"),
    [
        ("/outputs/bob/x", AccessDeniedError),
        ("/data/x", AccessDeniedError),
        ("/outputs/ada", PathIsDirectoryError),
        (f"{PATH}/x", PathExistsError),
    ],
)
def test_invalid_names_are_refused(cluster, path, error_type):
    cluster.call(cluster.reserve_upload())
    with pytest.raises(error_type):
        cluster.reserve_upload("second", path)


@pytest.mark.parametrize("is_explicit", [True, False])
def test_aborted_upload_is_tombstoned_and_cannot_commit(cluster, is_explicit):
    commit = cluster.reserve_upload()
    if is_explicit:
        cluster.call(AbortUpload("first"))
    else:
        cluster.advance_time(32)
    assert set(cluster.get_states(0).values()) == {"DELETING"}
    with pytest.raises(UploadExpiredError):
        cluster.call(commit)


def test_commit_without_a_reservation_is_refused(cluster):
    generation = PROVISIONAL_GENERATION_BASE + int(cluster.now) + 5
    layouts = cluster.core.context.servers.list_output_layouts(cluster.config, "east", 0)[:2]
    replicas = tuple(ReplicaLocation(layout.site, generation, layout.layout_id) for layout in layouts)
    with pytest.raises(UploadExpiredError):
        cluster.call(CommitUpload(UploadSpec("first", PATH, 10, True, "east"), CHECKSUM, True, replicas))
    assert not cluster.state.outputs


def test_commit_needs_both_replicas_on_the_present_disks(cluster):
    commit, names = cluster.reserve_upload(), ("east-0", "east-1")
    with pytest.raises(UnavailableError, match="have not confirmed"):
        cluster.call(replace(commit, lacking_servers=names[:1], silent_servers=names[1:]))
    assert set(cluster.get_states(0).values()) == {"FILLING"}
    with pytest.raises(UploadExpiredError):
        cluster.call(replace(commit, lacking_servers=names))
    assert set(cluster.get_states(0).values()) == {"DELETING"}

    commit = cluster.reserve_upload("second")
    cluster.stopped.update(names)
    cluster.advance_time(5)
    with pytest.raises(UploadExpiredError):
        cluster.call(commit)
    assert not cluster.state.outputs


def test_status_of_a_new_leader_never_hides_an_output_at_one_site(cluster):
    output = cluster.call(cluster.reserve_upload())
    status = cluster.call(GetClusterStatus(), SERVICE)
    assert not (status.has_unexamined_outputs or status.unverified_servers)
    key = ReplicaKey(output.file_id, cluster.state.files.get_replica(output.file_id, "east").generation)
    cluster.call(AgentReport("east", 0, damaged=(key,)), SERVICE)
    assert cluster.call(GetClusterStatus(), SERVICE).has_unexamined_outputs
    cluster.restart_broker()
    assert set(cluster.call(GetClusterStatus(), SERVICE).unverified_servers) == cluster.state.servers.keys()
    for _ in range(10):
        status = cluster.call(GetClusterStatus(), SERVICE)
        assert status.has_unexamined_outputs or status.under_replicated_output_count
        cluster.advance_time(0.5)
    assert not (status.has_unexamined_outputs or status.unverified_servers)


@pytest.mark.parametrize("event", ["none", "current report", "failover"])
def test_stale_damage_report_does_not_unseal_a_repaired_replica(cluster, event):
    output = cluster.call(cluster.reserve_upload())
    key = ReplicaKey(output.file_id, cluster.state.files.get_replica(output.file_id, "east").generation)
    stale_report = AgentReport("east", cluster.state.sequence, damaged=(key,))
    cluster.call(stale_report, SERVICE)
    cluster.advance_time(0.5)
    assert cluster.get_states(output.file_id)["east"] == "DAMAGED"
    cluster.call(AgentReport("east", cluster.state.sequence, sealed=(key,)), SERVICE)
    cluster.state.sequence += 1
    if event == "current report":
        cluster.advance_time(0.5)
    elif event == "failover":
        cluster.restart_broker()
    cluster.call(stale_report, SERVICE)
    assert cluster.get_states(output.file_id)["east"] == "SEALED"
    cluster.call(replace(stale_report, sequence=cluster.state.sequence), SERVICE)
    assert cluster.get_states(output.file_id)["east"] == "DAMAGED"


def test_status_names_servers_that_only_probes_keep_up(cluster):
    cluster.call(AgentReport("east", cluster.state.sequence), SERVICE)
    assert cluster.call(GetClusterStatus(), SERVICE).unverified_servers == tuple(f"east-{index}" for index in range(4))


def test_quota_and_site_limit(cluster):
    with pytest.raises(QuotaExceededError, match="output_fraction"):
        cluster.reserve_upload(size=3 * 10**9)
    cluster.call(SetUserPolicy(UserPolicy("ada", output_quota=30 * BLOCK_SIZE)), SERVICE)
    cluster.call(cluster.reserve_upload())
    with pytest.raises(QuotaExceededError, match="quota of ada"):
        cluster.reserve_upload("second", f"{PATH}2")


def test_one_site_cannot_take_an_output(cluster):
    cluster.stop_site("archive")
    cluster.stop_site("west")
    cluster.advance_time(5)
    with pytest.raises(UnavailableError, match="found 1"):
        cluster.reserve_upload()


def test_agent_outage_loses_no_server(cluster):
    cluster.stopped_agents.add("east")
    cluster.advance_time(2 * LOST_TIMEOUT)
    assert {server.state for server in cluster.state.servers.values()} == {ServerState.UP}


def test_lost_site_is_replaced_but_its_replica_is_kept(cluster):
    output = cluster.call(cluster.reserve_upload())
    layouts = dict(cluster.state.layouts)
    cluster.stop_site("east")
    cluster.advance_time(LOST_TIMEOUT - 1)
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "SEALED"}
    cluster.advance_time(5)
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "DAMAGED", "west": "FILLING"}
    generation = cluster.state.files.get_replica(output.file_id, "west").generation
    cluster.call(AgentReport("west", 0, sealed=(ReplicaKey(output.file_id, generation),)), SERVICE)
    cluster.advance_time(1)
    assert [replica.site for replica in cluster.state.files.list_replicas(output.file_id) if replica.is_durable] == [
        "archive",
        "west",
    ]
    assert cluster.state.layouts == layouts


def test_damaged_replica_is_kept_while_no_other_copy_is_reachable(cluster):
    output = cluster.call(cluster.reserve_upload())
    cluster.stopped.update({"east-0", "east-1", "archive-0", "archive-1"})
    cluster.advance_time(2 * LOST_TIMEOUT)
    states = cluster.get_states(output.file_id)
    assert (states["archive"], states["east"]) == ("DAMAGED", "DAMAGED")


def test_lost_server_is_replaced_in_every_row():
    cluster = Cluster(servers_per_site=12)
    output = cluster.call(cluster.reserve_upload())
    cluster.stopped.add("east-3")
    cluster.advance_time(LOST_TIMEOUT + 5)
    replica = cluster.state.files.get_replica(output.file_id, "east")
    assert replica.state is ReplicaState.SEALED
    assert "east-3" not in cluster.state.layouts[replica.layout_id].servers


def start_restripe(cluster, servers=("east-0",)):
    """Return the replica at east of a new output, which a drain of `servers` has started to restripe."""
    output, request = cluster.call(cluster.reserve_upload()), SetDraining(servers, True)
    assert cluster.call(request, SERVICE)
    cluster.advance_time(5)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS
    assert len(cluster.state.restripes) == 1
    return cluster.state.files.get_replica(output.file_id, "east")


@pytest.mark.parametrize("servers", [("east-0",), ("east-0", "east-1")])
def test_drain_is_unsafe_until_the_output_is_restriped(cluster, servers):
    source = start_restripe(cluster, servers)
    used_size = cluster.core.context.space.get_used_size("east")
    cluster.restart_broker()
    cluster.advance_time(5)
    assert cluster.call(SetDraining(servers, True), SERVICE) == OUTPUT_HAZARDS

    cluster.report_restripes("sealed")
    replica, space = cluster.state.files.get_replica(source.file_id, "east"), cluster.core.context.space
    layout = cluster.state.layouts[replica.layout_id]
    assert replica.is_durable and replica.generation != source.generation
    assert layout.parity_count and set(servers).isdisjoint(layout.servers)
    assert cluster.call(SetDraining(servers, True), SERVICE) == []
    assert space.get_used_size("east") == used_size

    cluster.report_restripes("deleted")
    assert not cluster.state.restripes
    assert space.get_used_size("east") == sum(layout.compute_stored_bytes(replica.content_id, replica.size).values())


@pytest.mark.parametrize(
    "inject_fault",
    [
        lambda cluster: cluster.stopped.add("east-1"),
        lambda cluster: cluster.stopped_agents.add("east"),
        lambda cluster: cluster.call(SetDraining(("east-1",), True), SERVICE),
        lambda cluster: cluster.core.context.delete_replicas(cluster.state.outputs[PATH].file_id),
    ],
    ids=["lost target", "silent agent", "draining target", "deleted source"],
)
def test_aborted_restripe_never_replaces_its_source(cluster, inject_fault):
    source = start_restripe(cluster)
    inject_fault(cluster)
    cluster.advance_time(LOST_TIMEOUT + 5)
    cluster.report_restripes("sealed")
    cluster.report_restripes("deleted")
    assert not cluster.state.restripes
    assert cluster.state.files.get_replica(source.file_id, "east").generation == source.generation


def test_drain_moves_the_next_server_only_after_the_rebuild():
    cluster = Cluster(servers_per_site=12)
    output = cluster.call(cluster.reserve_upload())
    layout_id = cluster.state.files.get_replica(output.file_id, "east").layout_id
    request = SetDraining(("east-0", "east-1"), True)
    cluster.call(request, SERVICE)
    cluster.advance_time(0.5)
    for repair_count, expected in [(1, {"east-1"}), (0, set())]:
        cluster.pending_repair_count = repair_count
        cluster.advance_time(5)
        assert set(request.servers).intersection(cluster.state.layouts[layout_id].servers) == expected
        assert len(cluster.call(request, SERVICE)) == repair_count


def test_drain_waits_for_a_replica_that_is_being_written(cluster):
    commit, request = cluster.reserve_upload(), SetDraining(("east-0",), True)
    cluster.call(request, SERVICE)
    cluster.advance_time(6)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS
    cluster.call(commit)
    assert cluster.call(request, SERVICE) == ["the agent of east has not yet inspected the newest replicas"]
    cluster.advance_time(6)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS
    cluster.report_restripes("sealed")
    assert cluster.call(request, SERVICE) == []


def test_drain_waits_for_a_writer_whose_cells_have_moved():
    cluster = Cluster(servers_per_site=12)
    commit, request = cluster.reserve_upload(), SetDraining(("east-0", "east-1"), True)
    cluster.call(request, SERVICE)
    cluster.advance_time(6)
    assert set(request.servers).isdisjoint(cluster.state.layouts[commit.replicas[0].layout_id].servers)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS
    cluster.call(commit)
    assert cluster.call(request, SERVICE) == ["the agent of east has not yet inspected the newest replicas"]
    cluster.advance_time(6)
    cluster.reserve_upload("later", f"{PATH}2")
    assert cluster.call(request, SERVICE) == []


def test_lost_site_keeps_its_cache_while_its_servers_return_one_by_one(cluster):
    context = cluster.core.context
    (layout,) = context.servers.list_active_layouts("east")
    file, stager = FileInfo(0, "/file", 20 * BLOCK_SIZE, 1, CHECKSUM), cluster.core.scheduler.stager
    replica = context.create_replica(file, layout)
    context.set_replica_state(replica, ReplicaState.SEALED)
    cluster.stop_site("east")
    cluster.advance_time(2 * LOST_TIMEOUT)
    cluster.stopped_agents.clear()
    for name in ("east-0", "east-1"):
        cluster.stopped.remove(name)
        cluster.advance_time(LOST_TIMEOUT - 1)
        stager.request_replicas(cluster.now, "east", [file])
        assert cluster.get_states(0) == {"east": "DAMAGED"}
        context.remove_record(Recall, 0)
    cluster.advance_time(2)
    assert cluster.get_states(0) == {"east": "DAMAGED"}
    stager.request_replicas(cluster.now, "east", [file])
    assert cluster.get_states(0) == {"east": "DELETING"}


def test_damaged_output_replica_is_kept_until_a_third_site_has_sealed_one(cluster):
    output = cluster.call(cluster.reserve_upload())
    cluster.stopped.update({"east-0", "east-1"})
    cluster.advance_time(2 * LOST_TIMEOUT)
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "DAMAGED", "west": "FILLING"}
    space = cluster.core.scheduler.cache
    assert not space.order.list_candidates(cluster.now, "east").file_ids.size
    generation = cluster.state.files.get_replica(output.file_id, "west").generation
    cluster.call(AgentReport("west", 0, sealed=(ReplicaKey(output.file_id, generation),)), SERVICE)
    cluster.advance_time(2)
    assert cluster.get_states(output.file_id)["east"] == "DAMAGED"
    assert space.order.list_candidates(cluster.now, "east").file_ids.tolist() == [output.file_id]


def test_output_limit_counts_parity():
    cluster = Cluster(servers_per_site=2)
    cluster.call(SetUserPolicy(UserPolicy("ada", output_quota=10**12)), SERVICE)
    cluster.call(cluster.reserve_upload(size=4 * 10**8))
    with pytest.raises(QuotaExceededError, match="output_fraction"):
        cluster.reserve_upload("second", f"{PATH}2", size=6 * 10**8)


def test_restripe_in_progress_does_not_release_a_draining_replica(cluster):
    output = cluster.call(cluster.reserve_upload())
    request = SetDraining(("east-0", "east-1"), True)
    cluster.stop_site("archive")
    for duration in (5, 6):
        cluster.call(request, SERVICE)
        cluster.advance_time(duration)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS
    cluster.advance_time(6)
    assert cluster.state.restripes and cluster.get_states(output.file_id)["east"] == "SEALED"
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS


def test_unreachable_replica_does_not_release_a_draining_one(cluster):
    output = cluster.call(cluster.reserve_upload())
    request = SetDraining(("east-0", "east-1", "east-2"), True)
    cluster.stop_site("archive")
    cluster.call(request, SERVICE)
    cluster.advance_time(5)
    generation = cluster.state.files.get_replica(output.file_id, "west").generation
    cluster.call(AgentReport("west", 0, sealed=(ReplicaKey(output.file_id, generation),)), SERVICE)
    cluster.advance_time(6)
    assert cluster.call(request, SERVICE) == OUTPUT_HAZARDS


def test_concurrent_versions_of_one_path_use_the_quota_once(cluster):
    cluster.call(SetUserPolicy(UserPolicy("ada", output_quota=30 * BLOCK_SIZE)), SERVICE)
    commits = [cluster.reserve_upload(f"writer {index}", overwrite=True) for index in range(3)]
    for commit in commits[:2]:
        cluster.call(commit)
    cluster.call(RenameOutput(PATH, f"{PATH}2", False))
    with pytest.raises(QuotaExceededError):
        cluster.call(commits[2])


def test_small_outputs_count_with_their_parity_against_the_output_fraction():
    cluster = Cluster(servers_per_site=12)
    cluster.config = replace(cluster.config, output_fraction=0.001, output_quota=10**9)
    cluster.restart_broker()
    with pytest.raises(QuotaExceededError, match="output_fraction"):
        for index in range(100):
            cluster.call(cluster.reserve_upload(str(index), f"{PATH}{index}", 250_000))
    footprints = cluster.core.context.space.output_footprints
    assert 11 * 10**6 < cluster.core.context.space.get_used_size("east") < 13 * 10**6
    cluster.restart_broker()
    assert cluster.core.context.space.output_footprints == footprints


def test_layouts_from_two_host_outages_are_replaced_by_one_that_survives_a_host():
    cluster = Cluster(servers_per_site=10)
    hosts = {f"east-{index}": f"host-{index // 5}" for index in range(10)}
    for name, host in hosts.items():
        cluster.state.apply(replace(cluster.state.servers[name], host=host))
    for host in ("host-0", "host-1"):
        capacities = {name: 10**9 for name in hosts if hosts[name] == host}
        cluster.state.apply(build_layout(cluster.state.next_layout_id, "east", capacities, hosts=hosts))
    cluster.restart_broker()
    (layout,) = cluster.core.context.servers.list_active_layouts("east")
    assert assess_protection(layout, hosts).survives_host


@pytest.mark.parametrize(("size", "output_fraction"), [(5 * 10**7, 0.5), (1, 0.0002)])
def test_users_who_fill_their_default_quotas_leave_space_for_another(cluster, size, output_fraction):
    servers = tuple(server for server in cluster.config.servers if server.site != "west")
    cluster.config, cluster.state = (
        replace(cluster.config, servers=servers, output_fraction=output_fraction),
        ClusterState(),
    )
    cluster.restart_broker()
    cluster.advance_time(4)

    def save_output(user, name):
        spec = UploadSpec(name, f"/outputs/{user}/{name}", size, False, "east")
        replicas = cluster.call(ReserveUpload(spec), Identity(user)).replicas
        cluster.call(CommitUpload(spec, CHECKSUM, True, replicas), Identity(user))

    for user in ("ada", "bob"):
        with pytest.raises(QuotaExceededError, match="output quota"):
            for index in range(1000):
                save_output(user, str(index))
    save_output("eve", "result")


def test_drained_and_stopped_servers_add_no_output_space(cluster):
    cluster.call(SetDraining(("east-3",), True), SERVICE)
    cluster.stopped.add("east-3")
    cluster.advance_time(LOST_TIMEOUT + 5)
    space = cluster.core.context.space
    assert space.get_data_capacity("east", with_lost_servers=True) == space.get_data_capacity("east")


def test_time_without_any_agent_pauses_the_timeout_of_a_silent_server(cluster):
    cluster.stopped.add("east-0")
    cluster.advance_time(LOST_TIMEOUT / 2)
    cluster.stopped_agents.update(SITES)
    cluster.advance_time(2 * LOST_TIMEOUT)
    cluster.stopped_agents.clear()
    cluster.advance_time(LOST_TIMEOUT / 4)
    assert cluster.state.servers["east-0"].state == "unreachable"
    cluster.advance_time(LOST_TIMEOUT / 4 + 2)
    assert cluster.state.servers["east-0"].state == "lost"
