"""Time ROOT analyses over `root://` from costage and from XRootD, in turn. Run as `python -m benchmarks.root_analysis`.

It needs root privileges, and `XROOTD_PREFIX` must name a conda-forge environment with `root_base`. The data is in the
page cache. A time covers the opens and the event loop, but not the start of ROOT. With that start, the
48 runs and the generation of the files take about 8 minutes.
"""

import argparse
import contextlib
import functools
import json
import random
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.xrootd import XrootdServer, get_executable
from costage.testbed import Server, Site, Testbed, Topology
from costage.testbed.interfaces import get_gateway_address

MACRO_PATH = Path(__file__).with_suffix(".C")
ANALYSES = {
    "TChain, 2 of 11 branches": ("sum_chain", 2),
    "TChain, all branches": ("sum_chain", 11),
    "RDataFrame, 4 threads": ("sum_frame", 4),
}
XROOTD_PORT = 21094


def build_command(function, *arguments):
    call = f"{function}({', '.join(map(json.dumps, arguments))});"
    return [str(get_executable("root")), "-l", "-b", "-q", "-e", f".L {MACRO_PATH}", "-e", call]


def start_xrootd(testbed, directory):
    """On the host of a block server, so that both systems use the same network."""
    server = testbed.list_processes("blockserver", "east")[0]
    start_command = functools.partial(testbed.start_command, server.name)
    xrootd = XrootdServer(start_command, f"{server.host}:{XROOTD_PORT}", directory / "xrootd", directory / "files")
    xrootd.start()
    return xrootd


def main():
    parser = argparse.ArgumentParser("python -m benchmarks.root_analysis", description=__doc__)
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--entries", type=int, default=4_000_000, help="of each file; an entry has about 34 bytes")
    parser.add_argument("--repeats", type=int, default=5)
    options, started_at = parser.parse_args(), time.monotonic()
    servers = (Server(count=5, rate=1250e6),)
    topology = Topology(sites=(Site("archive", servers=servers), Site("east", 4, servers, gateway=True)))
    paths, ratios = [f"/data/events/{index}.root" for index in range(options.files)], []
    with contextlib.ExitStack() as stack:
        (directory := Path(stack.enter_context(tempfile.TemporaryDirectory()))).chmod(0o755)
        (event_directory := directory / "files/data/events").mkdir(parents=True)
        (submit_directory := directory / "submit").mkdir()
        local_paths = " ".join(f"{directory}/files{path}" for path in paths)
        subprocess.run(build_command("write_events", local_paths, options.entries), check=True)
        testbed = stack.enter_context(Testbed.start(directory / "testbed", topology))
        testbed.archive_directory(event_directory, "/data/events")
        testbed.run_command("east", ["costage", "stage", "/data/events", "--wait"], check=True)
        stack.callback((xrootd := start_xrootd(testbed, directory)).kill)
        addresses = {"XRootD": xrootd.address, "gateway, with TLS": get_gateway_address(testbed.config, "east")}
        sources = {name: ([], " ".join(f"root://{each}/{path}" for path in paths)) for name, each in addresses.items()}
        sources["job"] = ["costage", "run", "/data/events", "--workers", "1", "--rate", "50MB/s", "--"], "{urls}"

        def run_analysis(launcher, *arguments):
            command = [*launcher, *build_command(*arguments)]
            output = testbed.run_command("east", command, cwd=submit_directory, check=True).stdout
            total, duration = re.search(r"sum=(\d+) time=([\d.]+)", output).groups()
            return int(total), float(duration)

        for analysis, (function, branch_count) in ANALYSES.items():
            expected_total, _ = run_analysis([], function, local_paths, branch_count)
            durations = {name: [] for name in sources}
            for _ in range(options.repeats):
                for name, (launcher, urls) in random.sample(list(sources.items()), len(sources)):
                    total, duration = run_analysis(launcher, function, urls, branch_count)
                    assert total == expected_total
                    durations[name].append(duration)
            medians = {name: statistics.median(runs) for name, runs in durations.items()}
            for name, runs in durations.items():
                ratio = medians[name] / medians["XRootD"]
                print(f"{analysis}, {name}: {medians[name]:.2f} s ({min(runs):.2f} to {max(runs):.2f}), {ratio:.2f}x")
            print(f"{time.monotonic() - started_at:.0f} s elapsed", flush=True)
            ratios.append([medians[name] / medians["XRootD"] for name in ("job", "gateway, with TLS")])
    job_ratio, gateway_ratio = map(max, zip(*ratios, strict=True))
    print(f"largest time over XRootD's: {gateway_ratio:.2f} through the gateway, {job_ratio:.2f} in a job")


if __name__ == "__main__":
    main()
