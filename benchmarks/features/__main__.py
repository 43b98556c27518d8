"""Run each scenario at a hundredth of its size and at its full size, on a new testbed, and print each figure."""

import argparse
import tempfile
from pathlib import Path

from benchmarks.features import files, jobs
from benchmarks.features.measuring import SITE, Run
from costage.testbed import Server, Site, Tape, Testbed, Topology

SCENARIOS = {
    "file-list": (jobs.measure_file_list, 500),
    "label": (jobs.measure_label, 5000),
    "tasks": (jobs.measure_tasks, 2000),
    "submit-directory": (jobs.measure_submit_directory, 1000),
    "outputs": (files.measure_outputs, 10_000),
    "directory": (files.measure_directory, 1_000_000),
    "downloads": (files.measure_downloads, 500),
    "open-outputs": (files.measure_open_outputs, 2000),
}
TOPOLOGY = Topology(
    (Site("archive", 0, (Server(3),)), Site(SITE, jobs.SLOT_COUNT, (Server(3),), gateway=True)),
    tape=Tape(drives=1, mount_time=0.1, seek_time=0.001),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="default: all")
    parser.add_argument("--fraction", action="append", type=float, help="of the full size; default: 0.01 and 1")
    arguments = parser.parse_args()
    for name in arguments.scenario or SCENARIOS:
        measure_scenario, full_count = SCENARIOS[name]
        for count in (round(full_count * fraction) for fraction in arguments.fraction or (0.01, 1)):
            print(f"{name}, {count:,}: {measure_scenario.__doc__}", flush=True)
            with tempfile.TemporaryDirectory() as path, Testbed.start(Path(path, "testbed"), TOPOLOGY) as testbed:
                measure_scenario(Run(testbed, Path(path, "user")), count)


if __name__ == "__main__":
    main()
