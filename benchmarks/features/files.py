"""The scenarios with many files, downloads or descriptors."""

import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from xml.parsers import expat

import costage
from benchmarks.control.catalog_import import get_peak_memory
from benchmarks.features.measuring import SITE, Run, print_duration
from costage.model.identity import Identity
from costage.model.units import format_size
from costage.testbed import ArchiveFile
from costage.testbed.interfaces import GatewayConnection, run_mount
from costage.testbed.tape_content import generate_content

DOWNLOAD_SIZE = 40 * 2**20
DOWNLOAD_FILE_COUNT = 25
LOGIN_DESCRIPTOR_LIMIT = 1024


def measure_outputs(run: Run, count: int) -> None:
    """small outputs in one directory"""
    (run.directory / "local").mkdir()
    for index in range(count):
        (run.directory / f"local/{index}").write_text(str(index))
    run.time_command("put -r local /outputs/demo/all")
    run.time_command("share /outputs/demo/all --group /cms")
    run.time_command("quota")
    assert len(run.time_command("ls /outputs/demo/all")) == count
    run.time_command("get -r /outputs/demo/all copy")
    assert all((run.directory / f"copy/{index}").read_text() == str(index) for index in range(count))
    run.time_command("rm -r /outputs/demo/all")
    assert not run.time_command("ls /outputs/demo")


def count_listed_entries(path: str) -> int:
    def count_element(name: str) -> None:
        nonlocal entry_count
        entry_count += name == "D:response"

    entry_count, parser = 0, expat.ParserCreate()
    parser.EndElementHandler = count_element
    parser.ParseFile(GatewayConnection(None).start_request("PROPFIND", path))
    return entry_count


def measure_directory(run: Run, count: int) -> None:
    """archive files in one directory"""
    with (run.directory / "catalog.csv").open("w") as file:
        file.write("path,size,adler32,cartridge,position\n")
        file.writelines(f"/data/run/events-{index:07}.root,1000,00000001,T1,{index}\n" for index in range(count))
    run.time_command("admin catalog import catalog.csv", user="admin")
    run.time_command("stat /data/run/events-0000000.root")
    for pattern in ("run/events-000012?.root", "run/*-000012?.root", "**/*-000012?.root"):
        assert len(run.time_command(f"ls /data/{pattern}")) == 10
    with print_duration("PROPFIND"):
        assert run.testbed.run_function(SITE, count_listed_entries, "/data/run") == count + 1
    run.print_peak_memory("gateway")


def download_files(paths: list[str], tokens: list[str]) -> None:
    """Read the bodies only when all downloads have started."""
    contents = {path: generate_content(path, 0, DOWNLOAD_SIZE) for path in set(paths)}
    barrier = threading.Barrier(len(paths))

    def download_file(path: str, token: str) -> None:
        response = GatewayConnection().start_request("GET", path, headers={"Authorization": f"Bearer {token}"})
        barrier.wait(120)
        for offset in range(0, DOWNLOAD_SIZE, 2**20):
            assert response.read(2**20) == contents[path][offset : offset + 2**20]

    with ThreadPoolExecutor(len(paths)) as executor:
        list(executor.map(download_file, paths, tokens))


def measure_downloads(run: Run, count: int) -> None:
    """concurrent HTTPS downloads of 42 MB, by up to ten users"""
    paths = [f"/data/run/{index % DOWNLOAD_FILE_COUNT}" for index in range(count)]
    run.testbed.archive_files(ArchiveFile(path, DOWNLOAD_SIZE, "T1") for path in set(paths))
    run.time_command("stage /data/run --wait")
    tokens = [run.testbed.issue_token(Identity(f"user{index}")) for index in range(10)]
    with print_duration("downloads"):
        run.testbed.run_function(SITE, download_files, paths, [tokens[index % 10] for index in range(count)])
    run.print_peak_memory("gateway")


def write_open_outputs(directory: str, count: int) -> None:
    def close_file(index: int) -> None:
        files[index].close()
        assert costage.open(f"/outputs/demo/{index}").read() == b"%d" % index

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    files = [open(f"{directory}/{index}", "wb", buffering=0) for index in range(count)]  # noqa: SIM115
    for index, file in enumerate(files):
        file.write(b"%d" % index)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(close_file, range(count)))


def measure_open_outputs(run: Run, count: int) -> None:
    """outputs that are open at once on a mount"""
    limits, directory = resource.getrlimit(resource.RLIMIT_NOFILE), run.testbed.directory / "mount"
    resource.setrlimit(resource.RLIMIT_NOFILE, (LOGIN_DESCRIPTOR_LIMIT, limits[1]))
    with run_mount(run.testbed, SITE, directory) as mount:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        with print_duration("opens in turn, and closes from 16 threads"):
            run.testbed.run_function(SITE, write_open_outputs, f"{directory}/outputs/demo", count)
        print(f"  peak memory, mount: {format_size(get_peak_memory(mount.pid))}")
