"""The dimuon analysis and the recipes."""

import hashlib
import io
import re
import shutil
import subprocess
import sys
from pathlib import Path

import awkward as ak
import h5py
import numpy as np
import pytest
import uproot

import costage
from costage.model.identity import Identity
from costage.testbed.interfaces import run_mount
from tests.programs import INTERFACE_TOPOLOGY, require_programs

pytestmark = require_programs("fusermount3")
needs_root = pytest.mark.skipif(not shutil.which("root"), reason="ROOT is not in PATH")

EXAMPLES = Path(__file__).parents[2] / "examples"
GUIDE = EXAMPLES.parent / "docs/user-guide.md"
CORRUPT_PATH = "/data/dimuon/events/2.root"


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def archive_events(testbed, directory):
    subprocess.run([sys.executable, EXAMPLES / "dimuon/generate_events.py", directory, "20000"], check=True)
    testbed.archive_directory(directory, "/data/dimuon")
    return directory / "events"


def read_outputs(directory, token=None):
    client = costage.Client(token=token)
    return [io.BytesIO(client.open(entry.path).read()) for entry in client.list_directory(directory, recursive=True)]


def check_dimuon_analysis(testbed, directory, user, **variables):
    archive_events(testbed, directory / "dimuon")
    testbed.faults.corrupt_tape(CORRUPT_PATH)
    options = {"cwd": directory, "env": {"BEARER_TOKEN": testbed.issue_token(Identity(user)), **variables}}
    result = testbed.run_command("east", [EXAMPLES / "dimuon/run.sh"], check=True, timeout=200, **options)
    assert CORRUPT_PATH in result.stderr
    assert "80000 muon pairs, Z peak at 91 GeV" in result.stdout
    assert (directory / "dimuon_mass.png").read_bytes().startswith(b"\x89PNG")
    token = testbed.issue_token(Identity("colleague", groups=("/norrvik",)))
    [shared_file] = testbed.run_function("west", read_outputs, "/outputs", token)
    assert uproot.open(shared_file)["mass"].values().sum() == 80000


def test_dimuon_analysis_ends_with_a_shared_result(start_testbed, tmp_path):
    check_dimuon_analysis(start_testbed(INTERFACE_TOPOLOGY), tmp_path, "demo")


@pytest.fixture(scope="module")
def event_directory(testbed, tmp_path_factory):
    return archive_events(testbed, tmp_path_factory.mktemp("dimuon"))


def run_guide_recipe(testbed, directory):
    macro, script = re.search(r"```cpp\n(.*?)```\s*```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL).groups()
    (directory / "muons.C").write_text(macro)
    result = testbed.run_command("east", ["sh", "-c", script], cwd=directory, check=True, timeout=200)
    return testbed.run_function("east", read_outputs, re.search(r"/outputs/demo/\d+", result.stderr)[0])


def run_recipe_commands(testbed, title, **variables):
    script = re.search(f"## {title}\n.*?```sh\n(.*?)```", (EXAMPLES / "recipes/README.md").read_text(), re.DOTALL)[1]
    options = {"cwd": EXAMPLES / "recipes", "env": variables, "check": True, "timeout": 200}
    return testbed.run_command("east", ["sh", "-ec", script], **options)


def run_recipe(testbed, title, **variables):
    result = run_recipe_commands(testbed, title, **variables)
    return testbed.run_function("east", read_outputs, f"/outputs/demo/{int(result.stdout)}")


@pytest.mark.parametrize("title", ["coffea", pytest.param("ROOT macro", marks=needs_root)])
def test_recipe_gives_the_histogram_of_the_local_files(testbed, event_directory, title):
    check_histograms(run_recipe(testbed, title), f"{event_directory}/*.root")


@needs_root
def test_rdataframe_recipe_of_the_user_guide(testbed, event_directory, tmp_path):
    check_histograms(run_guide_recipe(testbed, tmp_path), f"{event_directory}/[01].root")


def compute_expected_counts(pattern):
    values = ak.flatten(uproot.concatenate(f"{pattern}:Events", "Muon_pt").Muon_pt).to_numpy()
    return np.histogram(values, 100, (0, 100))[0].tolist()


def check_histograms(files, pattern):
    assert sum(uproot.open(file)["pt"].values() for file in files).tolist() == compute_expected_counts(pattern)


@require_programs("apptainer")
def test_container_recipe_reads_the_mount(testbed, event_directory, tmp_path):
    program = shutil.which("sha256sum")
    for path in [program, *re.findall(r"/\S+", subprocess.check_output(["ldd", program], text=True))]:
        (tmp_path / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, tmp_path / path[1:])
    digests = [file.read().split()[0].decode() for file in run_recipe(testbed, "Container", IMAGE=str(tmp_path))]
    assert digests == [hashlib.sha256(path.read_bytes()).hexdigest() for path in sorted(event_directory.iterdir())]


def test_snakemake_recipe_reruns_only_what_is_missing(testbed, event_directory, tmp_path):
    with run_mount(testbed, "east", tmp_path):
        results = tmp_path / "outputs/demo"
        run_recipe_commands(testbed, "Snakemake", MOUNT=str(tmp_path))
        assert "Nothing to be done" in run_recipe_commands(testbed, "Snakemake", MOUNT=str(tmp_path)).stderr
        testbed.run_command("east", ["rm", results / "muons/3.npy", results / "muons-sum.npy"], check=True)
        assert "2 of 2 steps" in run_recipe_commands(testbed, "Snakemake", MOUNT=str(tmp_path)).stderr
    content = testbed.run_function("west", lambda: costage.open("/outputs/demo/muons-sum.npy").read())
    assert np.load(io.BytesIO(content)).tolist() == compute_expected_counts(f"{event_directory}/*.root")


def test_nexus_recipe_reads_the_sources_of_virtual_datasets(testbed, tmp_path):
    scans = np.random.default_rng(0).integers(1, 1000, (2, 6, 64, 64), np.uint16)
    for scan_index, frames in enumerate(scans):
        layout = h5py.VirtualLayout(frames.shape, frames.dtype)
        for start in (0, 3):
            with h5py.File(tmp_path / (name := f"{scan_index}_{start}.h5"), "w") as file:
                file["data"] = frames[start : start + 3]
            layout[start : start + 3] = h5py.VirtualSource(name, "data", (3, 64, 64))
        with h5py.File(tmp_path / f"{scan_index}_master.nxs", "w") as file:
            file.create_virtual_dataset("entry/data/data", layout)
    testbed.archive_directory(tmp_path, "/data/scans")
    assert np.array_equal(list(map(np.load, run_recipe(testbed, "NeXus"))), scans.sum(axis=1))
