"""If the log archive is lost too, a backup applies, no unknown piece is deleted, and `admin salvage` names outputs."""

import asyncio
import contextlib
import os
from pathlib import Path

import pytest

import costage
from costage.blockserver.disk.store import parse_piece_name
from costage.cli.admin._salvage import salvage_outputs
from costage.model.errors import UnavailableError
from costage.store.salvage import Salvage
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.tape_content import generate_content
from tests.cluster.test_restore import (
    FILE_SIZE,
    check_directory,
    read_archive_files,
    run_costage,
    topology,  # noqa: F401
    write_outputs,
)
from tests.control_loss import (
    apply_faults,
    erase_control_state,
    restore_without_archive,
    run_admin_command,
    wait_for_state,
)
from tests.output_load import count_sites_by_content, load_state


def list_piece_paths(testbed):
    return [path for server in testbed.config.servers for path in Path(server.data_directory, "pieces").iterdir()]


def get_content_id(testbed, name):
    return testbed.run_function("east", lambda: costage.Client().stat(f"/outputs/demo/{name}").content_id)


def read_recovered_outputs(directory):
    client = costage.Client(allow_incomplete=True)
    entries = list(client.list_directory(f"/outputs/demo/recovered/{directory}", recursive=True))
    assert not any(entry.is_complete for entry in entries)
    return {entry.path.rpartition("/")[2].partition("-")[2]: client.open(entry.path).read() for entry in entries}


def salvage_beside_a_writer(name):
    """Replace the output `name` while the salvage reads its former version."""
    read_output = Salvage.read_output

    async def replace_and_read(salvage, found, target):
        if found.manifest.path == f"/outputs/demo/{name}":
            await asyncio.to_thread(write_outputs, {name: "second version"})
        await read_output(salvage, found, target)

    Salvage.read_output = replace_and_read
    with contextlib.suppress(UnavailableError):  # It asks for a repetition.
        asyncio.run(salvage_outputs(Path(os.environ["COSTAGE_CONFIG"]), may_discard=False))


def test_backup_applies_and_salvage_saves_later_and_moved_outputs(testbed, tmp_path):
    def get_generations():
        state = load_state(config)
        return {each.generation for each in state.files.list_replicas(state.outputs["/outputs/demo/old/moved"].file_id)}

    config, backup = testbed.config, tmp_path / "backup"
    testbed.archive_files([ArchiveFile("/data/a", FILE_SIZE)])
    testbed.run_function("east", read_archive_files, ["/data/a"])
    testbed.run_function("east", write_outputs, {"old/moved": "moved", "old/replaced": "first", "lost/result": "lost"})
    lost_id, former_generations = get_content_id(testbed, "lost/result"), testbed.run_function("east", get_generations)
    run_admin_command(testbed, "backup", backup)
    expected_backup = backup.read_bytes()
    # Narrower layouts give these outputs new replicas, and are unknown to the backup.
    run_admin_command(testbed, "drain", "server-east-3", "server-west-3")
    assert former_generations.isdisjoint(testbed.run_function("east", get_generations))
    wait_until(
        lambda: former_generations.isdisjoint(
            parse_piece_name(path.name).generation for path in list_piece_paths(testbed)
        )
    )
    testbed.run_function("east", write_outputs, {"later/whole": "whole", "later/degraded": "degraded"})
    run_costage(testbed, "put", "-", "/outputs/demo/later/empty", input="", check=True)
    degraded_id = get_content_id(testbed, "later/degraded")

    def destroy_pieces():
        apply_faults(config.servers, testbed.faults.kill_process)
        for path in testbed.directory.glob("data/server-*/piece-log-*"):
            path.unlink()  # A restart would write its pieces again.
        degraded_paths = [path for path in list_piece_paths(testbed) if parse_piece_name(path.name)[0] == degraded_id]
        for path in list_piece_paths(testbed):
            is_degraded = path in degraded_paths and path.parents[1].name not in ("server-east-1", "server-east-2")
            if is_degraded or parse_piece_name(path.name).content_id == lost_id:
                path.unlink()
        apply_faults(config.servers, testbed.faults.restart_process)

    erase_control_state(testbed, with_archive=True, before_restart=destroy_pieces)
    piece_paths = list_piece_paths(testbed)
    testbed.wait_until_ready()
    wait_until(lambda: "admin salvage" in run_costage(testbed, "admin", "status", user="admin").stdout, timeout=60)
    result = run_costage(testbed, "admin", "backup", backup, user="admin")
    assert result.returncode and "restore it" in result.stderr and backup.read_bytes() == expected_backup
    run_costage(testbed, "put", "-", "/outputs/demo/later/interim", input="interim", check=True)
    assert "--force" in run_costage(testbed, "admin", "restore", backup, user="admin").stderr
    assert "admin salvage" in run_admin_command(testbed, "restore", "--force", backup)
    assert "nothing to restore" in run_admin_command(testbed, "restore", "--force", backup)

    testbed.faults.kill_process("server-west-0")
    assert "server-west-0" in run_costage(testbed, "admin", "salvage", user="admin").stderr
    testbed.faults.restart_process("server-west-0")
    testbed.wait_until_ready()
    run_admin_command(testbed, "quota", "demo", "--outputs", "1B")
    assert "could not save" in run_costage(testbed, "admin", "salvage", user="admin").stderr
    assert all(path.exists() for path in piece_paths if parse_piece_name(path.name)[0] == degraded_id)
    run_admin_command(testbed, "quota", "demo", "--outputs", "1TB")
    testbed.run_function("east", salvage_beside_a_writer, "old/replaced")
    run_admin_command(testbed, "salvage")

    expected = {name: generate_content(name, 0, FILE_SIZE) for name in ("whole", "degraded")}
    assert testbed.run_function("west", read_recovered_outputs, "later") == expected | {
        "empty": b"",
        "interim": b"interim",
    }
    testbed.run_function("west", check_directory, "old", {"old/moved": "moved", "old/replaced": "second version"})
    assert "on no block server" in run_costage(testbed, "cat", "/outputs/demo/lost/result").stderr
    run_costage(testbed, "rm", "/outputs/demo/lost/result", check=True)
    wait_for_state(testbed, lambda state: not state.recoveries)
    assert degraded_id not in count_sites_by_content(testbed)
    testbed.run_function("east", read_archive_files, ["/data/a"])
    run_admin_command(testbed, "backup", backup)
    assert backup.read_bytes() != expected_backup


def test_jobs_that_a_backup_lacks_share_no_id_attempt_or_token_with_later_ones(testbed, tmp_path):
    def submit_job():
        script = f"cd {tmp_path}; test -e retried; cp $BEARER_TOKEN_FILE copy; mv copy token; sleep 600"
        options = {"site": "east", "workers": 1, "rate": "1MB/s", "time": "20m", "directory": tmp_path / "source"}
        job = costage.Client().submit("/data/tokens", ["sh", "-ec", script], **options)
        assert job.wait(90).state == "failed"
        return job.id

    def start_retry():
        assert run_costage(testbed, "retry", job_id).returncode == 0
        wait_until((tmp_path / "token").exists, 90)
        return (tmp_path / "token").replace(tmp_path / "used").read_text().strip()

    def save_with_token(token):
        with costage.open(f"/outputs/demo/{job_id}/0/result", "wb", token=token) as file:
            file.write(b"1")

    def stage_file():
        return costage.Client().stage("/data/tokens", site="east").id

    (tmp_path / "source").mkdir()
    testbed.archive_files([ArchiveFile("/data/tokens", 1000)])
    job_id = testbed.run_function("east", submit_job)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    (tmp_path / "retried").touch()
    lost_token, lost_id = start_retry(), testbed.run_function("east", stage_file)
    restore_without_archive(testbed, tmp_path / "backup")
    token = start_retry()
    with pytest.raises(costage.AuthenticationError, match="a restore has lost it"):
        testbed.run_function("west", save_with_token, lost_token)
    testbed.run_function("west", save_with_token, token)
    assert testbed.run_function("east", stage_file) > lost_id
