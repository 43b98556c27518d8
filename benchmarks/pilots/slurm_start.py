"""`python -m benchmarks.pilots.slurm_start`: the start of a job's workers on real Slurm, beside a plain array's.

It needs root. Each figure is the time from the submission until the last worker's command runs.
"""

import argparse
import contextlib
import fcntl
import os
import shutil
import statistics
import tempfile
import time
from pathlib import Path

import costage
from benchmarks.pilots.slurm_cluster import NODES, SlurmCluster
from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology, wait_until

# The worker then blocks without using a CPU, so that it keeps its slot.
_SCRIPT = "touch {directory}/started/${{COSTAGE_TASK_INDEX:-$$}}; exec flock --shared {directory}/release true"
_VARIANTS = {
    "tasks": ({"files_per_task": 1}, []),
    "tasks with a mount": ({"files_per_task": 1}, ["{files}"]),
    "shares": ({}, []),
}


def submit_job(script: str, variant: str, worker_count: int, directory: Path) -> float:
    options, arguments = _VARIANTS[variant]
    client, submitted_at = costage.Client(), time.time()
    options = options | {
        "workers": worker_count,
        "rate": "100kB/s",
        "optional_output": "result",
        "directory": directory,
    }
    client.submit("/data/run", ["sh", "-c", script, *arguments], site="east", **options)
    return submitted_at


def list_final_states() -> set[str]:
    return {job.wait(120).state for job in costage.Client().list_jobs(include_finished=True)}


def measure_start(testbed: Testbed, slurm: SlurmCluster, variant: str, worker_count: int) -> float:
    with tempfile.TemporaryDirectory() as name:
        (started := Path(name, "started")).mkdir()
        (empty := Path(name, "empty")).mkdir()
        script = _SCRIPT.format(directory=name)
        with open(Path(name, "release"), "wb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if variant in _VARIANTS:
                submitted_at = testbed.run_function("east", submit_job, script, variant, worker_count, empty)
            else:
                submitted_at, options = time.time(), [f"--array=1-{worker_count}", "--output=/dev/null"]
                slurm.run_command("sbatch", "--partition=costage", *options, f"--wrap={script}")
            wait_until(lambda: len(os.listdir(started)) == worker_count, 300, 0.5)
            duration = max(path.stat().st_mtime for path in started.iterdir()) - submitted_at
            fcntl.flock(lock, fcntl.LOCK_UN)
            wait_until(lambda: not slurm.list_jobs(), 300, 0.5)
        assert testbed.run_function("east", list_final_states) == {"completed"}
    return duration


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory := Path(tempfile.mkdtemp(dir="/tmp")))
        directory.chmod(0o755)
        options = {"partition": "costage", "slurm_conf": str(directory / "slurm/slurm.conf")}
        sites = (
            Site("east", arguments.workers, (Server(2),), compute_backend="slurm", compute_options=options),
            Site("west", 0, (Server(2),)),
        )
        testbed = stack.enter_context(
            Testbed.start(directory / "testbed", Topology(sites, tape=Tape(mount_time=0.1, seek_time=0)))
        )
        slurm = SlurmCluster(testbed, "east", directory / "slurm", -(-arguments.workers // len(NODES)))
        stack.callback(slurm.close)
        slurm.start_daemons()
        testbed.archive_files(ArchiveFile(f"/data/run/{index}", 1000, "T1") for index in range(arguments.workers))
        testbed.run_function("east", lambda: costage.Client().stage("/data/run", site="east").wait(120))
        durations: dict[str, list[float]] = {variant: [] for variant in ("plain array", *_VARIANTS)}
        for _ in range(arguments.repeats):
            for variant, values in durations.items():
                time.sleep(4)  # The agent has counted the partition's CPUs, and Slurm's next pass is not throttled.
                values.append(measure_start(testbed, slurm, variant, arguments.workers))
    plain_duration = statistics.median(durations["plain array"])
    print(f"{arguments.workers} workers on {len(os.sched_getaffinity(0))} cores")
    for variant, values in durations.items():
        ratio = statistics.median(values) / plain_duration
        print(f"{variant}: {', '.join(f'{value:.2f}' for value in values)} s; {ratio:.2f} times the plain array")


if __name__ == "__main__":
    main()
