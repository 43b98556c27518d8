"""Count the copies of one remote file that cross a link when many processes without a job read it at once."""

import argparse
import multiprocessing
import tempfile
import time

import costage
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology
from costage.testbed.tape_content import generate_content

FILE_SIZE = 5_000_000


def read_at_once(path: str, reader_count: int) -> None:
    context, content = multiprocessing.get_context("fork"), generate_content(path, 0, FILE_SIZE)
    barrier = context.Barrier(reader_count)

    def read_file() -> None:
        barrier.wait()
        if costage.open(path).read() != content:
            raise costage.CostageError(f"{path} has wrong data")

    processes = [context.Process(target=read_file) for _ in range(reader_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if failure_count := sum(bool(process.exitcode) for process in processes):
        raise costage.CostageError(f"{failure_count} of {reader_count} readers of {path} failed")


def stage_remotely(testbed: Testbed, path: str) -> None:
    testbed.archive_files([ArchiveFile(path, FILE_SIZE, "hot")])
    testbed.run_command("east", ["costage", "stage", path, "--site", "archive", "--wait"], check=True)


def count_copies(testbed: Testbed, path: str, reader_count: int) -> float:
    def count_link_bytes() -> int:
        return sum(link.byte_count for link in testbed.get_status().links if link.destination == "east")

    byte_count = count_link_bytes()
    testbed.run_function("east", read_at_once, path, reader_count)
    return (count_link_bytes() - byte_count) / FILE_SIZE


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.hot_file", description=__doc__)
    parser.add_argument("--readers", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    topology = Topology((Site("archive", 0, (Server(3),)), Site("east", 1, (Server(3),))))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        for index in range(options.repeats):
            stage_remotely(testbed, path := f"/data/{index}")
            started_at = time.monotonic()
            copy_count = count_copies(testbed, path, options.readers)
            print(f"{options.readers} readers in {time.monotonic() - started_at:.1f} s: {copy_count:.2f} copies")


if __name__ == "__main__":
    from benchmarks import hot_file  # The sites import the functions by name.

    hot_file.main()
