"""Destroy a site that has a replica of every output. Print the repair's limit, and last the outputs a second."""

import argparse
import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import costage
from benchmarks.disks import cluster
from benchmarks.disks.readers import run_background_readers
from benchmarks.stalls.probes import save_output, verify_file
from costage.model.units import parse_size
from costage.protocol.api.admin_api import GetClusterStatus
from costage.testbed import Server, Site
from costage.testbed.readiness import call_agent
from costage.testbed.waiting import wait_until

TIMEOUT = 900.0
READER_FILE_SIZE = 100 * 10**6


def save_outputs(paths: list[str], size: int) -> None:
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(save_output, paths, [size] * len(paths)))


def verify_outputs(paths: list[str], size: int) -> None:
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(verify_file, paths, [size] * len(paths)))


def wait_for_status(config_path: Path, is_repaired: bool) -> None:
    """Wait until the broker counts the site's servers as lost or, with `is_repaired`, every output as safe."""

    def has_expected_status() -> bool:
        with contextlib.suppress(costage.CostageError):
            status = call_agent(config_path, "west", GetClusterStatus())
            is_safe = not (status.under_replicated_output_count or status.has_unexamined_outputs)
            return is_safe if is_repaired else any(server.state == "lost" for server in status.servers)
        return False

    wait_until(has_expected_status, TIMEOUT, 0.25)


def time_repair(config_path: Path, marker: Path) -> float:
    wait_for_status(config_path, False)
    started_at = time.monotonic()
    marker.touch()
    time.sleep(1.0)
    wait_for_status(config_path, True)
    return time.monotonic() - started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="100kB")
    parser.add_argument("--count", type=int, default=3000)
    parser.add_argument("--disk-count", type=int, default=6, help="at each of the two remaining sites")
    parser.add_argument("--reader-count", type=int, default=4, help="each reads 50 MB/s at the source site")
    parser.add_argument("--flash", action="store_true", help="use no modelled hard disks")
    arguments = parser.parse_args()
    options = cluster.Options(arguments.disk_count, 1, 0, 0, 500e6, Path(tempfile.gettempdir()), (), (), (), ())
    servers = Server(arguments.disk_count, 10**10, cluster.INTERFACE_RATE, hard_disk=not arguments.flash)
    # Outputs from east go to its nearest site, which is the first of the equally distant ones.
    sites = [Site("east", 32, (servers,)), Site("doomed", 0, (Server(3, 10**10),)), Site("west", 0, (servers,))]
    dataset = cluster.build_dataset("load", arguments.reader_count, READER_FILE_SIZE)
    paths = [f"/outputs/demo/{index}" for index in range(arguments.count)]
    with cluster.start_testbed(options, sites, server_lost_timeout=8.0) as testbed:
        if dataset:
            cluster.cache_dataset(testbed, "east", dataset)
        testbed.run_function("east", save_outputs, paths, arguments.size)
        cluster.drop_page_caches(testbed)
        with run_background_readers(testbed, dataset) if dataset else contextlib.nullcontext() as readers:
            testbed.faults.destroy_site("doomed")
            marker, disks = testbed.directory / "lost", testbed.get_hard_disks()
            call = testbed.start_function("west", time_repair, testbed.config_path, marker, user="admin")
            wait_until(marker.exists, TIMEOUT)
            counters = {name: disk.get_counters() for name, disk in disks.items()}
            meter = cluster.UsageMeter(testbed) if disks else None
            duration = call.wait_for_result(TIMEOUT)
            for site in ("east", "west") if meter else ():
                times = [(disks[name].get_counters() - counters[name]).busy_time for name in disks if site in name]
                print(f"the disks at {site} were {sum(times) / len(times) / duration:.0%} busy")
            print(meter.format_usage(arguments.count * arguments.size) if meter else "no modelled disks")
        if readers:
            print(readers.format_waits())
        for server in testbed.list_processes("blockserver", "east"):
            testbed.faults.kill_process(server.name)
        testbed.run_function("west", verify_outputs, paths, arguments.size)
    rate = arguments.count / duration
    print(f"{duration:.1f} s, {rate * arguments.size / 1e6:.1f} MB/s, outputs a second: {rate:.1f}")


if __name__ == "__main__":
    # The functions must be importable by name in the processes at the sites.
    from benchmarks.stalls import repair

    repair.main()
