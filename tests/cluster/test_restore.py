"""A restore keeps what happened on the block servers after the backup."""

import sys
import time
from pathlib import Path
from unittest import mock

import pytest

import costage
from costage.blockserver.disk.store import PieceStore, parse_piece_name
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.records import ServerState
from costage.protocol.block_admin import TOMBSTONE_LIFETIME
from costage.protocol.user_api import RenameOutput
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.output_load import count_sites_by_content, load_state, save_outputs

FILE_SIZE = 3 * 2**20
LATE_SERVERS = [f"server-{site}-{index}" for site in ("east", "west") for index in (0, 1)]


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=1, servers=(Server(count=4),)) for name in ("east", "west"))
    return Topology(sites=sites, tape=Tape(drives=2, mount_time=0.1, seek_time=0.01), server_lost_timeout=3.0)


def run_admin_command(testbed, *arguments):
    result = testbed.run_command("east", ["costage", "admin", *arguments], user="admin", timeout=90)
    assert result.returncode == 0, result.stderr
    return result.stdout


def restore_with_patch(testbed, path, patch):
    program = f"import runpy, costage.store.backup as backup; {patch}; runpy.run_module('costage', run_name='__main__')"
    command = [sys.executable, "-c", program, "admin", "restore", "--force", path]
    testbed.run_command("east", command, user="admin", timeout=90, check=True)


def restore_without_present_layouts(testbed, path):
    """Make the search copy the later replicas, as it does after the loss of every copy of the state."""
    patch = (
        "from costage.model.records import MissingNames; "
        "backup.keep_present_outputs = lambda *arguments: MissingNames.NONE"
    )
    restore_with_patch(testbed, path, patch)


def apply_faults(processes, *actions):
    for action in actions:
        for process in processes:
            action(process.name)


def erase_control_state(testbed):
    config, faults = testbed.config, testbed.faults
    processes = (*config.etcd, *config.brokers, *config.agents)
    apply_faults(processes, faults.kill_process, faults.erase_disk, faults.restart_process)


def wait_for_state(testbed, condition):
    config = testbed.config
    testbed.run_function("east", wait_until, lambda: condition(load_state(config)), timeout=60, interval=0.3)


def write_outputs(seeds):
    for name, seed in seeds.items():
        with costage.open(f"/outputs/demo/{name}", "wb") as file:
            file.write(generate_content(seed, 0, FILE_SIZE))


def check_directory(directory, expected_seeds):
    client = costage.Client()
    paths = [entry.path for entry in client.list_directory(f"/outputs/demo/{directory}")]
    assert paths == sorted(f"/outputs/demo/{name}" for name in expected_seeds)
    assert not any("recovered" in entry.path for entry in client.list_directory("/outputs/demo"))
    for name, seed in expected_seeds.items():
        assert client.open(f"/outputs/demo/{name}", timeout=30).read() == generate_content(seed, 0, FILE_SIZE), name


def rename_output(name, new_name):
    costage.Client().rename_output(f"/outputs/demo/{name}", f"/outputs/demo/{new_name}")


def remove_output(name):
    costage.Client().remove_output(f"/outputs/demo/{name}")


def read_archive_files(paths):
    for path in paths:
        with costage.open(path, timeout=30) as file:
            assert file.read() == generate_content(path, 0, FILE_SIZE)


def count_tape_reads(testbed, paths):
    return sum(event.get("length", 0) for event in testbed.read_tape_log() if event.get("path") in paths) / FILE_SIZE


def test_renames_replacements_and_removals_after_the_backup_are_kept(testbed, tmp_path):
    def change_names():
        write_outputs({"names/new.tmp": "new", "names/replaced": "second version"})
        for name, new_name in [("new.tmp", "new"), ("a", "swap"), ("b", "a"), ("swap", "b")]:
            rename_output(f"names/{name}", f"names/{new_name}")
        remove_output("names/removed")

    testbed.run_function("east", write_outputs, {f"names/{name}": name for name in ("a", "b", "replaced", "removed")})
    content_count = len(count_sites_by_content(testbed))
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.run_function("east", change_names)
    wait_until(lambda: len(count_sites_by_content(testbed)) == content_count)
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    expected_seeds = {"names/a": "b", "names/b": "a", "names/new": "new", "names/replaced": "second version"}
    testbed.run_function("west", check_directory, "names", expected_seeds)


def test_result_of_a_job_after_the_backup_stays_complete(testbed, tmp_path):
    def run_command(*arguments):
        return testbed.run_command("east", ["costage", *arguments], cwd=tmp_path / "job", check=True, timeout=90).stdout

    (tmp_path / "job").mkdir()
    testbed.archive_files([ArchiveFile("/data/job/input", 1000)])
    run_admin_command(testbed, "backup", tmp_path / "backup")
    script = "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt"
    run_command("run", "/data/job", "--site", "east", "--rate", "1MB/s", "--", "sh", "-c", script)
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    assert run_command("cat", "/outputs/demo/*/*/count.txt") == "1\n"


def test_listing_after_a_restore_does_not_omit_an_output_of_late_servers(testbed, tmp_path):
    def check_timeout():
        with pytest.raises(costage.CostageTimeoutError, match="awaits the block servers"):
            list(costage.Client(timeout=2).list_directory("/outputs/demo/listed"))

    testbed.run_function("east", write_outputs, {"listed/earlier": "1"})
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.run_function("east", write_outputs, {"listed/later": "2"})
    apply_faults(testbed.config.servers, testbed.faults.kill_process)
    try:
        run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
        testbed.run_function("east", check_timeout)
    finally:
        apply_faults(testbed.config.servers, testbed.faults.restart_process)
    testbed.wait_until_ready()
    testbed.run_function("west", check_directory, "listed", {"listed/earlier": "1", "listed/later": "2"})


def test_restore_during_a_maintenance_delays_no_recall(testbed, tmp_path):
    testbed.archive_files([ArchiveFile("/data/maintenance/a", FILE_SIZE)])
    run_admin_command(testbed, "backup", tmp_path / "backup")
    run_admin_command(testbed, "maintenance", "server-west-0", "--for", "1h")
    testbed.faults.kill_process("server-west-0")
    try:
        run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
        testbed.run_function("east", read_archive_files, ["/data/maintenance/a"])
    finally:
        testbed.faults.restart_process("server-west-0")
        run_admin_command(testbed, "maintenance", "server-west-0", "--for", "0s")
    wait_for_state(testbed, lambda state: not state.recoveries)


def test_files_cached_after_the_backup_are_not_recalled_again(testbed, tmp_path):
    paths = [f"/data/cached/{index}" for index in range(4)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.run_function("east", read_archive_files, paths[:3])
    kept_content_ids = set(count_sites_by_content(testbed))
    testbed.run_function("east", read_archive_files, paths[3:])
    (erased_content_id,) = set(count_sites_by_content(testbed)) - kept_content_ids
    erase_control_state(testbed)
    testbed.wait_until_ready()
    # Each restart causes an audit, which must leave the pieces for the restore.
    for action in (testbed.faults.kill_process, testbed.faults.restart_process):
        for name in LATE_SERVERS:
            action(name)
    testbed.wait_until_ready()
    time.sleep(2)
    for server in testbed.config.servers:
        for piece_path in Path(server.data_directory, "pieces").glob(f"{erased_content_id:016x}-*"):
            piece_path.unlink()
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    testbed.run_function("east", read_archive_files, paths)
    assert (count_tape_reads(testbed, paths[:3]), count_tape_reads(testbed, paths[3:])) == (3, 2)


def test_restore_finishes_when_lost_servers_return(testbed, tmp_path):
    def stop_late_servers():
        for name in LATE_SERVERS:
            testbed.faults.kill_process(name)
        wait_for_state(
            testbed, lambda state: {state.servers[name].state for name in LATE_SERVERS} == {ServerState.LOST}
        )

    def start_late_servers():
        for name in LATE_SERVERS:
            testbed.faults.restart_process(name)
        wait_for_state(testbed, lambda state: {state.servers[name].state for name in LATE_SERVERS} == {ServerState.UP})

    def remove_small_outputs():
        # A listing would wait for the late servers.
        paths = load_state(config).outputs.keys() & small_paths
        for path in paths:
            costage.Client().remove_output(path)
        return paths

    def list_small_outputs():
        entries = costage.Client().list_directory("/outputs/demo", recursive=True)
        return {entry.path for entry in entries} & small_paths

    # Any one server of such an output has enough to recover it.
    small_paths = {f"/outputs/demo/small/{5 * index + 1}" for index in range(8)}
    seeds, paths = {f"late/{index}": str(index) for index in range(6)}, ["/data/late/a"]
    testbed.archive_files([ArchiveFile(paths[0], FILE_SIZE)])
    config = testbed.config
    stop_late_servers()
    run_admin_command(testbed, "backup", tmp_path / "backup")
    start_late_servers()
    testbed.run_function("east", write_outputs, seeds)
    testbed.run_function("east", save_outputs, small_paths)
    testbed.run_function("east", read_archive_files, paths)
    for name in LATE_SERVERS:
        testbed.faults.kill_process(name)
    output = run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    removed_paths = testbed.run_function("east", remove_small_outputs)
    start_late_servers()
    wait_for_state(testbed, lambda state: not state.recoveries)
    testbed.run_function("west", check_directory, "late", seeds)
    testbed.run_function("east", read_archive_files, paths)
    assert count_tape_reads(testbed, paths) == 1
    assert all(name in output for name in LATE_SERVERS)
    assert removed_paths and testbed.run_function("west", list_small_outputs) == small_paths - removed_paths


@pytest.mark.parametrize("keeps_layouts", [True, False])
def test_outputs_in_a_layout_that_the_backup_lacks_survive_lost_servers_at_each_site(
    testbed, start_testbed, topology, tmp_path, keeps_layouts
):
    if keeps_layouts:
        testbed = start_testbed(topology)
    seeds = {f"layout/{index}": str(index) for index in range(6)}
    run_admin_command(testbed, "backup", tmp_path / "backup")
    names = {testbed.faults.add_server(site) for site in ("east", "west")}
    wait_for_state(testbed, lambda state: names <= {name for each in state.layouts.values() for name in each.servers})
    testbed.wait_until_ready()
    testbed.run_function("east", write_outputs, seeds)
    for name in ("server-east-0", "server-west-0", "server-west-1"):
        testbed.faults.kill_process(name)
    if keeps_layouts:
        run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    else:
        restore_without_present_layouts(testbed, tmp_path / "backup")
    wait_for_state(testbed, lambda state: all(f"/outputs/demo/{name}" in state.outputs for name in seeds))
    testbed.run_function("west", check_directory, "layout", seeds)


def test_restore_finishes_without_a_server_that_left_the_configuration_undrained(testbed, tmp_path):
    for site in ("east", "west"):
        testbed.faults.restore_site(site)
    name = testbed.faults.add_server("east")
    wait_for_state(testbed, lambda state: name in state.servers and not state.recoveries)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.faults.remove_server(name)
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    wait_for_state(testbed, lambda state: not state.recoveries)


def test_copies_of_cached_files_take_no_more_space_while_the_search_is_open(start_testbed, topology, tmp_path):
    # The shared testbed has lost a server, which an added one can replace without a new layout.
    testbed = start_testbed(topology)

    def list_keys():
        directories = [Path(each.data_directory, "pieces") for each in testbed.config.servers if each.site == "east"]
        return {parse_piece_name(path.name) for directory in directories for path in directory.rglob("*")} - {None}

    paths = [f"/data/copied/{index}" for index in range(4)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    name = testbed.faults.add_server("east")
    wait_for_state(testbed, lambda state: any(name in layout.servers for layout in state.layouts.values()))
    testbed.wait_until_ready()
    earlier_ids = {key.content_id for key in list_keys()}
    testbed.run_function("east", read_archive_files, paths)
    old_keys = {key for key in list_keys() if key.content_id not in earlier_ids}
    testbed.faults.kill_process("server-west-0")
    restore_without_present_layouts(testbed, tmp_path / "backup")

    def has_replaced_pieces():
        keys = {key for key in list_keys() if key.content_id not in earlier_ids}
        return keys != old_keys and len(keys) == len(paths)

    wait_until(has_replaced_pieces, timeout=20)
    testbed.run_function("east", read_archive_files, paths)
    assert count_tape_reads(testbed, paths) == len(paths)


def test_delayed_rename_and_expired_removal_survive_the_loss_of_all_control_state(start_testbed, topology, tmp_path):
    def rename_with_retry():
        request = RenameOutput("/outputs/demo/names/old", "/outputs/demo/names/new", False)
        with pytest.raises(UnavailableError, match="not yet durable: the block servers server-"):
            Session().call(request, timeout=7)
        (tmp_path / "refused").touch()
        Session().call(request, timeout=60)

    testbed = start_testbed(topology)
    testbed.run_function("east", write_outputs, {"names/removed": "removed"})
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.run_function("east", remove_output, "names/removed")
    wait_until(lambda: not count_sites_by_content(testbed))
    testbed.run_function("east", write_outputs, {"names/old": "content"})
    apply_faults(testbed.config.servers, testbed.faults.kill_process)
    renamer = testbed.start_function("east", rename_with_retry)
    wait_until(lambda: (tmp_path / "refused").exists() or not renamer.is_running(), timeout=60)
    apply_faults(testbed.config.servers, testbed.faults.restart_process)
    renamer.wait_for_result()
    apply_faults(testbed.config.servers, testbed.faults.kill_process)
    with mock.patch("costage.blockserver.disk.store.TOMBSTONE_LIFETIME", 0):
        for server in testbed.config.servers:
            (store := PieceStore(Path(server.data_directory), server.capacity)).expire_tombstones()
            assert not store.list_tombstones(None, 1)
    erase_control_state(testbed)
    apply_faults(testbed.config.servers, testbed.faults.restart_process)
    testbed.wait_until_ready()
    patch = (
        f"logged = backup.load_backup({str(tmp_path / 'backup')!r}); logged.state.time -= {TOMBSTONE_LIFETIME}; "
        "backup.load_backup = lambda path: logged"
    )
    restore_with_patch(testbed, tmp_path / "backup", patch)
    testbed.run_function("west", check_directory, "names", {"names/new": "content"})
