"""Stage a cold dataset through one mover to a site 30 ms away, check every byte, and print the drive's rate last."""

import argparse
import itertools
import tempfile
import time
from statistics import mean

import psutil

import costage
from costage.model.units import parse_rate, parse_size
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology
from costage.testbed.drive_delays import sum_delays
from costage.testbed.tape_content import matches_content
from costage.testbed.tape_log import summarize_tape_log

SERVER_COUNT = 9
READ_SIZE = 2**23
SITE = "east"


def stage_dataset() -> float:
    status = costage.Client().stage("/data", site=SITE).wait(600)
    assert status.state == "completed", status
    return time.time()


def verify_files(files: list[ArchiveFile]) -> None:
    for file in files:
        with costage.open(file.path) as reader:
            for offset in range(0, file.size, READ_SIZE):
                data = reader.read(READ_SIZE)
                assert len(data) == min(READ_SIZE, file.size - offset) and matches_content(file.path, offset, data)


def measure_staging(testbed: Testbed, files: list[ArchiveFile]) -> None:
    mover = psutil.Process(testbed.get_process("mover-0").pid)

    def measure_cpu_time() -> float:
        return sum(sum(process.cpu_times()[:2]) for process in (mover, *mover.children()))

    start_cpu_time = measure_cpu_time()
    end_time = testbed.run_function(SITE, stage_dataset)
    cpu_time, size = measure_cpu_time() - start_cpu_time, sum(file.size for file in files)
    testbed.run_function(SITE, verify_files, files)
    mount, *reads = events = testbed.read_tape_log()
    assert summarize_tape_log(events).read_size == size
    # Each chunk with the time since the previous one. A drive that waits loses time; its buffer hides short waits.
    intervals = [(read, read["time"] - previous["time"]) for previous, read in itertools.pairwise(reads)]
    inner = [(read["length"], duration) for read, duration in intervals if read["offset"]]
    gaps = [duration - read["duration"] for read, duration in intervals if not read["offset"]]
    print(f"mover: {cpu_time / size * 1e9:.2f} CPU-s/GB")
    print(f"last replica sealed {end_time - reads[-1]['time']:.2f} s after the last read")
    thread_times = ", ".join(f"{state} {seconds:.1f} s" for state, seconds in sum_delays(reads).items())
    print(f"the drive's thread while its buffer was full: {thread_times or 'never'}")
    print(f"between two files: {mean(gaps or [0]) * 1e3:.1f} ms")
    print(f"inside a file: {sum(length for length, _ in inner) / sum(each for _, each in inner) / 1e6:.0f} MB/s")
    print(f"from the mount to the last read: {size / (reads[-1]['time'] - mount['time']) / 1e6:.0f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.recalls.streaming", description=__doc__)
    parser.add_argument("--size", type=parse_size, default="6GB")
    parser.add_argument("--file-size", type=parse_size, default="500MB")
    parser.add_argument("--drive-rate", type=parse_rate, default="400MB/s", help="raise it to find the mover's limit")
    parser.add_argument("--unshaped", action="store_true", help="leave out the testbed's forwarder and its CPU time")
    options = parser.parse_args()
    if not 2 * 2**20 <= options.file_size <= options.size:
        parser.error(f"invalid --file-size {options.file_size}: expected 2 MiB to --size")
    topology = Topology(
        sites=(
            Site("archive", 0, (Server(),)),
            Site(SITE, 1, (Server(SERVER_COUNT, capacity=2 * options.size // SERVER_COUNT),)),
        ),
        default_link=LinkConditions(rate=2.5e9),
        tape=Tape(drives=1, rate=options.drive_rate),
    )
    files = [ArchiveFile(f"/data/{index:06d}", options.file_size) for index in range(options.size // options.file_size)]
    with (
        tempfile.TemporaryDirectory(prefix="streaming-") as directory,
        Testbed.start(directory, topology, shaped=not options.unshaped) as testbed,
    ):
        testbed.archive_files(files)
        measure_staging(testbed, files)


if __name__ == "__main__":
    main()
