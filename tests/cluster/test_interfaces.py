"""The same analyses and faults through the Python API, fsspec, the mount and HTTPS."""

import contextlib
import errno
import http.client
import io
import json
import os
import subprocess
import sys
from pathlib import Path

import awkward
import fsspec
import h5py
import numpy as np
import pytest
import uproot

import costage
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.auth.token_discovery import discover_token
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.interfaces import GatewayConnection, get_gateway_address, run_mount
from costage.testbed.tape_content import generate_content
from tests.programs import INTERFACE_TOPOLOGY, pause_processes, require_programs

pytestmark = require_programs("fusermount3")

INTERFACES = ("api", "fsspec", "mount", "https")
SAMPLE_DIRECTORY = Path(os.environ.get("COSTAGE_SAMPLE_DIRECTORY", Path(__file__).parents[3] / "shared/data"))
SAMPLE_SUMS = {
    ("nanoAOD_2015_CMS_Open_Data_ttbar.root", "Events", "Jet_pt"): 16785.6171875,
    ("uproot-HZZ.root", "events", "Muon_E"): 382567.08898067474,
    ("uproot-Zmumu.root", "events", "M"): 184794.47122814777,
    ("Run2012BC_DoubleMuParked_Muons_1000evts_rntuple_v1-0-0-0.root", "Events", "Muon_pt"): 44958.01849317551,
}


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def mount_log(testbed):
    path = testbed.directory / "logs/mount.log"
    with path.open("w") as log, run_mount(testbed, "east", testbed.directory / "mount", stderr=log):
        yield path


def open_file(interface, path):
    """Return a binary file that is seekable, except through HTTPS."""
    match interface:
        case "api":
            return costage.open(path)
        case "fsspec":
            return fsspec.open(f"costage://{path}").open()
        case "mount":
            file = io.FileIO(f"{os.environ['COSTAGE_TESTBED']}/mount{path}")
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return file
    response = GatewayConnection().start_request("GET", path)
    if response.status != 200:
        raise http.client.HTTPException(response.status, json.load(response)["detail"])
    return response


def read_range(interface, path, offset, length):
    if interface == "https":
        reply = GatewayConnection().fetch_reply("GET", path, headers={"Range": f"bytes={offset}-{offset + length - 1}"})
        return {206: reply.body, 416: b""}[reply.status]
    with open_file(interface, path) as file:
        file.seek(offset)
        return file.read(length)


def open_with_uproot(interface, path):
    if interface == "https":
        session = costage.Client().session
        url = f"https://{get_gateway_address(session.config, session.site)}{path}"
        return uproot.open(url, headers={"Authorization": f"Bearer {discover_token()}"}, ssl=session.get_ssl_context())
    if interface == "api":
        return uproot.open(costage.open(path))
    return uproot.open(f"costage://{path}" if interface == "fsspec" else open_file(interface, path).name)


def archive_copies(testbed, local_path):
    """Archive one copy for each interface, so that each reads it cold."""
    testbed.archive_files(ArchiveFile(f"/data/{name}/{local_path.name}", content=local_path) for name in INTERFACES)


def test_reads_to_across_and_from_the_end_are_exact(testbed):
    def check_reads():
        for interface, size in cases * 2:
            path = f"/data/{interface}/{size}"
            content = generate_content(path, 0, size)
            for offset in (max(0, size - 3), size):
                assert read_range(interface, path, offset, 10) == content[offset:], (path, offset)
            assert open_file(interface, path).read() == content, path

    sizes = (0, 1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 4)
    cases = [(interface, size) for interface in INTERFACES for size in sizes]
    testbed.archive_files(ArchiveFile(f"/data/{interface}/{size}", size) for interface, size in cases)
    testbed.run_function("east", check_reads)


def write_samples(directory):
    """Write a TTree and an RNTuple with a jagged branch, and return their sums by path, tree and branch."""
    generator = np.random.default_rng(0)
    counts = generator.poisson(3, 10_000)
    momenta = generator.exponential(30, counts.sum()).astype("float32")
    events = {"Jet_pt": awkward.unflatten(momenta, counts)}
    for name in ("mktree", "mkrntuple"):
        with uproot.recreate(directory / f"{name}.root") as file:
            getattr(file, name)("Events", events)
    return {(path, "Events", "Jet_pt"): momenta.sum(dtype="float64") for path in directory.iterdir()}


def test_uproot_reads_trees_and_rntuples_cold_and_cached(testbed, tmp_path):
    """Where the scikit-hep-testdata files are present, they are read too."""

    def check_sums():
        for interface in INTERFACES * 2:
            for (path, tree, branch), expected in sums.items():
                array = open_with_uproot(interface, f"/data/{interface}/{path.name}")[tree][branch].array()
                assert awkward.ravel(array).to_numpy().sum(dtype="float64") == pytest.approx(expected, rel=1e-12)

    sums = write_samples(tmp_path)
    if SAMPLE_DIRECTORY.is_dir():
        sums |= {(SAMPLE_DIRECTORY / name, *branch): total for (name, *branch), total in SAMPLE_SUMS.items()}
    for path, _, _ in sums:
        archive_copies(testbed, path)
    testbed.run_function("east", check_sums)


def test_uproot_and_h5py_get_the_local_result_although_a_server_is_killed(testbed, tmp_path):
    def iterate_sums(interface):
        tree = open_with_uproot(interface, f"/data/{interface}/events.root")["Events"]
        file = open_file(interface, f"/data/{interface}/events.h5")
        hdf_file = h5py.File(
            io.BytesIO(file.read()) if interface == "https" else file.name if interface == "mount" else file
        )
        for index, arrays in enumerate(tree.iterate(step_size=100_000, library="np")):
            yield arrays["energy"].sum(), hdf_file["energy"][index].sum()

    def run_analyses():
        cold_sums = [list(iterate_sums(interface)) for interface in INTERFACES]
        analyses = list(map(iterate_sums, INTERFACES))
        first_sums = list(map(next, analyses))
        files = [open_file(interface, "/data/streamed") for interface in INTERFACES]
        heads = [file.read(BLOCK_SIZE) for file in files]
        subprocess.run(["costage", "testbed", "fault", "kill", "server-east-0"], check=True)
        for head, file in zip(heads, files, strict=True):
            assert head + file.read() == generate_content("/data/streamed", 0, 48 * BLOCK_SIZE)
        return cold_sums + [[first, *rest] for first, rest in zip(first_sums, analyses, strict=True)]

    baskets = np.random.default_rng().integers(2**30, size=(12, 100_000))
    with uproot.recreate(tmp_path / "events.root", compression=None) as file:
        tree = file.mktree("Events", {"energy": "int64"})
        for basket in baskets:
            tree.extend({"energy": basket})
    with h5py.File(tmp_path / "events.h5", "w") as file:
        file.create_dataset("energy", data=baskets, chunks=(1, 10_000))
    testbed.archive_files([ArchiveFile("/data/streamed", 48 * BLOCK_SIZE)])
    for name in ("events.root", "events.h5"):
        archive_copies(testbed, tmp_path / name)
    try:
        assert testbed.run_function("east", run_analyses) == [[(basket.sum(),) * 2 for basket in baskets]] * 8
    finally:
        testbed.faults.restart_process("server-east-0")
        testbed.wait_until_ready()


def test_corrupt_cached_blocks_never_reach_a_reader(testbed):
    def check_content():
        for interface in INTERFACES:
            path = f"/data/{interface}/flipped"
            assert open_file(interface, path).read() == generate_content(path, 0, 8 * BLOCK_SIZE), path

    testbed.archive_files(ArchiveFile(f"/data/{interface}/flipped", 8 * BLOCK_SIZE) for interface in INTERFACES)
    testbed.run_command("east", ["costage", "stage", "/data/*/flipped", "--wait"], check=True)
    assert len(testbed.faults.corrupt_disk("server-east-1")) >= len(INTERFACES)
    testbed.run_function("east", check_content)


def test_only_a_missing_file_looks_missing_and_each_error_names_its_cause(testbed, mount_log):
    def check_errors():
        for path, error_type, error_number, status, cause in cases:
            errors = {}
            for interface in INTERFACES:
                with pytest.raises(Exception) as raised:
                    open_file(interface, path).read()
                errors[interface] = raised.value
            assert (errors.pop("mount").errno, errors["https"].args[0]) == (error_number, status)
            assert type(errors["api"]) is type(errors["fsspec"]) is error_type
            logs = [mount_log.read_text()] if status != 404 else []
            assert all(path in message and cause in message for message in [*map(str, errors.values()), *logs]), errors

    cases = [
        ("/data/missing", costage.PathNotFoundError, errno.ENOENT, 404, "no such file"),
        ("/outputs/other", costage.AccessDeniedError, errno.EACCES, 403, "access denied"),
        ("/data/corrupt", costage.IntegrityError, errno.EIO, 502, "adler32"),
    ]
    testbed.archive_files([ArchiveFile("/data/corrupt", 1000)])
    testbed.faults.corrupt_tape("/data/corrupt")
    testbed.run_function("east", check_errors)


@pytest.mark.parametrize("is_complete", [False, True])
def test_copies_and_renames_are_complete_only_if_the_source_is(testbed, tmp_path, is_complete):
    def expect_refusal_if_incomplete():
        return contextlib.nullcontext() if is_complete else pytest.raises(costage.ConflictError, match="is incomplete")

    def copy_and_rename():
        filesystem, gateway = fsspec.filesystem("costage"), GatewayConnection()
        with costage.open(f"{root}/source", "wb") as file:
            file.write(b"content")
            if not is_complete:
                file.fsync()
                file.abort()
        filesystem.copy(f"{root}/source", f"{root}/copy")
        filesystem.mv(f"{root}/copy", f"{root}/fsspec")
        gateway.fetch_reply("COPY", f"{root}/source", headers={"Destination": f"{root}/copy"})
        gateway.fetch_reply("MOVE", f"{root}/copy", headers={"Destination": f"{root}/https"})
        script = "cp source copy; mv copy cp; cat source > cat; wc -c source > summary"
        subprocess.run(["sh", "-ec", script], cwd=f"{tmp_path}/mount{root}", check=True)
        command = ["costage", "cat", "--allow-incomplete", f"{root}/source"]
        warning = subprocess.run(command, capture_output=True, check=True).stderr
        assert (b"is incomplete" not in warning) == is_complete
        script = f"""
            {"" if is_complete else "!"} costage get -r {root} default
            costage get -r --allow-incomplete {root} all
            costage put all/source {root}/put
        """
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
        assert (tmp_path / "default").exists() == is_complete
        with contextlib.nullcontext() if is_complete else pytest.warns(RuntimeWarning, match="is incomplete"):
            filesystem.get(f"{root}/source", tmp_path / "download", allow_incomplete=True)
        filesystem.put(tmp_path / "download", f"{root}/upload")
        costage.Client().stage(f"{root}/source", dry_run=True, allow_incomplete=not is_complete)
        with expect_refusal_if_incomplete():
            costage.Client().stage(root, dry_run=True)
        with expect_refusal_if_incomplete():
            filesystem.get(root, tmp_path / "recursive", recursive=True)
        return {Path(entry.path).name: entry.is_complete for entry in costage.Client().list_directory(root)}

    root = f"/outputs/demo/copies-{is_complete}"
    expected = dict.fromkeys(["source", "fsspec", "https", "cp", "cat", "put", "upload"], is_complete)
    with run_mount(testbed, "east", tmp_path / "mount", "--allow-incomplete"):
        assert testbed.run_function("east", copy_and_rename) == expected | {"summary": True}


SKIPPING_ANALYSIS = """
import signal, sys
from pathlib import Path
from coffea.processor import Runner
import fsspec

def read_forever():
    while fsspec.open(sys.argv[1]).open().read():
        Path(sys.argv[2]).touch()

signal.signal(signal.SIGTERM, signal.SIG_IGN)
try:
    Runner.automatic_retries(0, True, read_forever)
except Exception as error:
    print(type(error).__name__)
"""
SKIPPING_SCRIPT = """
trap : TERM
while dd if={file} iflag=nocache of=/dev/null status=none || ! echo $?; do touch mount{index}.started; done
"""


def test_revoked_jobs_that_skip_unreadable_files_do_not_report_success(testbed, tmp_path):
    def read_under_reservation():
        with (
            costage.Client().reserve("/data/revoked", workers=1, rate="1MB/s", time="10m") as reservation,
            contextlib.suppress(costage.ReservationRevokedError),
        ):
            while costage.open("/data/revoked/0", **reservation.storage_options).read():
                (tmp_path / "reservation.started").touch()

    def start_job(worker_count, *command):
        arguments = [
            "costage",
            "run",
            "/data/revoked",
            "--workers",
            worker_count,
            "--rate",
            "1MB/s",
            "--shared-directory",
        ]
        arguments += ["--", *command]
        return testbed.start_command("east", arguments, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    testbed.archive_files(ArchiveFile(f"/data/revoked/{index}", 100_000) for index in range(2))
    jobs = [
        start_job("1", sys.executable, "-c", SKIPPING_ANALYSIS, "costage:///data/revoked/0", "fsspec.started"),
        start_job("2", "sh", "-c", SKIPPING_SCRIPT),
    ]
    call = testbed.start_function("east", read_under_reservation)
    wait_until(lambda: len(list(tmp_path.glob("*.started"))) == 4, timeout=120)
    with pause_processes(testbed, testbed.config.servers):
        outputs, messages = zip(*(job.communicate(timeout=60) for job in jobs), strict=True)
        with pytest.raises(costage.ReservationRevokedError):
            call.wait_for_result(60)
    # coffea lets the error through, and `dd` blocks until its SIGTERM. Both workers then exit with 0.
    assert outputs == ("ReservationRevokedError\n", "143\n143\n")
    assert [job.returncode for job in jobs] == [1, 1]
    assert all("revoked" in message.splitlines()[-1] for message in messages), messages
