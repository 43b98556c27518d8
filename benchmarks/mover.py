"""Stage a cold dataset through one mover, fill it to a second site and save an output, optionally with stragglers.

Checks every byte, and prints the rate from tape to sealed replicas last.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

import costage
from costage.model.units import format_size, parse_rate, parse_size
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology
from costage.testbed.tape_content import generate_content, matches_content
from costage.testbed.tape_log import summarize_tape_log

SERVER_COUNT = 9
READ_SIZE = 2**23
SITES = ("archive", "east")
OUTPUT = ArchiveFile("/outputs/demo/result", 200 * 10**6)


def stage_dataset(site: str) -> tuple[float, float]:
    start_time = time.time()
    status = costage.Client().stage("/data", site=site).wait(600)
    assert status.state == "completed", status
    return start_time, time.time()


def save_output() -> float:
    with costage.open(OUTPUT.path, "wb") as file:
        file.write(generate_content(OUTPUT.path, 0, OUTPUT.size))
        start_time = time.time()
    return time.time() - start_time


def sum_cpu_times(testbed: Testbed, role: str) -> float:
    return sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in testbed.list_processes(role))


def verify_files(files: list[ArchiveFile]) -> None:
    for file in files:
        with costage.open(file.path) as reader:
            for offset in range(0, file.size, READ_SIZE):
                data = reader.read(READ_SIZE)
                assert len(data) == min(READ_SIZE, file.size - offset) and matches_content(file.path, offset, data)


def measure_staging(testbed: Testbed, site: str, files: list[ArchiveFile]) -> list[str]:
    mover = psutil.Process(testbed.get_process("mover-0").pid)
    start_cpu_time, peak_memory = sum_cpu_times(testbed, "mover"), 0
    with ThreadPoolExecutor() as pool:
        staging = pool.submit(testbed.run_function, site, stage_dataset, site)
        while not staging.done():
            peak_memory = max(peak_memory, mover.memory_info().rss)
            time.sleep(0.2)
    end_time, cpu_time = staging.result()[1], sum_cpu_times(testbed, "mover") - start_cpu_time
    testbed.run_function(site, verify_files, files)
    events = testbed.read_tape_log()
    summary, size = summarize_tape_log(events), sum(file.size for file in files)
    assert summary.read_size == size, summary
    mounted_time, last_read_time = events[0]["time"], events[-1]["time"]
    busy_time = summary.streaming_time + summary.seek_time
    return [
        f"mover: {cpu_time / size * 1e9:.2f} CPU-s/GB, {format_size(peak_memory)} resident",
        f"drive use after the mount: {busy_time / (last_read_time - mounted_time):.1%}",
        f"last replica sealed {end_time - last_read_time:.2f} s after the last tape read",
        f"tape to sealed replicas at {site}: {size / (end_time - mounted_time) / 1e6:.0f} MB/s",
    ]


def measure_fill(testbed: Testbed, site: str, files: list[ArchiveFile]) -> str:
    start_cpu_time, size = sum_cpu_times(testbed, "blockserver"), sum(file.size for file in files)
    start_time, end_time = testbed.run_function(site, stage_dataset, site)
    cpu_time = sum_cpu_times(testbed, "blockserver") - start_cpu_time
    testbed.run_function(site, verify_files, files)
    return f"fill: {size / (end_time - start_time) / 1e6:.0f} MB/s, {cpu_time / size * 1e9:.2f} CPU-s/GB on all servers"


def measure_output(testbed: Testbed, site: str) -> str:
    duration = testbed.run_function(site, save_output)
    testbed.run_function(site, verify_files, [OUTPUT])
    return f"output of {format_size(OUTPUT.size)}: saved in {duration:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.mover", description=__doc__)
    parser.add_argument("--size", type=parse_size, default="8GB")
    parser.add_argument("--file-size", type=parse_size, default="100MB")
    parser.add_argument("--drive-rate", type=parse_rate, default="400MB/s", help="raise it to find the mover's limit")
    parser.add_argument("--site", choices=SITES, default="east", help="east is 30 ms away, over TLS")
    parser.add_argument("--unshaped", action="store_true", help="leave out the testbed's forwarder and its CPU time")
    parser.add_argument("--straggler", type=float, metavar="FRACTION", help="slow one server a site to this speed")
    parser.add_argument("--only-recall", action="store_true", help="leave out the fill and the output")
    options = parser.parse_args()
    servers = (Server(SERVER_COUNT, capacity=2 * options.size // SERVER_COUNT),)
    topology = Topology(
        sites=(Site("archive", servers=servers), Site("east", 1, servers)),
        default_link=LinkConditions(rate=2.5e9),
        tape=Tape(drives=1, rate=options.drive_rate),
    )
    files = [ArchiveFile(f"/data/{index:06d}", options.file_size) for index in range(options.size // options.file_size)]
    if not files:
        parser.error("--size is less than --file-size")
    with (
        tempfile.TemporaryDirectory(prefix="mover-") as directory,
        Testbed.start(directory, topology, shaped=not options.unshaped) as testbed,
    ):
        testbed.archive_files(files)
        for site in SITES if options.straggler else ():
            testbed.faults.slow_server(f"server-{site}-0", options.straggler)
        staging_lines = measure_staging(testbed, options.site, files)
        if not options.only_recall:
            print(measure_fill(testbed, next(site for site in SITES if site != options.site), files))
            print(measure_output(testbed, options.site))
        print(*staging_lines, sep="\n")


if __name__ == "__main__":
    main()
