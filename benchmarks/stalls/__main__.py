"""Print the slowest 1% of reads, saves and job starts during each fault, and last the largest excess over no fault.

The figures in parentheses are of the operations that start in the second half of the fault.
"""

import argparse
import contextlib
import json
import math
import tempfile
import time
from pathlib import Path

from benchmarks.disks import cluster
from benchmarks.disks.readers import run_background_readers
from benchmarks.stalls import probes
from benchmarks.stalls.faults import FAULTS, SITES
from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed
from costage.testbed.waiting import wait_until

CLIENT_SITES = SITES[1:]
READER_FILE_SIZE = 100 * 10**6
TIMEOUT = 300.0
SETTLING_TIMEOUT = 30.0


def list_warnings(testbed: Testbed) -> list[str]:
    result = testbed.run_command("west", ["costage", "admin", "status", "--json"], user="admin")
    return json.loads(result.stdout)["warnings"] if result.stdout else [result.stderr]


def measure_fault(testbed: Testbed, name: str, index: int, duration: float) -> tuple[list[probes.Durations], list[str]]:
    """Return the durations at each site, and the errors and warnings."""
    (directory := testbed.directory / f"probes-{index}").mkdir()
    count = math.ceil(duration / probes.INTERVALS["cold read"])
    paths = {site: [f"/cold/{index}/{site}/{number}" for number in range(count)] for site in CLIENT_SITES}
    testbed.archive_files(ArchiveFile(path, probes.FILE_SIZE, path) for each in paths.values() for path in each)
    calls = [
        testbed.start_function(site, probes.run_probes, f"{site}-{index}", duration, paths[site], directory)
        for site in CLIENT_SITES
    ]
    wait_until(lambda: len(list(directory.glob("*.ready"))) == len(calls), TIMEOUT)
    (directory / "start").touch()
    with FAULTS[name](testbed):
        end_time = time.monotonic() + duration
        time.sleep(duration / 2)
        messages = list_warnings(testbed)
        time.sleep(max(end_time - time.monotonic(), 0))
    wait_until(lambda: len(list(directory.glob("*.finished"))) == len(calls), TIMEOUT)
    (directory / "verify").touch()
    results = [call.wait_for_result(TIMEOUT) for call in calls]
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_warnings(testbed), SETTLING_TIMEOUT)
    errors = [f"FAILED {error}" for _, errors in results for error in errors]
    return [durations for durations, _ in results], errors + messages


def compute_quantile(results: list[probes.Durations], kind: str, first_fraction: float = 0.0) -> float:
    """Return the slowest 1% at the worst site, of the operations that start after `first_fraction` of the fault."""
    samples = [
        sorted(duration for index, duration in each[kind].items() if index >= first_fraction * len(each[kind]))
        for each in results
    ]
    return max(durations[int(0.99 * len(durations))] for durations in samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", help=f"by default all: {', '.join(FAULTS).replace('%', '%%')}")
    parser.add_argument("--duration", type=float, default=20.0, help="of each fault, in seconds")
    parser.add_argument("--reader-count", type=int, default=8, help="each reads 50 MB/s from the six disks of east")
    parser.add_argument("--verbose", action="store_true", help="print the warnings of admin status")
    arguments = parser.parse_args()
    names = ["none", *(arguments.faults or list(FAULTS)[1:])]
    if unknown_names := set(names) - FAULTS.keys():
        parser.error(f"unknown faults: {', '.join(sorted(unknown_names))}")
    options = cluster.Options(6, 2, 0, 0, 500e6, Path(tempfile.gettempdir()), (), (), (), ())
    east_servers = Server(6, disks_per_host=2, hard_disk=True, rate=cluster.INTERFACE_RATE)
    sites = [Site("archive", 0, (Server(3),)), Site("east", 32, (east_servers,)), Site("west", 32, (Server(3),))]
    tape, roles = Tape(mount_time=0, seek_time=0, spool_capacity=10**9), ("etcd", "broker", "agent", "mover")
    dataset = cluster.build_dataset("load", arguments.reader_count, READER_FILE_SIZE)
    rows = {}
    with cluster.start_testbed(options, sites, tape=tape, hard_disk_roles=roles) as testbed:
        cluster.cache_dataset(testbed, "east", dataset | {probes.CACHED_PATH: probes.FILE_SIZE})
        cluster.stage_dataset(testbed, "west", dataset | {probes.CACHED_PATH: probes.FILE_SIZE})
        testbed.run_function("east", probes.save_output, probes.OUTPUT_PATH, probes.SMALL_SIZE)
        print(f"| Fault | {' | '.join(probes.OPERATIONS)} |")
        for index, name in enumerate(names):
            with run_background_readers(testbed, dataset) if dataset else contextlib.nullcontext():
                rows[name], messages = measure_fault(testbed, name, index, arguments.duration)
            cells = [
                f"{compute_quantile(rows[name], kind):.1f} ({compute_quantile(rows[name], kind, 0.5):.1f})"
                for kind in probes.OPERATIONS
            ]
            print(f"| {name} | {' | '.join(cells)} |", flush=True)
            for message in [each for each in messages if arguments.verbose or each.startswith("FAILED")][:8]:
                print(f"    {message[:200]}", flush=True)
    excess, name = max(
        (compute_quantile(results, kind) - compute_quantile(rows["none"], kind), name)
        for name, results in rows.items()
        for kind in probes.OPERATIONS
    )
    print(f"largest excess, at {name}: {excess:.1f} s")


if __name__ == "__main__":
    main()
