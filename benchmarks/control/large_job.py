"""Submit one cold job with tasks over many files, and time it and another user's requests until some tasks have run."""

import argparse
import tempfile
import threading
import time

import psutil

import costage
from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology, wait_until

_TASK_COUNT = 20


def _run_job(dataset: str, files_per_task: int) -> dict[str, float]:
    client, probe_times, is_finished = costage.Client(), list[float](), threading.Event()

    def probe_broker() -> None:
        while not is_finished.wait(0.02):
            started_at = time.monotonic()
            client.list_jobs(user="other")
            probe_times.append(time.monotonic() - started_at)

    (thread := threading.Thread(target=probe_broker)).start()
    started_at = time.monotonic()
    options = {"files_per_task": files_per_task, "workers": 4, "rate": "1MB/s", "shared_directory": True}
    job = client.submit(dataset, ["true", "{files}"], directory="/", **options)
    results = {"submission": time.monotonic() - started_at}
    wait_until(lambda: job.get_status().completed_task_count >= _TASK_COUNT, 300, 0.5)
    results[f"{_TASK_COUNT} tasks"] = time.monotonic() - started_at
    started_at = time.monotonic()
    job.get_status()
    results["status"] = time.monotonic() - started_at
    is_finished.set()
    thread.join()
    job.cancel()
    probe_times.sort()
    return results | {
        "other request, slowest 1%": probe_times[len(probe_times) * 99 // 100],
        "slowest": probe_times[-1],
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.control.large_job", description=__doc__)
    parser.add_argument("--file-count", type=int, default=1_000_000)
    parser.add_argument("--files-per-task", type=int, default=10)
    parser.add_argument("--dataset", default="/data", help="or a glob, such as '/data/*/*.root'")
    arguments = parser.parse_args()
    sites = Site("archive", 0, (Server(2),)), Site("east", 4, (Server(2),))
    topology = Topology(sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0.0))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        paths = (f"/data/{index // 1000:04}/{index % 1000:03}.root" for index in range(arguments.file_count))
        testbed.archive_files(ArchiveFile(path, 10_000, f"T{index // 10_000}") for index, path in enumerate(paths))
        results = testbed.run_function("east", _run_job, arguments.dataset, arguments.files_per_task)
        for role in ("broker", "agent"):
            sizes = (psutil.Process(process.pid).memory_info().rss for process in testbed.list_processes(role))
            print(f"largest {role}: {max(sizes) / 1e6:.0f} MB")
    print("; ".join(f"{label}: {duration:.2f} s" for label, duration in results.items()))


if __name__ == "__main__":
    from benchmarks.control import large_job  # The sites import the functions by name.

    large_job.main()
