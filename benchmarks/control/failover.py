"""Fail the active broker while files are read, and print the longest time until the next admission last."""

import argparse
import asyncio
import itertools
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import costage
from costage.model.config import ClusterConfig
from costage.store.etcd.client import connect_etcd
from costage.store.log.deltas import read_log_status
from costage.testbed import ArchiveFile, Testbed, wait_until
from costage.testbed.tape_content import matches_content

FILES = [ArchiveFile(f"/data/{number}", 4 * 2**20) for number in range(8)]
SITES = ("archive", "east", "west")
SETTLING_TIME = 5.0
"""Lets etcd's leadership move to the active broker's site, which makes the loss of that site the worst case."""


def find_leader_site(config: ClusterConfig) -> str:
    async def read_leader() -> str | None:
        async with connect_etcd(config, "") as etcd:
            return (await read_log_status(etcd, timeout=30)).leader.broker

    return wait_until(lambda: asyncio.run(read_leader())).removeprefix("broker-")


def read_files(is_stopped: threading.Event) -> float:
    """Return the longest time for opening a file and reading a range of it."""
    longest_time = 0.0
    while not is_stopped.wait(0.01):
        file, offset, started_at = random.choice(FILES), random.randrange(2**21), time.monotonic()
        with costage.open(file.path) as reader:
            (data,) = reader.read_ranges([(offset, 2**18)])
        longest_time = max(longest_time, time.monotonic() - started_at)
        assert len(data) == 2**18 and matches_content(file.path, offset, data)
    return longest_time


def measure_failover(directory: Path, fault: str, leader_site: str, site: str) -> tuple[float, float]:
    """Return the time from the fault until a new reservation runs, and the longest read."""
    faults, client, is_stopped = Testbed(directory).faults, costage.Client(), threading.Event()
    costage.open(FILES[0].path).read(1)
    with ThreadPoolExecutor() as executor:
        reading = executor.submit(read_files, is_stopped)
        time.sleep(SETTLING_TIME + random.random())
        started_at = time.monotonic()
        if fault == "site":
            faults.partition_network(leader_site)
        else:
            getattr(faults, f"{fault}_process")(f"broker-{leader_site}")
        try:
            with client.reserve("/data", workers=1, rate="1MB/s", time="1m", site=site, timeout=60):
                admission_time = time.monotonic() - started_at
        finally:
            is_stopped.set()
    return admission_time, reading.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause", "site"], default=["kill", "pause", "site"])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    results = []
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory) as testbed:
        testbed.archive_files(FILES)
        for site in SITES:
            testbed.run_command(site, ["costage", "stage", "/data", "--site", site, "--wait"], check=True)
        for fault, _ in itertools.product(arguments.faults, range(arguments.repeats)):
            leader_site = testbed.run_function("east", find_leader_site, testbed.config)
            site = "east" if leader_site == "west" else "west"
            results.append(testbed.run_function(site, measure_failover, testbed.directory, fault, leader_site, site))
            print(
                f"{fault}: admission after {results[-1][0]:.2f} s, longest read {results[-1][1] * 1e3:.0f} ms",
                flush=True,
            )
            testbed.faults.heal_network()
            testbed.faults.resume_process(f"broker-{leader_site}")
            testbed.faults.restart_process(f"broker-{leader_site}")
            testbed.wait_until_ready()
    print(f"longest read: {max(result[1] for result in results) * 1e3:.0f} ms")
    print(f"admissions resume within {max(result[0] for result in results):.2f} s")


if __name__ == "__main__":
    main()
