import gzip
import hashlib
import json
import sqlite3
import subprocess
from concurrent import futures
from pathlib import Path

import fsspec
import pytest

import costage
from costage.model.errors import ConflictError
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.interfaces import GatewayConnection, run_mount
from tests.programs import pause_processes, require_programs


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, 4, (Server(),), gateway=name == "east") for name in ("archive", "east", "west"))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0.0))


def import_dump(testbed, text, *options):
    command = ["costage", "admin", "catalog", "import", "-", *options]
    return testbed.run_command("archive", command, user="admin", input=text, timeout=120)


def run_admin(testbed, *arguments):
    return testbed.run_command("archive", ["costage", "admin", *arguments], user="admin", timeout=120)


def run_costage(testbed, *arguments):
    return testbed.run_command("east", ["costage", *arguments], timeout=60)


def write_to_tape(testbed, local_path, path, content, cartridge="V1"):
    """Replace the file on tape without registering it, and return its dump."""
    local_path.write_text(content)
    with sqlite3.connect(testbed.tape.directory / "library.sqlite") as database:
        database.execute("DELETE FROM files WHERE path = ?", (path,))
    (file,) = testbed.tape.add_files([ArchiveFile(path, cartridge=cartridge, content=local_path)])
    return f"path,checksum,cartridge,position,size\n{path},{file.checksum},{cartridge},{file.position},{file.size}\n"


def list_checksums(testbed, directory):
    result = testbed.run_command("east", ["costage", "ls", "--json", directory])
    return {entry["path"]: entry["checksum"] for entry in json.loads(result.stdout or "[]")}


def test_imported_files_are_verified_against_every_checksum_spelling(testbed, tmp_path):
    (content_path := tmp_path / "abc").write_bytes(b"abc")
    digests = [hashlib.new(name, b"abc").hexdigest() for name in ("md5", "sha256")]
    spellings = ["adler32:024d0127", "ADLER32:24d0127", "024D0127", *digests, "024d0128"]
    paths = [f"/data/abc/{index}" for index in range(len(spellings))]
    entries = testbed.tape.add_files([ArchiveFile(path, content=content_path) for path in paths])
    text = "\ufeffpath,size,checksum,cartridge,position\r\n" + "".join(
        f"{entry.path},3,{spelling},{entry.cartridge},{entry.position}\r\n"
        for entry, spelling in zip(entries, spellings, strict=True)
    )
    assert import_dump(testbed, text).stdout == "Imported 6 new files; 0 updated, 0 unchanged.\n"
    expected = [*["adler32:024d0127"] * 3, f"md5:{digests[0]}", f"sha256:{digests[1]}", "adler32:024d0128"]
    assert list(list_checksums(testbed, "/data/abc").values()) == expected
    assert testbed.run_command("east", ["costage", "cat", *paths[:5]], check=True).stdout == "abc" * 5
    mismatch = testbed.run_command("east", ["costage", "cat", paths[5]])
    assert (mismatch.returncode, mismatch.stdout) == (1, "")
    assert "024d0127" in mismatch.stderr and "024d0128" in mismatch.stderr
    assert paths[5] in run_admin(testbed, "recalls").stdout
    result = import_dump(testbed, text.replace("024d0128", "024d0127"), "--correct-checksums")
    assert result.stdout == "Imported 0 new files; 1 updated, 5 unchanged.\n"
    assert run_costage(testbed, "cat", paths[5]).stdout == "abc"
    assert paths[5] not in run_admin(testbed, "recalls").stdout
    # A cached copy was verified against the old checksum only.
    assert import_dump(testbed, f"path,size,checksum\n{paths[0]},3,1\n", "--correct-checksums").returncode == 0
    cached = run_costage(testbed, "cat", paths[0])
    assert (cached.returncode, cached.stdout) == (1, "")
    assert import_dump(testbed, f"path,size,checksum\n{paths[0]},3,024d0127\n", "--correct-checksums").returncode == 0
    assert run_costage(testbed, "cat", paths[0]).stdout == "abc"


def test_import_is_atomic_across_segments_and_incremental(testbed):
    header = "path\tsize\tadler32\tcartridge\n"
    assert import_dump(testbed, header + "/z/last\t1\t1\tV1\n").returncode == 0
    rows = "".join(f"/many/{index // 100}/{index}\t{index}\t{index:x}\tV1\n" for index in range(20_100))
    for bad_rows in ("/z/last\t1\t1\tV1\n/z/last\t2\t1\tV1\n", "\n/z/new\t1\txyz\tV1\n", "\n/z/new\t1\t1\tV"):
        result = import_dump(testbed, header + rows + bad_rows)
        assert result.returncode == 2 and "line 20103: " in result.stderr and "nothing was imported" in result.stderr
    assert list_checksums(testbed, "/many/0") == {}
    result = import_dump(testbed, header + rows + "/z/last\t1\t1\tV2\n")
    assert result.stdout == "Imported 20,100 new files; 1 updated, 0 unchanged.\n"
    assert len(list_checksums(testbed, "/many/200")) == 100
    result = import_dump(testbed, header + rows + "/z/last\t1\t2\t\n", "--correct-checksums")
    assert result.stdout == "Imported 0 new files; 1 updated, 20,100 unchanged.\n"
    assert list_checksums(testbed, "/z") == {"/z/last": "adler32:00000002"}
    result = import_dump(testbed, header + rows, "--adler32-seed", "0")
    assert result.returncode == 2 and "--replace-all" in result.stderr
    assert list_checksums(testbed, "/many/0/1") == {"/many/0/1": "adler32:00000001"}
    assert run_admin(testbed, "catalog", "remove", "/many").stdout == "Removed 20,100 files from the catalog.\n"
    assert list_checksums(testbed, "/many") == {}
    assert "no such archive file" in run_admin(testbed, "catalog", "remove", "/many").stderr


def test_conflict_with_the_catalog_skips_only_its_row(testbed):
    import_dump(testbed, "path,size,checksum\n/c/file,1,1\n/c/directory/a,1,1\n")
    text = "path,size,checksum\n/c/file/a,1,1\n/c/directory,1,1\n/c/other,1,1\n"
    result = import_dump(testbed, text)
    assert (result.returncode, result.stdout) == (1, "Imported 1 new file; 0 updated, 0 unchanged.\n")
    assert "skipped /c/file/a: " in result.stderr and "skipped /c/directory: " in result.stderr
    for path in ("/c/file", "/c/directory"):
        assert run_admin(testbed, "catalog", "remove", path).returncode == 0
    assert import_dump(testbed, text).stdout == "Imported 2 new files; 0 updated, 1 unchanged.\n"


def test_compressed_utf16_dump_is_read_unless_it_is_truncated(testbed, tmp_path):
    data, path = gzip.compress("path,size,checksum\r\n/é,3,1:024d0127\r\n".encode("utf-16")), tmp_path / "a.csv.gz"
    path.write_bytes(data[:-5])
    result = run_admin(testbed, "catalog", "import", str(path))
    assert result.returncode == 2 and "truncated" in result.stderr
    path.write_bytes(data)
    assert run_admin(testbed, "catalog", "import", str(path)).returncode == 0
    assert list_checksums(testbed, "/é") == {"/é": "adler32:024d0127"}


def test_running_job_fails_when_its_cached_input_is_replaced(testbed, tmp_path):
    path, local_path = "/data/job/a", tmp_path / "a"
    import_dump(testbed, write_to_tape(testbed, local_path, path, "old"))
    script = f"costage cat {path} | grep newer || {{ echo started; sleep 100; }}"
    run_costage(testbed, "submit", path, "--name", "replaced", "--workers", "1", "--", "sh", "-c", script)
    wait_until(lambda: "started" in run_costage(testbed, "logs", "replaced").stdout)
    assert f"replaced {path}: 5 bytes" in import_dump(testbed, write_to_tape(testbed, local_path, path, "newer")).stderr
    status = json.loads(run_costage(testbed, "status", "replaced", "--json").stdout)
    assert status["state"] == "failed" and path in status["reason"]
    wait_until(lambda: run_costage(testbed, "retry", "replaced").returncode == 0)
    assert run_costage(testbed, "wait", "replaced").returncode == 0


@require_programs("fusermount3")
def test_no_interface_serves_the_old_content_of_a_replaced_file(testbed, tmp_path):
    def read_versions():
        filesystem, connection, contents = fsspec.filesystem("costage"), GatewayConnection(), []
        filesystem.cat_file(path, 0, 1)
        for marker in ("imported", "replaced"):
            wait_until((tmp_path / marker).exists)
            local_content = Path(f"{tmp_path}/mount{path}").read_bytes()
            contents += [costage.open(path).read(), connection.fetch_reply("GET", path).body, local_content]
            (tmp_path / "read").touch()
        with pytest.raises(ConflictError):
            filesystem.cat_file(path, 1, 2)
        return contents

    path = "/data/versions/a"
    import_dump(testbed, write_to_tape(testbed, tmp_path / "imported", path, "old"))
    with run_mount(testbed, "east", tmp_path / "mount"):
        reader = testbed.start_function("east", read_versions)
        wait_until((tmp_path / "read").exists)
        import_dump(testbed, write_to_tape(testbed, tmp_path / "imported", path, "newer"))
        (tmp_path / "replaced").touch()
        assert reader.wait_for_result(60) == [b"old"] * 3 + [b"newer"] * 3


@require_programs("fusermount3")
def test_process_without_an_agent_does_not_reopen_a_replaced_file(testbed, tmp_path):
    def read_versions():
        mounted_path = Path(f"{tmp_path}/mount{path}")
        readers = [lambda: costage.open(path).size, lambda: mounted_path.stat().st_size, mounted_path.read_bytes]
        assert [read() for read in readers] == [3, 3, b"old"]
        (tmp_path / "read").touch()
        wait_until((tmp_path / "paused").exists, 120)
        with futures.ThreadPoolExecutor() as executor:
            results = list(map(executor.submit, readers))
            futures.wait(results, timeout=12)  # Longer than a lookup's timeout.
            (tmp_path / "waited").touch()
            return [result.result() for result in results]

    path = "/data/outage/a"
    import_dump(testbed, write_to_tape(testbed, tmp_path / "imported", path, "old"))
    with run_mount(testbed, "east", tmp_path / "mount"):
        reader = testbed.start_function("east", read_versions)
        wait_until((tmp_path / "read").exists, 60)
        assert import_dump(testbed, write_to_tape(testbed, tmp_path / "imported", path, "newer")).returncode == 0
        with pause_processes(testbed, testbed.list_processes("agent")):
            (tmp_path / "paused").touch()
            wait_until((tmp_path / "waited").exists, 60)
        assert reader.wait_for_result(60) == [5, 5, b"newer"]
    testbed.wait_until_ready()


def test_read_of_a_repacked_file_waits_for_the_import(testbed, tmp_path):
    path = "/data/repacked"
    import_dump(testbed, write_to_tape(testbed, tmp_path / "a", path, "abc"))
    repack_dump = write_to_tape(testbed, tmp_path / "a", path, "abc", "V2")
    reader = testbed.start_function("east", lambda: costage.open(path, timeout=60).read())
    wait_until(lambda: f"{path} is not on cartridge V1" in Path(testbed.get_process("mover-0").log).read_text())
    import_dump(testbed, repack_dump)
    assert reader.wait_for_result(60) == b"abc"


def test_operator_clears_a_failure(testbed, tmp_path):
    import_dump(testbed, write_to_tape(testbed, tmp_path / "a", path := "/data/corrupt", "abc"))
    testbed.faults.corrupt_tape(path, 3)
    assert run_costage(testbed, "cat", path).returncode == 1
    listing = run_admin(testbed, "recalls", "--retry").stdout
    assert path in listing and "Cleared 1 failure." in listing
    assert run_costage(testbed, "cat", path).stdout == "abc"


@pytest.mark.parametrize("action", ["import", "remove"])
def test_correction_is_not_acknowledged_while_an_isolated_site_serves_the_old_file(testbed, tmp_path, action):
    def start_correction():
        command = ["costage", "admin", "catalog", action, str(dump_path) if action == "import" else path]
        process = testbed.start_command("archive", command, user="admin", stderr=subprocess.PIPE)
        assert "waiting for east" in process.stderr.readline()
        return process

    path, dump_path = f"/data/isolated/{action}", tmp_path / "dump.csv"
    import_dump(testbed, write_to_tape(testbed, tmp_path / "a", path, "old"))
    assert run_costage(testbed, "cat", path).stdout == "old"
    dump_path.write_text(write_to_tape(testbed, tmp_path / "a", path, "newer"))
    testbed.faults.partition_network("east")
    with start_correction() as interrupted:
        interrupted.kill()
    # The repetition finds nothing to change, and must wait all the same.
    with start_correction() as repeated:
        assert run_costage(testbed, "cat", path).stdout == "old"
        assert "east may still serve" in run_admin(testbed, "status").stdout
        assert repeated.poll() is None
        testbed.faults.heal_network()
        assert repeated.wait(60) == (0 if action == "import" else 1)
    assert run_costage(testbed, "cat", path).stdout == ("newer" if action == "import" else "")
