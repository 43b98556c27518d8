"""Run a command with one output on each of many small cached files, and print the workers' time for each file last."""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import costage
from costage.model.units import parse_duration
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology
from costage.testbed.tape_content import generate_content

FILE_SIZE = 1000
COMMAND = ["cp", "{file}", "."]


def time_job(options: dict[str, Any]) -> float:
    """Return the time from the job's start to its end."""
    client = costage.Client()
    options = {"site": "east", "rate": "1MB/s", "output": "*.bin"} | options
    with tempfile.TemporaryDirectory() as directory:
        status = client.submit("/data/small", COMMAND, directory=directory, **options).wait()
    assert status.state == "completed" and status.ended_at and status.started_at, status.reason

    def verify_output(path: str) -> str:
        name = path.rpartition("/")[2]
        assert client.open(path).read() == generate_content(f"/data/small/{name}", 0, FILE_SIZE), path
        return name

    paths = [entry.path for entry in client.list_directory(f"/outputs/demo/{status.id}", recursive=True)]
    with ThreadPoolExecutor(16) as executor:
        assert len(set(executor.map(verify_output, paths))) == len(paths) == status.file_count
    return status.ended_at - status.started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=3000)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--files-per-task", type=int, help="default: one task a worker")
    parser.add_argument("--round-trip", type=parse_duration, default="4ms")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    options = {name: value for name in ("workers", "files_per_task") if (value := getattr(arguments, name))}
    topology = Topology(
        (Site("archive", 0, (Server(2),)), Site("east", arguments.workers, (Server(2),))),
        default_link=LinkConditions(round_trip=arguments.round_trip),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        paths = [f"/data/small/{index:06}.bin" for index in range(arguments.file_count)]
        testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in paths)
        testbed.run_command("east", ["costage", "stage", "/data/small", "--site", "east", "--wait"], check=True)
        durations = [testbed.run_function("east", time_job, options) for _ in range(arguments.repeats)]
    print("job durations:", ", ".join(f"{duration:.1f} s" for duration in durations))
    print(f"worker time a file: {1000 * max(durations) * arguments.workers / arguments.file_count:.1f} ms")


if __name__ == "__main__":
    main()
