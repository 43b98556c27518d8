"""Compare the interfaces on cached data. Run as `python -m benchmarks.interfaces`."""

import argparse
import contextlib
import importlib
import io
import multiprocessing
import operator
import os
import random
import tempfile
import time
from functools import partial

import fsspec
import numpy as np
import pycurl
import uproot

import costage
from costage.protocol.auth.tls import CA_CERTIFICATE_FILE
from costage.protocol.auth.token_discovery import discover_token
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology
from costage.testbed.interfaces import GatewayConnection, get_gateway_address, run_mount
from costage.testbed.tape_content import matches_content
from examples.dimuon.analyze import count_masses
from examples.dimuon.generate_events import generate_muons

REPEAT_COUNT = 7
BASKET_ENTRY_COUNT = 20_000
MOUNT_OPTIONS = {"mount": [], "mount-direct-io": ["--direct-io"]}

process_state = {}


def open_url(path):
    if "gateway" not in process_state:
        process_state["gateway"] = GatewayConnection(timeout=None)
    return process_state["gateway"].start_request("GET", path)


def read_files(files, read_size, open_file):
    for archive_file in files:
        offset = 0
        with open_file(archive_file.path) as file:
            while data := file.read(read_size):
                assert matches_content(archive_file.path, offset, data)
                offset += len(data)
        assert offset == archive_file.size


class ContentChecker(io.RawIOBase):
    def __init__(self, path):
        self.path, self.offset = path, 0

    def writable(self):
        return True

    def write(self, data):
        assert matches_content(self.path, self.offset, data)
        self.offset += len(data)
        return len(data)


def read_with_curl(files, read_size):
    session = costage.Client().session
    if "curl" not in process_state:
        curl = process_state["curl"] = pycurl.Curl()
        curl.setopt(pycurl.CAINFO, f"{session.config.security_directory}/{CA_CERTIFICATE_FILE}")
        curl.setopt(pycurl.HTTPHEADER, [f"Authorization: Bearer {discover_token()}"])
        curl.setopt(pycurl.NOPROXY, "*")
        curl.setopt(pycurl.BUFFERSIZE, 2**20)
    curl = process_state["curl"]
    for archive_file in files:
        checker = ContentChecker(archive_file.path)
        with io.BufferedWriter(checker, read_size) as writer:
            curl.setopt(pycurl.URL, f"https://{get_gateway_address(session.config, session.site)}{archive_file.path}")
            curl.setopt(pycurl.WRITEFUNCTION, writer.write)
            curl.perform()
        assert checker.offset == archive_file.size


def read_in_processes(read, files, read_size):
    """Read each file in a process of its own. The processes stay for the following runs."""
    if "pool" not in process_state:
        process_state["pool"] = multiprocessing.get_context("spawn").Pool(len(files))
    process_state["pool"].starmap(read, [([file], read_size) for file in files], chunksize=1)


def open_with_fsspec(path):
    return fsspec.open(f"costage://{path}")


def open_mounted_file(mount_directory, path):
    return io.FileIO(f"{mount_directory}{path}")


def prepare_reads(sizes, read_size, testbed, directory, run=operator.call):
    files = [ArchiveFile(f"{directory}/{index}", size) for index, size in enumerate(sizes)]
    testbed.archive_files(files)
    openers = {"Python API": costage.open, "fsspec": open_with_fsspec, "HTTPS, http.client": open_url}
    for name in MOUNT_OPTIONS:
        openers[name] = partial(open_mounted_file, testbed.directory / name)
    readers = {name: partial(read_files, open_file=open_file) for name, open_file in openers.items()}
    readers["HTTPS, libcurl"] = read_with_curl
    return {name: partial(run, read, files, read_size) for name, read in readers.items()}


def check_analysis(unused_urls, expected_counts):
    assert np.array_equal(count_masses([unused_urls.pop()]), expected_counts)


def prepare_analysis(basket_count, testbed, directory):
    """The example's analysis, on a file in which its branches are a third of the bytes."""
    local_path = testbed.directory / "events.root"
    generator = np.random.default_rng()
    collections = ("Electron", "Muon", "Tau")
    with uproot.recreate(local_path) as file:
        tree = file.mktree("Events", dict.fromkeys(collections, generate_muons(generator, 1).type.content))
        for _ in range(basket_count):
            tree.extend({name: generate_muons(generator, BASKET_ENTRY_COUNT) for name in collections})
    # A new copy for each run, because a mount remembers the branches that were read of a file.
    paths = [f"{directory}/{index}.root" for index in range(1 + REPEAT_COUNT)]
    testbed.archive_files(ArchiveFile(path, content=local_path) for path in paths)
    prefixes = {"fsspec": "costage://"} | {name: f"{testbed.directory}/{name}" for name in MOUNT_OPTIONS}
    urls = {"local file": [local_path] * len(paths)}
    urls |= {name: [prefix + path for path in paths] for name, prefix in prefixes.items()}
    expected_counts = count_masses([local_path])
    return {name: partial(check_analysis, urls[name], expected_counts) for name in urls}


WORKLOADS = {
    "small-files": partial(prepare_reads, [10_000] * 200, 2**20),
    "small-reads": partial(prepare_reads, [50_000_000], 2**13),
    "uproot-small": partial(prepare_analysis, 1),
    "uproot": partial(prepare_analysis, 100),
    "four-readers": partial(prepare_reads, [500_000_000] * 4, 2**20, run=read_in_processes),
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
            start_times = np.array([time.perf_counter(), time.process_time()])
            run_case()
            durations[name].append([time.perf_counter(), time.process_time()] - start_times)
    return durations


def print_results(workload, durations):
    reference = next(iter(durations))
    for name, runs in durations.items():
        first, *samples = (duration for duration, _ in runs)
        median, cpu_time = np.median(runs[1:], axis=0)
        ratio = median / np.median(durations[reference][1:], axis=0)[0]
        comparison = f"; {ratio:.2f}x the time, {1 / ratio:.0%} of the rate" * (name != reference)
        spread = f"{min(samples):.3f} to {max(samples):.3f}; warm-up {first:.3f}; caller's CPU {cpu_time:.2f}"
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
    # Other processes import this module's functions by name, which they cannot do from `__main__`.
    importlib.import_module("benchmarks.interfaces").main()
