"""Look up and list many names, check each answer, and print the mode's figure last.

outputs: round trips between sites for each file in `ls -lR`, `cat` and a glob of a job's outputs.
find: `find -size` over one archive directory on the mount, and the mount's memory.
save: one user's small saves beside another's listings and globs, over the same saves alone.
"""

import argparse
import itertools
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import fsspec

import costage
from costage.model.processes import read_named_fields
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Testbed, Topology, User, wait_until

SITES = "archive", "east", "west"
ROUND_TRIP, LONG_ROUND_TRIP = 0.03, 0.13
SETTLING_TIME = 6.0
"""Until then, etcd's leader may be at another site than the broker."""
RESULT_DIRECTORY, ARCHIVE_DIRECTORY = "/outputs/demo/results", "/data/names"
SAVE_TIME = 5.0


@contextmanager
def start_testbed() -> Iterator[Testbed]:
    sites, link = tuple(Site(name, 1, (Server(2),)) for name in SITES), LinkConditions(round_trip=ROUND_TRIP)
    topology = Topology(sites, default_link=link, users=(User("demo"), User("other")))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        assert testbed.get_status().shaped
        yield testbed


@contextmanager
def start_mount() -> Iterator[tuple[str, int]]:
    """Yield the mount's directory and process id."""
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(["costage", "mount", directory]) as mount:
        try:
            wait_until(lambda: os.path.ismount(directory))
            yield directory, mount.pid
        finally:
            mount.terminate()


def time_call(function: Callable[[], object], expected: object) -> float:
    started_at = time.monotonic()
    result = function()
    duration = time.monotonic() - started_at
    assert result == expected, f"unexpected result {str(result)[:200]}"
    return duration


def run_script(script: str) -> list[str]:
    return subprocess.run(["bash", "-c", script], check=True, capture_output=True, text=True).stdout.split()


def time_output_reads(count: int) -> dict[str, float]:
    """Return the seconds a file."""
    indexes, filesystem = sorted(map(str, range(count))), fsspec.filesystem("costage")
    with start_mount() as (directory, _):
        root = directory + RESULT_DIRECTORY
        durations = {
            "ls -lR": time_call(lambda: run_script(f"ls -lR {root}").count("result"), count),
            "cat": time_call(lambda: sorted(run_script(f"cat {root}/*/result")), indexes),
        }
    paths = sorted(f"{RESULT_DIRECTORY}/{index}/result" for index in indexes)
    durations["fsspec glob"] = time_call(lambda: filesystem.glob(f"{RESULT_DIRECTORY}/*/result"), paths)
    return {name: duration / count for name, duration in durations.items()}


def measure_outputs(testbed: Testbed, count: int) -> str:
    """The time that longer links add tells the round trips from the CPU time. Both sites have a replica."""
    for index in range(count):
        (path := Path(testbed.directory, "results", str(index), "result")).parent.mkdir(parents=True)
        path.write_text(f"{index}\n")
    testbed.run_command("east", ["costage", "put", "-r", testbed.directory / "results", "/outputs/demo/"], check=True)
    sites = testbed.run_function("east", lambda: costage.Client().stat(f"{RESULT_DIRECTORY}/0/result").sites)
    times, figures = [], []
    for round_trip in (ROUND_TRIP, LONG_ROUND_TRIP):
        for pair in itertools.combinations(SITES, 2):
            testbed.faults.degrade_link(*pair, round_trip=round_trip)
        time.sleep(2 * SETTLING_TIME)  # No lease remains.
        times.append({site: testbed.run_function(site, time_output_reads, count) for site in sites})
    for site in sites:
        for name, short_time in times[0][site].items():
            figures.append((times[1][site][name] - short_time) / (LONG_ROUND_TRIP - ROUND_TRIP))
            print(f"{name} at {site}: {1000 * short_time:.2f} ms and {figures[-1]:.3f} round trips a file")
    return f"{max(figures):.3f} round trips between sites a file"


def register_names(testbed: Testbed, count: int) -> None:
    testbed.archive_files(ArchiveFile(f"{ARCHIVE_DIRECTORY}/{index:07}.root", 10, "T1") for index in range(count))


def time_find(count: int) -> tuple[float, int]:
    with start_mount() as (directory, process_id):
        script = f"find {directory}{ARCHIVE_DIRECTORY} -type f -size 10c | sort -u | wc -l"
        duration = time_call(lambda: run_script(script), [str(count)])
        return duration, int(read_named_fields(process_id, "status")[b"VmHWM"].split()[0])


def measure_find(testbed: Testbed, count: int) -> str:
    register_names(testbed, count)
    duration, memory_size = testbed.run_function("east", time_find, count)
    return f"the mount's peak memory: {memory_size / 1024:.0f} MiB\nfind -size over {count} names: {duration:.2f} s"


def time_saves(prefix: str) -> list[float]:
    deadline, times = time.monotonic() + SAVE_TIME, list[float]()
    while (started_at := time.monotonic()) < deadline:
        with costage.open(f"/outputs/other/{prefix}-{len(times)}", "wb") as file:
            file.write(b"result")
        times.append(time.monotonic() - started_at)
    return times


def repeat_search(name: str, count: int, stop_path: Path) -> None:
    client = costage.Client()
    for number in itertools.takewhile(lambda _: not stop_path.exists(), itertools.count()):
        # Each pattern is new, so that no search is kept.
        pattern = f"{ARCHIVE_DIRECTORY}/*{number % 1000:03}.root"
        if name == "listing":
            assert sum(1 for _ in client.list_directory(ARCHIVE_DIRECTORY)) == count
        elif name == "glob":
            assert len(fsspec.filesystem("costage").glob(pattern)) == count // 1000
        else:
            assert client.submit(pattern, ["true"], directory="/", dry_run=True).last_status.file_count == count // 1000


def measure_saves(testbed: Testbed, count: int) -> str:
    register_names(testbed, count)
    time.sleep(SETTLING_TIME)
    ratios = []
    for name in ("listing", "glob", "submission"):
        idle_time = statistics.median(testbed.run_function("east", time_saves, f"idle-{name}", user="other"))
        search = testbed.start_function("east", repeat_search, name, count, stop_path := testbed.directory / name)
        time.sleep(1)
        times = testbed.run_function("east", time_saves, name, user="other")
        stop_path.touch()
        search.wait_for_result()
        ratios.append(statistics.median(times) / idle_time)
        print(f"alone {idle_time:.3f} s; beside a {name} {statistics.median(times):.3f} s, at most {max(times):.3f} s")
    return f"a save beside a large search is {max(ratios):.2f} times slower"


MODES = {"outputs": (measure_outputs, 300), "find": (measure_find, 100_000), "save": (measure_saves, 290_000)}
"""Each mode's function, and its default number of names."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=MODES)
    parser.add_argument("--count", type=int, help="the number of names")
    arguments = parser.parse_args()
    measure, default_count = MODES[arguments.mode]
    with start_testbed() as testbed:
        figure = measure(testbed, arguments.count or default_count)
    print(figure)


if __name__ == "__main__":
    # The functions must be importable by name in the processes at the sites.
    from benchmarks.control import names

    names.main()
