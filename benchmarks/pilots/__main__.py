"""Run followed jobs on one real agent and broker, with emulated pilots behind the Slurm backend."""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import costage
from benchmarks.pilots.slurm_stubs import install_stubs
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology

EMULATOR_COUNT = 3


def follow_job(worker_count: int) -> dict:
    """Check that the follower gets each task's line once."""
    with tempfile.TemporaryDirectory() as directory:
        options = {"site": "east", "workers": worker_count, "files_per_task": 1, "rate": "100B/s", "time": "1h"}
        job = costage.Client().submit("/data/small", ["true"], directory=directory, **options)
    indexes, delays = [], []
    for chunk in job.read_logs(follow=True):
        for index, written_at in map(bytes.split, chunk.data.splitlines()):
            indexes.append(int(index))
            delays.append(time.time() - float(written_at))
    status = job.get_status()
    assert (status.state, status.attempt, status.notices) == ("completed", 0, ()), status
    assert sorted(indexes) == list(range(status.task_count))
    return {"id": job.id, "submitted_at": status.submitted_at, "ended_at": status.ended_at, "delays": delays}


def follow_jobs(job_count: int, worker_count: int) -> list[dict]:
    with ThreadPoolExecutor(job_count) as executor:
        return list(executor.map(follow_job, [worker_count] * job_count))


def measure_cpu_times(testbed: Testbed) -> list[float]:
    """Those of the agent's present process, and of the brokers."""
    groups = [testbed.get_process("agent-east")], testbed.list_processes("broker")
    return [sum(sum(psutil.Process(each.pid).cpu_times()[:2]) for each in group) for group in groups]


def format_quantiles(values: list[float]) -> str:
    return "median {:.3f}, 99% {:.3f}, worst {:.3f} s".format(*np.quantile(values or [np.nan], [0.5, 0.99, 1]))


def print_results(jobs: list[dict], runs: list[dict], samples: np.ndarray) -> None:
    """`samples` has the time, and the CPU times of the agent and of the brokers."""
    submitted_at, last_ends = min(job["submitted_at"] for job in jobs), {}
    for run in sorted(runs, key=lambda run: run["end"]):
        last_ends[int(run["attempt"].partition("-")[0])] = run["end"]
    first_starts = [run["start"] - submitted_at for run in runs if run["previous_end"] is None]
    starts, ends = (np.sort([run[key] for run in runs]) for key in ("start", "end"))
    widths = np.searchsorted(starts, samples[:, 0]) - np.searchsorted(ends, samples[:, 0])
    first, *_, last = samples[widths >= 0.95 * widths.max()]
    duration, task_count = last[0] - first[0], np.count_nonzero((first[0] <= ends) & (ends < last[0]))
    print(
        f"{len(runs)} tasks of {len(jobs)} followed jobs in {max(job['ended_at'] for job in jobs) - submitted_at:.1f} s"
    )
    print("from the first submission to a pilot's first task:", format_quantiles(first_starts))
    print(
        "between two tasks:",
        format_quantiles([run["start"] - run["previous_end"] for run in runs if run["previous_end"]]),
    )
    print("from a log line to its follower:", format_quantiles([delay for job in jobs for delay in job["delays"]]))
    print(
        "from a job's last task to its end:", format_quantiles([job["ended_at"] - last_ends[job["id"]] for job in jobs])
    )
    agent_cores, broker_cores = (
        np.diff(samples[(first[0] <= samples[:, 0]) & (samples[:, 0] <= last[0]), 1:], axis=0).clip(0).sum(0) / duration
    )
    print(
        f"{widths.max()} tasks at once; for {duration:.0f} s at 95% of that: {task_count / duration:.0f} tasks/s,",
        end=" ",
    )
    print(f"agent {agent_cores:.2f} cores, brokers {broker_cores:.2f} cores")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--workers", type=int, default=100, help="of each job")
    parser.add_argument("--tasks-per-worker", type=int, default=6)
    parser.add_argument("--task-time", type=float, default=20.0, help="the mean, in seconds")
    parser.add_argument("--restart-after", type=float, help="kill and restart the agent after this many seconds")
    arguments = parser.parse_args()
    options = {"compute_backend": "slurm", "compute_options": {"partition": "costage"}}
    topology = Topology(
        (Site("archive", 0, (Server(2),)), Site("east", arguments.jobs * arguments.workers, (Server(2),), **options)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )
    with tempfile.TemporaryDirectory() as name:
        (spool := Path(name, "spool")).mkdir()
        install_stubs(spool)
        os.environ["PATH"] = f"{spool}:{os.environ['PATH']}"
        with Testbed.start(Path(name, "testbed"), topology) as testbed:
            indexes = range(arguments.workers * arguments.tasks_per_worker)
            testbed.archive_files(ArchiveFile(f"/data/small/{index:06}", 1000, "T1") for index in indexes)
            testbed.run_command("east", ["costage", "stage", "/data/small", "--site", "east", "--wait"], check=True)
            command = [sys.executable, "-m", "benchmarks.pilots.emulator", str(spool)]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": Path(__file__).parents[2]}
            emulators = [
                testbed.start_command(
                    "east", [*command, *map(str, (index, EMULATOR_COUNT, arguments.task_time))], **pipes
                )
                for index in range(EMULATOR_COUNT)
            ]
            samples, has_restarted = [], False
            with ThreadPoolExecutor(1) as executor:
                call = testbed.start_function("east", follow_jobs, arguments.jobs, arguments.workers)
                jobs = executor.submit(call.wait_for_result, 3600)
                while not jobs.done():
                    samples.append([time.time(), *measure_cpu_times(testbed)])
                    if not has_restarted and time.time() > samples[0][0] + (arguments.restart_after or math.inf):
                        testbed.faults.kill_process("agent-east")
                        testbed.faults.restart_process("agent-east")
                        has_restarted = True
                    time.sleep(0.5)
            results = jobs.result()
            runs = [run for emulator in emulators for run in json.loads(emulator.communicate("")[0])]
        print("Slurm commands:", dict(Counter((spool / "calls").read_text().split())))
    print_results(results, runs, np.array(samples))


if __name__ == "__main__":
    main()
