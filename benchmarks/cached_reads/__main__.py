"""Compare cached reads from costage (verified), XCache (unverified) and a raw socket, alternately, on loopback."""

import argparse
import atexit
import functools
import multiprocessing
import os
import socket
import socketserver
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
from pyroute2 import IPRoute

from benchmarks.cached_reads.worker import REQUEST_SIZE, WorkerResult, WorkerSpec
from benchmarks.xrootd import CACHE_SETTINGS, XrootdServer, get_executable
from costage.store.etcd.install import find_etcd
from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology, linux
from costage.testbed.tape_content import generate_content

FILE_SIZE = 384 * REQUEST_SIZE
PATHS = [f"/data/{index}" for index in range(8)]

_SOURCE_DIRECTORY = Path(__file__).parents[2]
_XROOTD_ENVIRONMENT = {
    "XRD_NETWORKSTACK": "IPv4",
    "XRD_WORKERTHREADS": "1",
    "XRD_CPCHUNKSIZE": str(REQUEST_SIZE),
    "XRD_CPUSEPGWRTRD": "0",
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**28),
}


class Scenario(NamedTuple):
    reader_count: int
    is_sparse: bool = False
    is_cold: bool = False
    """Whether the data is evicted from the page cache, and read at most once."""


SCENARIOS = {
    "cold-one": Scenario(1, is_cold=True),
    "cold-eight": Scenario(8, is_cold=True),
    "cold-sparse": Scenario(1, is_sparse=True, is_cold=True),
    "sparse": Scenario(1, is_sparse=True),
    "eight-readers": Scenario(8),
    "one-reader": Scenario(1),
}


class System(NamedTuple):
    name: str
    address: str
    server_pids: list[int]
    data_paths: list[Path]
    depth: int = 1


class Sample(NamedTuple):
    rate: float
    request_rate: float
    server_cost: float
    """CPU seconds a GB."""
    client_cost: float
    amplification: float
    """The bytes on the loopback interface, over the requested bytes."""

    @property
    def cost(self) -> float:
        return self.server_cost + self.client_cost


@contextmanager
def start_workers(
    testbed: Testbed, system: System, scenario: Scenario, duration: float
) -> Iterator[Callable[[], list[WorkerResult]]]:
    """Yield a function that runs the warmed-up workers."""
    reader_count, is_sparse, is_cold = scenario
    is_xcache = system.name == "xcache"
    # XRootD's interpreter gets this environment's packages, so that checking the bytes costs both systems the same.
    environment = {"PYTHONPATH": f"{_SOURCE_DIRECTORY}:{_SOURCE_DIRECTORY / 'src'}:{sysconfig.get_path('platlib')}"}
    environment |= _XROOTD_ENVIRONMENT if is_xcache else {}

    def run_workers() -> list[WorkerResult]:
        for worker in workers:
            worker.stdin.close()
        return [msgspec.json.decode(worker.stdout.readline(), type=WorkerResult) for worker in workers]

    with ExitStack() as stack:
        workers = []
        for path in PATHS[:reader_count]:
            spec = WorkerSpec(system.name, system.address, path, FILE_SIZE, is_sparse, is_cold, system.depth, duration)
            interpreter = get_executable("python") if is_xcache else sys.executable
            command = [interpreter, "-m", f"{__package__}.worker", msgspec.json.encode(spec).decode()]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            workers.append(stack.enter_context(testbed.start_command("east", command, env=environment, **pipes)))
        assert all(worker.stdout.readline() for worker in workers), "a worker failed"
        yield run_workers


def run_xrdcp(testbed: Testbed, system: System, scenario: Scenario) -> list[WorkerResult]:
    """XRootD's C++ client, which discards the bytes unchecked. Its start-up is included."""
    reader_count = scenario.reader_count
    copy_count, start_time = 1 if scenario.is_cold else 24 // min(reader_count, 3), time.monotonic()
    processes = [
        testbed.start_command(
            "east",
            [get_executable("xrdcp"), "--silent", *[f"root://{system.address}/{path}"] * copy_count, "-"],
            env=_XROOTD_ENVIRONMENT,
            stdout=subprocess.DEVNULL,
        )
        for path in PATHS[:reader_count]
    ]
    results = []
    for process in processes:
        _, process.returncode, usage = os.wait4(process.pid, 0)
        assert process.returncode == 0, "xrdcp failed"
        size, cpu_time = copy_count * FILE_SIZE, usage.ru_utime + usage.ru_stime
        results.append(WorkerResult(size, size // REQUEST_SIZE, time.monotonic() - start_time, cpu_time))
    return results


def measure_run(system: System, scenario: Scenario, run_readers: Callable[[], list[WorkerResult]]) -> Sample:
    def read_counters() -> tuple[float, int]:
        cpu_time = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in system.server_pids)
        return cpu_time, psutil.net_io_counters(pernic=True)["lo"].bytes_sent

    for path in system.data_paths:
        with path.open("rb") as file, open(os.devnull, "wb") as sink:
            if scenario.is_cold:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            else:  # A virtual machine may reclaim idle pages.
                os.sendfile(sink.fileno(), file.fileno(), 0, path.stat().st_size)
    before, results, after = read_counters(), run_readers(), read_counters()
    byte_count = sum(result.byte_count for result in results)
    return Sample(
        sum(result.byte_count / result.duration for result in results),
        sum(result.request_count / result.duration for result in results),
        (after[0] - before[0]) / byte_count * 1e9,
        sum(result.cpu_time for result in results) / byte_count * 1e9,
        (after[1] - before[1]) / byte_count,
    )


def compare_systems(
    testbed: Testbed, systems: dict[str, System], name: str, options: argparse.Namespace
) -> dict[str, Sample]:
    """Print every run, and return the medians."""
    scenario = SCENARIOS[name]
    samples: dict[str, list[Sample]] = {label: [] for label in systems}
    for _ in range(options.repeats):
        for label, system in systems.items():
            if system.name == "xrdcp":
                sample = measure_run(system, scenario, functools.partial(run_xrdcp, testbed, system, scenario))
            else:
                with start_workers(testbed, system, scenario, options.duration) as run_workers:
                    sample = measure_run(system, scenario, run_workers)
            samples[label].append(sample)
            print(
                f"{name:14}{label:18}{sample.rate / 1e6:6.0f} MB/s{sample.request_rate:7.0f} requests/s   CPU-s/GB:"
                f" server {sample.server_cost:.2f}, client {sample.client_cost:.2f}  bytes {sample.amplification:.2f}x",
                flush=True,
            )
    return {label: Sample(*map(statistics.median, zip(*runs, strict=True))) for label, runs in samples.items()}


def summarize_scenario(name: str, medians: dict[str, Sample]) -> str:
    ours = medians["costage"]
    lines = [f"{name}: {ours.rate / 1e6:.0f} MB/s, {ours.request_rate:.0f} requests/s, {ours.cost:.2f} CPU-s/GB"]
    lines += [
        f"  against {label}: {ours.rate / peer.rate:.2f}x the rate, {ours.cost / peer.cost:.2f}x the CPU time"
        for label, peer in medians.items()
        if peer is not ours
    ]
    return "\n".join(lines)


def start_xcache(testbed: Testbed, directory: Path, paths: list[str]) -> XrootdServer:
    directory.chmod(0o755)
    origin = XrootdServer(subprocess.Popen, "127.0.0.1:7095", directory / "origin", directory / "origin/data")
    settings = CACHE_SETTINGS.format(origin=origin.address)
    cache = XrootdServer(subprocess.Popen, "127.0.0.1:7094", directory / "cache", directory / "cache/data", settings)
    for server in (origin, cache):
        server.start()
        atexit.register(server.kill)
    for path in paths:
        origin.get_local_path(path).parent.mkdir(exist_ok=True)
        origin.get_local_path(path).write_bytes(generate_content(path, 0, FILE_SIZE))
        command = [get_executable("xrdcp"), "--silent", "--force", f"root://{cache.address}/{path}", os.devnull]
        testbed.run_command("east", command, env=_XROOTD_ENVIRONMENT, check=True)
    return cache


def start_socket_server(directory: Path, data_paths: list[Path]) -> System:
    """Start a process that sends the file that a client names, over and over, with `sendfile`."""

    def send_file(connection: socket.socket, *_: object) -> None:
        with open(f"{directory}{connection.recv(256).decode()}", "rb") as file, suppress(ConnectionError):
            while True:
                os.sendfile(connection.fileno(), file.fileno(), 0, FILE_SIZE)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), send_file) as server:
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever, daemon=True)
        process.start()
        return System("socket", f"127.0.0.1:{server.server_address[1]}", [process.pid], data_paths)


def start_peers(testbed: Testbed, directory: Path, paths: list[str]) -> dict[str, System]:
    cache = start_xcache(testbed, directory, paths)
    xcache = System("xcache", cache.address, [cache.process.pid], list(map(cache.get_local_path, paths)))
    return {
        "XCache": xcache,
        "XCache, pipelined": xcache._replace(depth=4),
        "XCache, xrdcp": xcache._replace(name="xrdcp"),
        "raw socket": start_socket_server(cache.data_directory, xcache.data_paths),
    }


def main() -> None:
    parser = argparse.ArgumentParser(f"python -m {__package__}", description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--servers", type=int, default=5, help="costage's block servers; XCache has one process")
    parser.add_argument("--duration", type=float, default=3.0, help="seconds a run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peers", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    if options.peers:
        get_executable("xrootd")
    find_etcd()
    # A loopback interface of our own makes its counters ours, and keeps XRootD's wildcard ports private.
    linux.isolate_network()
    with IPRoute() as netlink:
        netlink.link("set", index=1, state="up")
    # Block servers select Reno inside a site. Where BBR is the default, its pacing would slow only the peers.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    paths = PATHS[: max(SCENARIOS[name].reader_count for name in options.scenarios)]
    servers = (Server(options.servers, capacity=10**10 // options.servers, rate=1e10),)
    topology = Topology(
        (Site("east", 1, servers), Site("west", servers=(Server(),))), tape=Tape(rate=2e9, mount_time=0)
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        Testbed.start(f"{directory}/testbed", topology, shaped=False) as testbed,
    ):
        testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths)
        testbed.run_command("east", ["costage", "stage", "/data", "--wait"], check=True)
        peers = start_peers(testbed, Path(directory), paths) if options.peers else {}
        processes = testbed.list_processes("blockserver")
        pieces = [path for process in processes for path in Path(process.data_directory).glob("pieces/*")]
        systems = {"costage": System("costage", "", [process.pid for process in processes], pieces), **peers}
        # Sparse readers keep one request outstanding.
        sparse_systems = {label: system for label, system in systems.items() if label in ("costage", "XCache")}
        os.sync()
        summaries = []
        for name in options.scenarios:
            medians = compare_systems(testbed, sparse_systems if SCENARIOS[name].is_sparse else systems, name, options)
            summaries.append(summarize_scenario(name, medians))
    print(*summaries, sep="\n")


if __name__ == "__main__":
    main()
