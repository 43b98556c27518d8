"""Save small outputs, each from a new process, and print the worst site's median in round trips between sites last."""

import argparse
import multiprocessing
import statistics
import tempfile
import time

import costage
import costage.client.write.output
from costage.model.units import parse_duration, parse_size
from costage.testbed import LinkConditions, Testbed, Topology
from costage.testbed.tape_content import generate_content

SETTLING_TIME = 5.0
"""Until then, the broker may still use the etcd member that answered first, at another site."""


def time_save(path: str, size: int) -> float:
    """Return the time from the first write to the acknowledgement."""
    content, client = generate_content(path, 0, size), costage.Client()
    with client.open(path, "wb") as file:
        started_at = time.monotonic()
        file.write(content)
    return time.monotonic() - started_at


def time_saves(paths: list[str], size: int) -> list[float]:
    """Like a worker, each process saves one output, and so starts without any connection."""
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        return [pool.apply(time_save, (path, size)) for path in paths]


def verify_outputs(paths: list[str], size: int) -> None:
    for path in paths:
        assert len(costage.Client().stat(path).sites) == 2
        assert costage.open(path).read() == generate_content(path, 0, size), path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", default=["1kB", "100kB", "1MB"])
    parser.add_argument("--round-trip", type=parse_duration, default="40ms")
    parser.add_argument("--count", type=int, default=20)
    arguments = parser.parse_args()
    topology, medians = Topology(default_link=LinkConditions(round_trip=arguments.round_trip)), []
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        assert testbed.get_status().shaped
        time.sleep(SETTLING_TIME)
        for size in arguments.sizes:
            for site in topology.list_site_names():
                paths = [f"/outputs/demo/{site}/{size}/{number}" for number in range(arguments.count)]
                times = testbed.run_function(site, time_saves, paths, parse_size(size))
                testbed.run_function("west", verify_outputs, paths, parse_size(size))
                round_trips = [seconds / arguments.round_trip for seconds in times]
                medians.append(statistics.median(round_trips))
                print(f"{size} from {site}: median {medians[-1]:.2f}, maximum {max(round_trips):.2f} round trips")
    print(f"small output saved: {max(medians):.2f} round trips")


if __name__ == "__main__":
    # The functions must be importable by name in the processes at the sites.
    from benchmarks.control import small_output

    small_output.main()
