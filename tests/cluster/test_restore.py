"""After the loss of all control state, the log archive gives back every acknowledged change."""

import shutil

import pytest

import costage
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.records import ServerState
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.control_loss import (
    apply_faults,
    erase_control_state,
    get_archive_directory,
    recover_from_archive,
    run_admin_command,
    wait_for_state,
)
from tests.output_load import count_sites_by_content, load_state

FILE_SIZE = 3 * 2**20


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=1, servers=(Server(count=4),)) for name in ("east", "west"))
    return Topology(sites=sites, tape=Tape(drives=2, mount_time=0.1, seek_time=0.01), server_lost_timeout=3.0)


def run_costage(testbed, *arguments, **options):
    return testbed.run_command("east", ["costage", *map(str, arguments)], timeout=90, **options)


def write_outputs(seeds):
    for name, seed in seeds.items():
        with costage.open(f"/outputs/demo/{name}", "wb") as file:
            file.write(generate_content(seed, 0, FILE_SIZE))


def check_directory(directory, expected_seeds):
    client = costage.Client()
    entries = list(client.list_directory(f"/outputs/demo/{directory}"))
    assert [entry.path for entry in entries] == sorted(f"/outputs/demo/{name}" for name in expected_seeds)
    assert all(entry.is_complete for entry in entries)
    for name, seed in expected_seeds.items():
        assert client.open(f"/outputs/demo/{name}", timeout=30).read() == generate_content(seed, 0, FILE_SIZE), name


def read_archive_files(paths):
    for path in paths:
        with costage.open(path, timeout=30) as file:
            assert file.read() == generate_content(path, 0, FILE_SIZE)


def count_tape_reads(testbed, paths):
    return sum(event.get("length", 0) for event in testbed.read_tape_log() if event.get("path") in paths) / FILE_SIZE


def list_holders(testbed, site):
    servers = [server for server in testbed.config.servers if server.site == site]
    return [server for server in servers if any(get_archive_directory(server).glob("logs/*"))]


def get_settings(testbed):
    config = testbed.config

    def load_settings():
        state = load_state(config)
        draining_names = [name for name, server in state.servers.items() if server.is_draining]
        return state.user_policies, state.shared_paths, state.datasets, state.maintenances, draining_names

    return testbed.run_function("east", load_settings)


def test_names_jobs_and_cached_files_come_back_without_a_backup(testbed, tmp_path):
    def change_names():
        write_outputs({"names/new.tmp": "new", "names/replaced": "second version"})
        for name, new_name in [("new.tmp", "new"), ("a", "swap"), ("b", "a"), ("swap", "b")]:
            costage.Client().rename_output(f"/outputs/demo/names/{name}", f"/outputs/demo/names/{new_name}")
        costage.Client().remove_output("/outputs/demo/names/removed")

    def run_job():
        options = {"name": "merge", "site": "east", "workers": 1, "rate": "1MB/s", "directory": tmp_path / "source"}
        command = ["sh", "-c", "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt"]
        status = costage.Client().submit("/outputs/demo/input", command, **options).wait(90)
        assert status.state == "completed"
        return status.id

    (tmp_path / "source").mkdir()
    testbed.run_function("east", write_outputs, {f"names/{name}": name for name in ("a", "b", "replaced", "removed")})
    run_admin_command(testbed, "backup", tmp_path / "backup")
    paths = [f"/data/cached/{index}" for index in range(4)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths)
    testbed.run_function("east", write_outputs, {"input": "input"})
    job_id = testbed.run_function("east", run_job)
    testbed.run_function("east", change_names)
    testbed.run_function("east", read_archive_files, paths)
    recover_from_archive(testbed)
    assert "nothing to restore" in run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    expected_seeds = {"names/a": "b", "names/b": "a", "names/new": "new", "names/replaced": "second version"}
    testbed.run_function("west", check_directory, "names", expected_seeds)
    assert run_costage(testbed, "cat", f"/outputs/demo/{job_id}/*/count.txt").stdout == "1\n"
    assert testbed.run_function("east", run_job) == job_id
    testbed.run_function("east", read_archive_files, paths)
    assert count_tape_reads(testbed, paths) == len(paths)
    testbed.archive_files([ArchiveFile("/data/first-recall", FILE_SIZE)])
    testbed.run_function("east", read_archive_files, ["/data/first-recall"])
    assert not any("again, with cause" in path.read_text() for path in testbed.directory.glob("logs/mover*"))
    wait_for_state(testbed, lambda state: not state.recoveries)


def test_settings_and_environments_come_back_while_a_site_is_down(testbed, tmp_path):
    def run_line(line, **options):
        user = "admin" if line.startswith("admin") else "demo"
        return run_costage(testbed, *line.split(), user=user, input="data", cwd=tmp_path / "source", **options)

    (tmp_path / "source").mkdir()
    testbed.archive_files([ArchiveFile("/data/settings", FILE_SIZE)])
    for line in (
        "put - /outputs/demo/a",
        "share /outputs/demo/a --user bob",
        "admin ban ada",
        "admin backup ../backup",
    ):
        run_line(line, check=True)
    backup_settings = get_settings(testbed)
    script = f'test -e {tmp_path}/fixed && echo "$CUT"'
    options = "--name", "cut", "--site", "east", "--rate", "1MB/s", "--", "sh", "-c", script
    assert run_costage(testbed, "run", "/data/settings", *options, cwd=tmp_path / "source", env={"CUT": "7"}).returncode
    for line in (
        "share /outputs/demo/a --user bob --remove",
        "share /outputs/demo/a --user eve",
        "dataset register events /data/settings",
        "admin ban ada --lift",
        "admin ban carol",
        "admin quota demo --outputs 1TB",
        "admin drain server-east-3",
        "admin maintenance server-west-0 --for 1h",
    ):
        run_line(line, check=True)
    expected = get_settings(testbed)
    assert all(old != new for old, new in zip(backup_settings, expected, strict=True))
    west_servers = [server for server in testbed.config.servers if server.site == "west"]
    erase_control_state(testbed, before_restart=lambda: apply_faults(west_servers, testbed.faults.kill_process))
    wait_for_state(testbed, lambda state: state.sequence)
    run_line("admin restore --force ../backup", check=True)
    assert get_settings(testbed) == expected
    testbed.archive_files([ArchiveFile("/data/while-down", FILE_SIZE)])
    testbed.run_function("east", read_archive_files, ["/data/while-down"])
    apply_faults(west_servers, testbed.faults.restart_process)
    (tmp_path / "fixed").touch()
    for line in ("admin resume server-east-3", "admin maintenance server-west-0 --for 0s", "retry cut", "wait cut"):
        run_line(line, check=True)
    assert run_line("logs cut").stdout == "7\n"


def test_recovery_awaits_the_servers_that_have_replaced_dead_holders(testbed):
    def check_timeout():
        with pytest.raises(costage.CostageTimeoutError):
            list(costage.Client(timeout=2).list_directory("/outputs/demo/late"))

    def swap_holders():
        apply_faults(later_holders, testbed.faults.kill_process)
        apply_faults(first_holders, testbed.faults.restart_process)

    sites = "east", "west"
    testbed.run_function("east", write_outputs, {"late/old": "1", "late/removed": "2"})
    wait_until(lambda: all(len(list_holders(testbed, site)) == 2 for site in sites), timeout=60)
    first_holders = [server for site in sites for server in list_holders(testbed, site)]
    later_holders = [server for server in testbed.config.servers if server not in first_holders]
    apply_faults(first_holders, testbed.faults.kill_process)
    testbed.run_function(
        "east", lambda: costage.Client().rename_output("/outputs/demo/late/old", "/outputs/demo/late/new")
    )
    run_costage(testbed, "rm", "/outputs/demo/late/removed", check=True)
    erase_control_state(testbed, before_restart=swap_holders)
    expected_message = f"awaits the block servers {', '.join(server.name for server in later_holders)}"
    wait_until(lambda: expected_message in run_costage(testbed, "admin", "status", user="admin").stdout, timeout=90)
    testbed.run_function("east", check_timeout)
    apply_faults(later_holders, testbed.faults.restart_process)
    testbed.wait_until_ready()
    testbed.run_function("west", check_directory, "late", {"late/new": "1"})
    wait_until(lambda: all(len(list_holders(testbed, site)) == 2 for site in sites), timeout=60)


@pytest.mark.parametrize("old_site", ["", "west"])
def test_old_control_disks_answer_nothing_without_a_quorum_of_the_archive(testbed, old_site):
    def check_timeouts():
        for path in (f"/outputs/demo/{name}", archive_path):
            with pytest.raises(costage.CostageTimeoutError):
                costage.Client(timeout=2).stat(path)

    config, faults = testbed.config, testbed.faults
    name, archive_path = f"rollback{old_site}/later", f"/data/rollback{old_site}"
    old_servers = [server for server in config.servers if server.site == old_site]
    processes = (*config.brokers, *config.etcd, *config.agents, *old_servers)
    apply_faults(processes, faults.snapshot_disk)
    testbed.archive_files([ArchiveFile(archive_path, 1)])
    testbed.run_function("east", write_outputs, {name: "1"})
    apply_faults({*processes, *config.servers}, faults.kill_process)
    apply_faults(processes, faults.roll_back_disk, faults.restart_process)
    wait_until(lambda: "awaits the block" in run_costage(testbed, "admin", "status", user="admin").stdout, timeout=90)
    testbed.run_function("east", check_timeouts)
    apply_faults(config.etcd, faults.kill_process)
    apply_faults(config.agents, faults.kill_process, faults.restart_process)
    testbed.run_function("east", check_timeouts)
    apply_faults({*config.etcd, *config.servers}.difference(old_servers), faults.restart_process)
    testbed.wait_until_ready()
    testbed.run_function("west", check_directory, f"rollback{old_site}", {name: "1"})


def test_jobs_continue_after_the_loss_of_etcd_with_a_dead_server_at_each_site(testbed):
    def reserve():
        reservation = costage.Client().reserve(["/outputs/demo/dead/old"], site="east", workers=1, rate="1MB/s")
        apply_faults(dead_servers, faults.kill_process)
        wait_until(lambda: {each.state for each in map(load_state(config).servers.get, names)} == {ServerState.LOST})
        apply_faults((*config.etcd, *config.brokers), faults.kill_process, faults.erase_disk, faults.restart_process)
        write_outputs({"dead/new": "2"})
        return reservation.release().state

    config, faults = testbed.config, testbed.faults
    dead_servers = [list_holders(testbed, site)[0] for site in ("east", "west")]
    names = [server.name for server in dead_servers]
    testbed.run_function("east", write_outputs, {"dead/old": "1"})
    assert testbed.run_function("east", reserve) == "completed"
    testbed.run_function("west", check_directory, "dead", {"dead/old": "1", "dead/new": "2"})
    apply_faults(dead_servers, faults.restart_process)
    testbed.wait_until_ready()


def test_change_of_names_waits_for_two_sites_and_survives_the_loss_of_either(testbed, tmp_path):
    def rename_with_retry():
        request = RenameOutput("/outputs/demo/waiting/old", "/outputs/demo/waiting/new", False)
        with pytest.raises(UnavailableError, match="not yet durable: the block servers of west"):
            Session().call(request, timeout=7)
        with pytest.raises(UnavailableError, match="not yet durable"):
            Session().call(RemoveOutput("/outputs/demo/waiting/removed"), timeout=7)
        (tmp_path / "refused").touch()
        Session().call(request, timeout=60)

    def erase_east_archive():
        for server in list_holders(testbed, "east"):
            shutil.rmtree(get_archive_directory(server))

    testbed.run_function("east", write_outputs, {"waiting/old": "content"})
    content_ids = set(count_sites_by_content(testbed))
    testbed.run_function("east", write_outputs, {"waiting/removed": "removed"})
    (removed_id,) = set(count_sites_by_content(testbed)) - content_ids
    west_servers = [server for server in testbed.config.servers if server.site == "west"]
    apply_faults(west_servers, testbed.faults.kill_process)
    renamer = testbed.start_function("east", rename_with_retry)
    wait_until(lambda: (tmp_path / "refused").exists() or not renamer.is_running(), timeout=60)
    run_admin_command(testbed, "ban", "dave")
    assert count_sites_by_content(testbed)[removed_id] == 2
    apply_faults(west_servers, testbed.faults.restart_process)
    renamer.wait_for_result()
    erase_control_state(testbed, before_restart=erase_east_archive)
    testbed.wait_until_ready()
    testbed.run_function("west", check_directory, "waiting", {"waiting/new": "content"})
    wait_until(lambda: removed_id not in count_sites_by_content(testbed), timeout=60)


def test_outputs_in_a_new_layout_come_back_without_a_server_that_left_the_configuration(start_testbed, topology):
    def remove_servers():
        for name in names:
            testbed.faults.remove_server(name)

    # An earlier test's output may be in a copy that the archive lacks, and only a salvage would end that recovery.
    testbed = start_testbed(topology)
    seeds = {f"layout/{index}": str(index) for index in range(6)}
    names = {testbed.faults.add_server(site) for site in ("east", "west")}
    wait_for_state(testbed, lambda state: names <= {name for each in state.layouts.values() for name in each.servers})
    testbed.wait_until_ready()
    testbed.run_function("east", write_outputs, seeds)
    erase_control_state(testbed, before_restart=remove_servers)
    testbed.run_function("west", check_directory, "layout", seeds)
    wait_for_state(
        testbed,
        lambda state: not state.recoveries and {state.servers[name].state for name in names} == {ServerState.LOST},
    )
