"""Compare the interfaces on cached data. Run as `python -m benchmarks.interfaces`."""

import argparse
import contextlib
import os
import random
import statistics
import tempfile
import time
from functools import partial

import fsspec
import numpy as np
import uproot

import costage
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology
from costage.testbed.interfaces import GatewayConnection, run_mount
from costage.testbed.tape_content import matches_content
from examples.dimuon.analyze import count_masses
from examples.dimuon.generate_events import generate_muons

REPEAT_COUNT = 7
BASKET_ENTRY_COUNT = 20_000
MOUNT_OPTIONS = {"mount": [], "mount-direct-io": ["--direct-io"]}

gateway_connections = []


def open_url(path):
    if not gateway_connections:
        gateway_connections.append(GatewayConnection(timeout=None))
    return gateway_connections[0].start_request("GET", path)


def read_files(files, read_size, open_file):
    for archive_file in files:
        offset = 0
        with open_file(archive_file.path) as file:
            while data := file.read(read_size):
                assert matches_content(archive_file.path, offset, data)
                offset += len(data)
        assert offset == archive_file.size


def prepare_reads(sizes, read_size, testbed, directory):
    files = [ArchiveFile(f"{directory}/{index}", size) for index, size in enumerate(sizes)]
    testbed.archive_files(files)
    openers = {"Python API": costage.open, "fsspec": lambda path: fsspec.open(f"costage://{path}"), "HTTPS": open_url}
    for name in MOUNT_OPTIONS:
        openers[name] = partial(lambda mount, path: open(f"{mount}{path}", "rb", 0), testbed.directory / name)  # noqa: SIM115
    return {name: partial(read_files, files, read_size, open_file) for name, open_file in openers.items()}


def check_analysis(url, expected_counts):
    assert np.array_equal(count_masses([url]), expected_counts)


def prepare_analysis(basket_count, testbed, directory):
    """The example's analysis, on a file in which its branches are a third of the bytes."""
    local_path, path = testbed.directory / "events.root", f"{directory}/events.root"
    generator = np.random.default_rng()
    collections = ("Electron", "Muon", "Tau")
    with uproot.recreate(local_path) as file:
        tree = file.mktree("Events", dict.fromkeys(collections, generate_muons(generator, 1).type.content))
        for _ in range(basket_count):
            tree.extend({name: generate_muons(generator, BASKET_ENTRY_COUNT) for name in collections})
    testbed.archive_files([ArchiveFile(path, content=local_path)])
    urls = {"local file": local_path, "fsspec": f"costage://{path}"}
    urls |= {name: f"{testbed.directory}/{name}{path}" for name in MOUNT_OPTIONS}
    expected_counts = count_masses([local_path])
    return {name: partial(check_analysis, url, expected_counts) for name, url in urls.items()}


WORKLOADS = {
    "small-files": partial(prepare_reads, [10_000] * 200, 2**20),
    "small-reads": partial(prepare_reads, [50_000_000], 2**13),
    "uproot-small": partial(prepare_analysis, 1),
    "uproot": partial(prepare_analysis, 100),
    "sequential": partial(prepare_reads, [500_000_000] * 2, 2**20),
}


def time_alternately(cases, mounted_directory):
    durations = {name: [] for name in cases}
    for _ in range(1 + REPEAT_COUNT):
        # In a fixed order, each case would always inherit the same predecessor's effect on the machine.
        for name, run_case in random.sample(list(cases.items()), len(cases)):
            # Otherwise the kernel would answer repeated reads without the mount.
            for path in mounted_directory.iterdir() if name == "mount" else ():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            start_time = time.perf_counter()
            run_case()
            durations[name].append(time.perf_counter() - start_time)
    return durations


def print_results(workload, durations):
    reference, (_, *reference_samples) = next(iter(durations.items()))
    for name, (first, *samples) in durations.items():
        median = statistics.median(samples)
        ratio = median / statistics.median(reference_samples)
        comparison = f"; {ratio:.2f}x the time, {1 / ratio:.0%} of the rate" * (name != reference)
        spread = f"{min(samples):.3f} to {max(samples):.3f}; warm-up {first:.3f}"
        print(f"{workload}, {name}: {median:.3f} s ({spread}){comparison}", flush=True)


def main():
    parser = argparse.ArgumentParser("python -m benchmarks.interfaces", description=__doc__)
    parser.add_argument("--workload", action="append", choices=WORKLOADS, help="by default all")
    workloads = parser.parse_args().workload or WORKLOADS
    # Unshaped, because the servers' rate caps would hide an interface's overhead.
    servers = (Server(count=5, rate=10e9),)
    topology = Topology(sites=(Site("archive", servers=servers), Site("east", 1, servers, gateway=True)))
    with contextlib.ExitStack() as stack:
        testbed = stack.enter_context(
            Testbed.start(stack.enter_context(tempfile.TemporaryDirectory()), topology, shaped=False)
        )
        for name, arguments in MOUNT_OPTIONS.items():
            stack.enter_context(run_mount(testbed, "east", testbed.directory / name, *arguments))
        for workload in workloads:
            cases = WORKLOADS[workload](testbed, f"/data/{workload}")
            testbed.run_command("east", ["costage", "stage", f"/data/{workload}", "--wait"], check=True)
            mounted_directory = testbed.directory / "mount/data" / workload
            print_results(workload, testbed.run_function("east", time_alternately, cases, mounted_directory))


if __name__ == "__main__":
    main()
