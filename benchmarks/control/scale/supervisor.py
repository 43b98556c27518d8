"""A supervisor that takes and reports tasks like the real one, but sleeps instead of running their commands."""

import itertools
import random
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec

from costage.model.jobs import WorkerUsage
from costage.protocol.worker_api import Reservation
from costage.worker.job_directory import JobDirectory, Launch, ShareResult
from costage.worker.report import REPORT_INTERVAL, SupervisorReport, write_report
from costage.worker.task_queue import ProgressRecorder, TaskQueue

MEAN_TASK_DURATION = 26.0
"""That of a file of 1.3 GB at 50 MB/s."""
_POLLS_PER_REPORT = 5
_build_usage = partial(WorkerUsage, wait_time=0, fault_wait_time=0, cpu_time=0, peak_memory_size=0)


def run_worker(queue: TaskQueue, recorder: ProgressRecorder, results_path: Path, worker_index: int) -> None:
    while tasks := queue.take_task(worker_index):
        time.sleep(random.uniform(0, 2 * MEAN_TASK_DURATION))
        recorder.record_exit(task_index := tasks[0].index)
        with results_path.open("ab") as results:
            results.write(msgspec.json.encode(ShareResult(task_index)) + b"\n")
        recorder.record_success(task_index)
        queue.release_worker()


def main() -> None:
    directory, rank, started_at = JobDirectory(Path(sys.argv[1])), int(sys.argv[2]), time.monotonic()
    launch = msgspec.json.decode(directory.launch_path.read_bytes(), type=Launch)
    rate = msgspec.json.decode(launch.environment["COSTAGE_RESERVATION"], type=Reservation).rate
    recorder = ProgressRecorder(directory.get_progress_path(rank))
    queue, indexes = TaskQueue(directory, launch, rank, recorder), range(launch.worker_count)
    arguments = queue, recorder, directory.get_results_path(rank)
    for index in indexes:
        threading.Thread(target=run_worker, args=(*arguments, index), daemon=True).start()
    for sequence in itertools.count():
        run_time, is_final = time.monotonic() - started_at, threading.active_count() == 1
        usages = [_build_usage(index=index, read_size=int(rate * run_time), run_time=run_time) for index in indexes]
        write_report(directory.get_report_path(rank), SupervisorReport(sequence, usages, [], is_final))
        if is_final:
            return
        for _ in range(_POLLS_PER_REPORT):
            queue.load_assignments()
            time.sleep(REPORT_INTERVAL / _POLLS_PER_REPORT)


if __name__ == "__main__":
    main()
