"""Compare the interfaces on cached data. Run as `python -m benchmarks.interfaces`."""

import argparse
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import fsspec
import numpy as np
import uproot

import costage
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology
from costage.testbed.interfaces import GatewayConnection, run_mount
from costage.testbed.tape_content import matches_content

REPEAT_COUNT = 7
READ_SIZE = 2**20
BRANCH_COUNT = 12
BASKET_ENTRY_COUNT = 50_000
ANALYSIS_BRANCHES = ["branch0", "branch3", "branch4", "branch9"]

gateway_connections = []


def read_files(open_file, files):
    for archive_file in files:
        offset = 0
        with open_file(archive_file.path) as file:
            while data := file.read(READ_SIZE):
                assert matches_content(archive_file.path, offset, data)
                offset += len(data)
        assert offset == archive_file.size


def open_url(path):
    if not gateway_connections:
        gateway_connections.append(GatewayConnection(timeout=None))
    return gateway_connections[0].start_request("GET", path)


def prepare_reads(sizes, testbed, directory):
    files = [ArchiveFile(f"{directory}/{index}", size) for index, size in enumerate(sizes)]
    testbed.archive_files(files)
    mount_directory = testbed.directory / "mount"
    openers = {
        "Python API": costage.open,
        "fsspec": lambda path: fsspec.open(f"costage://{path}"),
        "mount": lambda path: open(f"{mount_directory}{path}", "rb"),  # noqa: SIM115
        "HTTPS": open_url,
    }
    return {name: partial(read_files, open_file, files) for name, open_file in openers.items()}


def analyze_events(url, expected_sum):
    total = 0
    with uproot.open(url) as file:
        for arrays in file["Events"].iterate(ANALYSIS_BRANCHES, step_size="20 MB", library="np"):
            total += sum(array.sum() for array in arrays.values())
    assert total == expected_sum


def prepare_analysis(basket_count, testbed, path):
    local_path = Path(testbed.directory, "events.root")
    generator = np.random.default_rng()
    names = [f"branch{index}" for index in range(BRANCH_COUNT)]
    expected_sum = 0
    with uproot.recreate(local_path) as file:
        tree = file.mktree("Events", dict.fromkeys(names, "int32"))
        for _ in range(basket_count):
            arrays = {name: generator.integers(2**20, size=BASKET_ENTRY_COUNT, dtype="int32") for name in names}
            expected_sum += sum(arrays[name].sum() for name in ANALYSIS_BRANCHES)
            tree.extend(arrays)
    testbed.archive_files([ArchiveFile(path, content=local_path)])
    urls = {"local file": local_path, "fsspec": f"costage://{path}", "mount": testbed.directory / f"mount{path}"}
    return {name: partial(analyze_events, url, expected_sum) for name, url in urls.items()}


WORKLOADS = {
    "small": partial(prepare_reads, [10_000] * 200),
    "uproot-small": partial(prepare_analysis, 1),
    "uproot": partial(prepare_analysis, 100),
    "sequential": partial(prepare_reads, [500_000_000] * 2),
}


def print_results(workload, durations):
    reference, reference_samples = next(iter(durations.items()))
    for name, samples in durations.items():
        median = statistics.median(samples)
        ratio = median / statistics.median(reference_samples)
        comparison = f"; {ratio:.2f}x the time, {1 / ratio:.0%} of the rate" * (name != reference)
        print(f"{workload}, {name}: {median:.3f} s ({min(samples):.3f} to {max(samples):.3f}){comparison}", flush=True)


def time_alternately(cases):
    durations = {name: [] for name in cases}
    for run_case in cases.values():
        run_case()
    for _ in range(REPEAT_COUNT):
        for name, run_case in cases.items():
            start_time = time.perf_counter()
            run_case()
            durations[name].append(time.perf_counter() - start_time)
    return durations


def main():
    parser = argparse.ArgumentParser("python -m benchmarks.interfaces", description=__doc__)
    parser.add_argument("workloads", nargs="*", help=f"any of {', '.join(WORKLOADS)}; by default all")
    # Unshaped, because the servers' rate caps would hide an interface's overhead.
    servers = (Server(count=5, rate=10e9),)
    topology = Topology(sites=(Site("archive", servers=servers), Site("east", 1, servers, gateway=True)))
    with (
        tempfile.TemporaryDirectory() as directory,
        Testbed.start(directory, topology, shaped=False) as testbed,
        run_mount(testbed, "east", testbed.directory / "mount"),
    ):
        for workload in parser.parse_args().workloads or WORKLOADS:
            cases = WORKLOADS[workload](testbed, f"/data/{workload}")
            testbed.run_command("east", ["costage", "stage", f"/data/{workload}", "--wait"], check=True)
            print_results(workload, testbed.run_function("east", time_alternately, cases))


if __name__ == "__main__":
    main()
