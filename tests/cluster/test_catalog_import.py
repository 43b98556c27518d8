import hashlib
import json

import pytest

from costage.testbed import ArchiveFile, Server, Site, Tape, Topology


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, servers=(Server(),)) for name in ("archive", "east"))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0.0))


def import_dump(testbed, text, *options):
    command = ["costage", "admin", "catalog", "import", "-", *options]
    return testbed.run_command("archive", command, user="admin", input=text, timeout=120)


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
    cached = import_dump(testbed, f"path,size,checksum\n{paths[0]},3,1\n", "--correct-checksums")
    assert cached.returncode == 2 and "immutable" in cached.stderr


def test_import_is_atomic_across_segments_and_incremental(testbed):
    header = "path\tsize\tadler32\tcartridge\n"
    assert import_dump(testbed, header + "/z/last\t1\t1\tV1\n").returncode == 0
    rows = "".join(f"/many/{index // 100}/{index}\t{index}\t{index:x}\tV1\n" for index in range(20_100))
    for bad_row in ("/z/last\t2\t1\tV1\n", "/z/last/child\t1\t1\tV1\n", "/z/new\t1\txyz\tV1\n"):
        result = import_dump(testbed, header + rows + bad_row)
        assert result.returncode == 2 and "line 20102: " in result.stderr and "nothing was imported" in result.stderr
    assert list_checksums(testbed, "/many/0") == {}
    result = import_dump(testbed, header + rows + "/z/last\t1\t1\tV2\n")
    assert result.stdout == "Imported 20,100 new files; 1 updated, 0 unchanged.\n"
    assert len(list_checksums(testbed, "/many/200")) == 100
    result = import_dump(testbed, header + rows + "/z/last\t1\t2\t\n", "--correct-checksums")
    assert result.stdout == "Imported 0 new files; 1 updated, 20,100 unchanged.\n"
    assert list_checksums(testbed, "/z") == {"/z/last": "adler32:00000002"}
