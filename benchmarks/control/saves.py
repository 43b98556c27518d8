"""Save many outputs on three sites 30 ms apart, verify each, and print the mode's figure last.

put: `costage put -r`. mount: `cp -r` to the mount. tasks: the broker's CPU time for a task with three outputs.
disk: the hard disks' time at one site for each output of such tasks. latency: one task's time from exit to commit.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psutil

import costage
from costage.model.units import parse_size
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology, wait_until
from costage.testbed.tape_content import generate_content

SITE = "east"
SETTLING_TIME = 5.0
"""Until then, the broker may still use the etcd member that answered first, at another site."""
OUTPUTS_PER_TASK = 3
IDLE_TIME = 5.0


@contextmanager
def start_testbed(arguments: argparse.Namespace) -> Iterator[Testbed]:
    servers = Server(arguments.server_count)
    measured_servers = Server(arguments.server_count, hard_disk=arguments.mode == "disk" or arguments.hard_disks)
    topology = Topology(
        (
            Site("archive", 0, (servers,)),
            Site(SITE, arguments.workers, (measured_servers,)),
            Site("west", 0, (Server(2),)),
        ),
        default_link=LinkConditions(round_trip=0.03),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0),
    )
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        assert testbed.get_status().shaped
        time.sleep(SETTLING_TIME)
        yield testbed


def verify_outputs(directory: str, count: int, size: int) -> None:
    """Each output has the generated content of its base name."""
    client = costage.Client()

    def verify_output(entry: Any) -> None:
        assert len(entry.sites) == 2, entry
        assert client.open(entry.path).read() == generate_content(Path(entry.path).name, 0, size), entry.path

    entries = [entry for entry in client.list_directory(directory, recursive=True) if entry.path.endswith(".out")]
    assert len(entries) == count, f"{len(entries)} outputs: expected {count}"
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(verify_output, entries))


def write_files(directory: Path, count: int, size: int) -> Path:
    directory.mkdir()
    for name in (f"{index}.out" for index in range(count)):
        (directory / name).write_bytes(generate_content(name, 0, size))
    return directory


def time_put(source: Path) -> float:
    started_at = time.monotonic()
    subprocess.run(["costage", "put", "-r", source, "/outputs/demo/"], check=True)
    return time.monotonic() - started_at


def time_mount_copy(source: Path) -> float:
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(["costage", "mount", directory]) as mount:
        try:
            wait_until(lambda: os.path.ismount(directory))
            started_at = time.monotonic()
            subprocess.run(["cp", "-r", source, f"{directory}/outputs/demo/"], check=True)
            return time.monotonic() - started_at
        finally:
            mount.terminate()


def measure_copy(testbed: Testbed, arguments: argparse.Namespace) -> str:
    source = write_files(testbed.directory / "files", arguments.count, arguments.size)
    duration = testbed.run_function(SITE, time_put if arguments.mode == "put" else time_mount_copy, source)
    testbed.run_function(SITE, verify_outputs, "/outputs/demo/files", arguments.count, arguments.size)
    return f"{arguments.count / duration:.1f} outputs a second"


def run_job(source: Path, worker_count: int, script: str = "") -> tuple[int, float]:
    """Return the job's id and the time of its end."""
    options = {"site": SITE, "rate": "1kB/s", "output": "*.out", "workers": worker_count, "files_per_task": 1}
    with tempfile.TemporaryDirectory() as directory:
        command = ["sh", "-c", f"cp {source}/*.out .; {script}"]
        status = costage.Client().submit("/data/small", command, directory=directory, **options).wait()
    assert status.state == "completed" and status.ended_at, status.reason
    return status.id, status.ended_at


def stage_inputs(testbed: Testbed, count: int) -> None:
    testbed.archive_files(ArchiveFile(f"/data/small/{index:06}", 1000, "T1") for index in range(count))
    testbed.run_command(SITE, ["costage", "stage", "/data/small", "--site", SITE, "--wait"], check=True)


def get_cpu_times(testbed: Testbed) -> dict[str, float]:
    processes = [each for each in testbed.list_processes() if each.pid]
    return {each.name: sum(psutil.Process(each.pid).cpu_times()[:2]) for each in processes}


def sum_disk_time(testbed: Testbed) -> float:
    """Flush the disks first, so that writes that the kernel has deferred count too."""
    for disk in testbed.get_hard_disks().values():
        subprocess.run(["sync", "--file-system", disk.mount_directory], check=True)
    return sum(disk.get_counters().busy_time for disk in testbed.get_hard_disks().values())


def measure_tasks(testbed: Testbed, arguments: argparse.Namespace) -> str:
    task_count = arguments.count // OUTPUTS_PER_TASK
    stage_inputs(testbed, task_count)
    source = write_files(testbed.directory / "files", OUTPUTS_PER_TASK, arguments.size)
    time.sleep(IDLE_TIME)
    earlier_times = get_cpu_times(testbed)
    time.sleep(IDLE_TIME)
    start_times, start_disk_time, started_at = get_cpu_times(testbed), sum_disk_time(testbed), time.monotonic()
    job_id, _ = testbed.run_function(SITE, run_job, source, arguments.workers)
    end_times, duration = get_cpu_times(testbed), time.monotonic() - started_at
    disk_time = (sum_disk_time(testbed) - start_disk_time) / task_count / OUTPUTS_PER_TASK
    testbed.run_function(SITE, verify_outputs, f"/outputs/demo/{job_id}", OUTPUTS_PER_TASK * task_count, arguments.size)
    costs = {
        name: (end_times[name] - start - (start - earlier_times[name]) * duration / IDLE_TIME) / task_count
        for name, start in start_times.items()
    }
    largest_costs = sorted(costs.items(), key=lambda item: -item[1])[:8]
    print("CPU ms a task, less the idle rate:", ", ".join(f"{name} {1000 * cost:.1f}" for name, cost in largest_costs))
    print(f"{task_count / duration:.1f} tasks a second")
    if arguments.mode == "disk":
        return f"disk time of an output: {1000 * disk_time:.1f} ms"
    return f"broker time of a task: {1000 * max(cost for name, cost in costs.items() if 'broker' in name):.2f} ms"


def measure_latency(testbed: Testbed, arguments: argparse.Namespace) -> str:
    stage_inputs(testbed, 1)
    source, exit_path = write_files(testbed.directory / "files", 1, arguments.size), testbed.directory / "exited"
    delays = []
    for _ in range(arguments.count):
        job_id, ended_at = testbed.run_function(SITE, run_job, source, 1, f"sleep 4; touch {exit_path}")
        delays.append(ended_at - exit_path.stat().st_mtime)
        testbed.run_function(SITE, verify_outputs, f"/outputs/demo/{job_id}", 1, arguments.size)
    return f"from a task's exit to its job's end: maximum {max(delays):.2f} s, median {statistics.median(delays):.2f} s"


MODES = {
    "put": (measure_copy, 5000),
    "mount": (measure_copy, 60),
    "tasks": (measure_tasks, 4500),
    "disk": (measure_tasks, 4500),
    "latency": (measure_latency, 5),
}
"""Each mode's function, and its default number of outputs."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=MODES)
    parser.add_argument("--count", type=int, help="the number of outputs")
    parser.add_argument("--size", type=parse_size, default="10kB")
    parser.add_argument("--server-count", type=int, default=10, help="at each of the two sites that take the outputs")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--hard-disks", action="store_true", help="at the writer's site; implied by the mode disk")
    arguments = parser.parse_args()
    measure, default_count = MODES[arguments.mode]
    arguments.count = arguments.count or default_count
    with start_testbed(arguments) as testbed:
        figure = measure(testbed, arguments)
    print(figure)


if __name__ == "__main__":
    # The functions must be importable by name in the processes at the sites.
    from benchmarks.control import saves

    saves.main()
