"""Redundancy returns whenever the blocks exist somewhere and a site has space that tape data can give up."""

import itertools

import pytest

from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.admin_api import GetClusterStatus, SetDraining
from costage.protocol.api.stage_api import StageFiles
from costage.protocol.block.frames import PieceKey
from tests.simulation.scenarios import (
    FILE_SIZE,
    LOST_TIMEOUT,
    PATH,
    RECALL_WINDOW,
    USER,
    advance_until,
    call_broker,
    destroy_server,
    get_agent,
    list_safe_sites,
    read_file,
    save_output,
    start_read,
)
from tests.simulation.simulator import cluster as cluster_module
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.content import is_recoverable
from tests.simulation.simulator.kernel import Task

DISK_FAILURES = pytest.mark.parametrize(
    "failure", [("EIO", True), ("ENOSPC", True), ("ENOSPC", False)], ids=["unreadable", "full and corrupt", "full"]
)


@DISK_FAILURES
@pytest.mark.parametrize("has_agent", [True, False], ids=["agent", "no agent"])
@pytest.mark.parametrize("west_count", [4, 0], ids=["three sites", "two sites"])
def test_output_leaves_disks_that_fail_under_live_servers(create_cluster, failure, has_agent, west_count):
    cluster = create_cluster(archive=4, east=4, west=west_count)
    output = save_output(cluster)
    if not has_agent:
        get_agent(cluster, "east").crash()
    for server in cluster.list_servers("east")[:2]:
        cluster.fail_disk(server, *failure)
    assert len(list_safe_sites(cluster, output)) == 1
    advance_until(cluster, lambda: len(list_safe_sites(cluster, output)) == 2)


@DISK_FAILURES
def test_recall_moves_when_its_servers_refuse_it(create_cluster, failure):
    cluster = create_cluster(archive=4, east=4)
    task = start_read(cluster, "east", "/data/0")
    advance_until(cluster, lambda: cluster.state.recalls, interval=0.01)
    for server in cluster.list_servers("east")[:2]:
        cluster.fail_disk(server, *failure)
    advance_until(cluster, lambda: task.is_done, LOST_TIMEOUT)
    assert cluster.event_counts["tape read"] == FILE_SIZE // BLOCK_SIZE


@DISK_FAILURES
def test_upload_moves_within_its_site_when_its_servers_refuse_it(create_cluster, failure):
    cluster = create_cluster(archive=4, east=4)
    task = Task(Client(cluster, "writer", "east").start().save_output(USER, PATH, 9 * BLOCK_SIZE))
    advance_until(cluster, lambda: cluster.state.uploads, interval=0.001)
    for server in cluster.list_servers("east")[:2]:
        cluster.fail_disk(server, *failure)
    advance_until(cluster, lambda: task.is_done, LOST_TIMEOUT)
    assert list_safe_sites(cluster, cluster.state.outputs[PATH]) == ["archive", "east"]


def scatter_file(cluster, file, lose_server):
    """Lose two servers at each of the file's two sites, so that only both sites together have every block."""
    copies = [
        (each.site, PieceKey(each.content_id, each.generation))
        for each in cluster.state.files.list_replicas(file.file_id)
    ]
    for first, second in itertools.product(
        *(itertools.combinations(cluster.list_servers(site), 2) for site, _ in copies)
    ):
        servers = first + second
        pieces = [cluster.copies.list_pieces(*copy, lambda server, lost=servers: server not in lost) for copy in copies]
        if is_recoverable(file.size, pieces[0] + pieces[1]) and not any(
            is_recoverable(file.size, each) for each in pieces
        ):
            for server in servers:
                lose_server(cluster, server)
            return
    pytest.fail(f"no loss of four servers scatters {file}")


def erase_server(cluster, server):
    server.crash()
    server.replace_disk(server.create_disk())
    cluster.start_process(server)


def corrupt_server(cluster, server):
    server.corrupt_disk()


SERVER_LOSSES = pytest.mark.parametrize("lose_server", [destroy_server, erase_server, corrupt_server])


@SERVER_LOSSES
@pytest.mark.parametrize(
    "server_counts",
    [{"archive": 5, "east": 5, "west": 5}, {"archive": 5, "east": 5}, {"archive": 4, "east": 6}],
    ids=["three sites", "two sites", "two stripe widths"],
)
def test_output_is_rebuilt_from_two_damaged_replicas(create_cluster, lose_server, server_counts):
    cluster = create_cluster(**server_counts)
    output = save_output(cluster)
    scatter_file(cluster, output, lose_server)
    advance_until(cluster, lambda: len(list_safe_sites(cluster, output)) == 2)
    cluster.wait_for_convergence()


def cache_at_two_sites(cluster):
    file = cluster.files[0]
    read_file(cluster, "east", file.path)
    leader = cluster.find_leader()
    leader.core.scheduler.stager.request_replicas(leader.get_leader_time(), "archive", [file])
    advance_until(cluster, lambda: len(list_safe_sites(cluster, file)) == 2)
    cluster.wait_for_convergence()
    return file


@SERVER_LOSSES
def test_scattered_archive_file_is_not_recalled_again(create_cluster, lose_server):
    cluster = create_cluster(archive=5, east=5)
    file = cache_at_two_sites(cluster)
    scatter_file(cluster, file, lose_server)
    for _ in range(int(3 * LOST_TIMEOUT)):
        read_file(cluster, "east", file.path)
        cluster.kernel.advance_time(0.5)
    assert list_safe_sites(cluster, file)
    assert cluster.event_counts["tape read"] == FILE_SIZE // BLOCK_SIZE


@pytest.mark.parametrize("second_loss_delay", [0.0, 2 * LOST_TIMEOUT])
def test_file_whose_last_blocks_are_on_a_former_server_is_not_recalled_again(create_cluster, second_loss_delay):
    cluster = create_cluster(archive=2, east=2)
    read_file(cluster, "east", "/data/0")
    cluster.add_server("east")
    cluster.wait_for_convergence()
    cluster.kernel.advance_time(5.0)
    former_server, other_server, spare_server = cluster.list_servers("east")
    call_broker(cluster, SetDraining((former_server.name,), True))
    destroy_server(cluster, spare_server)
    cluster.kernel.advance_time(second_loss_delay)
    destroy_server(cluster, other_server)
    cluster.kernel.advance_time(3 * LOST_TIMEOUT)
    read_file(cluster, "east", "/data/0")
    assert cluster.event_counts["tape read"] == FILE_SIZE // BLOCK_SIZE


@SERVER_LOSSES
def test_archive_file_is_recalled_when_its_damaged_replicas_lack_a_block(create_cluster, lose_server):
    cluster = create_cluster(archive=5, east=5)
    file = cache_at_two_sites(cluster)
    for server in cluster.list_servers("archive")[:4] + cluster.list_servers("east")[:4]:
        lose_server(cluster, server)
    read_file(cluster, "east", file.path)
    assert cluster.event_counts["justified repeat"] == FILE_SIZE // BLOCK_SIZE


@pytest.mark.parametrize("lose_server", [erase_server, corrupt_server])
@pytest.mark.parametrize("outage", [0.0, 3 * LOST_TIMEOUT])
def test_site_without_an_agent_is_audited_and_repaired(create_cluster, lose_server, outage):
    cluster = create_cluster(archive=3, east=3)
    output = save_output(cluster)
    for process in [get_agent(cluster, "east"), *cluster.list_servers("east")]:
        process.crash()
    cluster.kernel.advance_time(outage)
    for server in cluster.list_servers("east"):
        cluster.start_process(server)
        lose_server(cluster, server)
    assert list_safe_sites(cluster, output) == ["archive"]
    advance_until(cluster, lambda: list_safe_sites(cluster, output) == ["archive", "east"])


def test_servers_that_return_intact_are_used_as_they_are(create_cluster):
    cluster = create_cluster(archive=4, east=4)
    read_file(cluster, "east", "/data/0")
    cluster.wait_for_convergence()
    replicas, servers = cluster.state.files.list_replicas(0), cluster.list_servers("east")[:2]
    for server in servers:
        server.crash()
    cluster.kernel.advance_time(4 * LOST_TIMEOUT)
    for server in servers:
        cluster.start_process(server)
    advance_until(cluster, lambda: cluster.state.files.list_replicas(0) == replicas)


@pytest.mark.parametrize("has_drives", [True, False])
def test_repair_evicts_retained_files_and_defers_their_recall(create_cluster, has_drives):
    cluster = create_cluster(capacity=10 * BLOCK_SIZE, archive=3, east=3, west=3)
    output = save_output(cluster, 2 * FILE_SIZE)
    (third_site,) = {"archive", "east", "west"}.difference(list_safe_sites(cluster, output))
    for file in cluster.files:
        read_file(cluster, third_site, file.path)
        if list_safe_sites(cluster, file) != [third_site]:
            break
    retained_files = [file for file in cluster.files if list_safe_sites(cluster, file) == [third_site]]
    for mover in () if has_drives else cluster.movers:
        mover.crash()
    for server in cluster.list_servers("east"):
        destroy_server(cluster, server)
    advance_until(cluster, lambda: third_site in list_safe_sites(cluster, output))

    evicted_files = [file for file in retained_files if not list_safe_sites(cluster, file)]
    assert 0 < len(evicted_files) <= 3
    for mover in cluster.movers:
        cluster.start_process(mover)
    (estimate,) = call_broker(cluster, StageFiles((evicted_files[0].file_id,), third_site))
    assert "recall window" in estimate.wait_reason
    # The simulator's own check of promise 4 fails at a second tape read within the window.
    task = start_read(cluster, third_site, evicted_files[0].path)
    advance_until(cluster, lambda: task.is_done, 1.2 * RECALL_WINDOW, 1.0)
    assert not cluster.state.recall_deferrals.keys() & {evicted_files[0].file_id}


def test_status_names_an_output_that_cannot_be_repaired(create_cluster):
    cluster = create_cluster(archive=3, east=3)
    save_output(cluster)
    for server in cluster.list_servers("east"):
        destroy_server(cluster, server)
    cluster.kernel.advance_time(2 * LOST_TIMEOUT)
    (output,) = call_broker(cluster, GetClusterStatus()).endangered_outputs
    assert (output.path, output.sites, output.failure_margin) == (PATH, ["archive"], 1)
    assert "waits for a reachable site" in output.repair_status


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("fault_names", ["disk_failure", "disk_failure crash", "disk_failure corruption drain"])
def test_cluster_converges_after_lasting_disk_failures(fault_names, seed):
    cluster_module.Cluster(seed, fault_names=fault_names.split()).run()
