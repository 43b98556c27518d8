"""A pilot that takes and reports tasks like the real one, but sleeps instead of running their commands."""

import os
import random
import threading
import time
from functools import partial
from pathlib import Path

import msgspec

from costage.model.jobs import WorkerUsage
from costage.protocol.api import pilot_api as api
from costage.protocol.api.worker_api import Reservation
from costage.worker.pilot.link import AgentLink

MEAN_TASK_DURATION = 26.0
"""That of a file of 1.3 GB at 50 MB/s."""
_build_usage = partial(WorkerUsage, wait_time=0, fault_wait_time=0, cpu_time=0, peak_memory_size=0)


def run_worker(link: AgentLink, worker_index: int) -> None:
    while link.wait_for_task(worker_index):
        if task := link.start_task(worker_index):
            time.sleep(random.uniform(0, 2 * MEAN_TASK_DURATION))
            link.send_event(api.TaskExited(task.index))
            link.save_event(api.TaskSucceeded(task.index))
            link.send_event(api.TaskEnded(api.ShareResult(task.index)))


def main() -> None:
    ticket, started_at = msgspec.json.decode(os.environ[api.TICKET_VARIABLE], type=api.Ticket), time.monotonic()
    link = AgentLink(ticket, int(os.environ[api.RANK_VARIABLE]))
    frame = link.join_attempt()
    rate = msgspec.json.decode(frame.launch.environment["COSTAGE_RESERVATION"], type=Reservation).rate
    link.start(has_lost_files=lambda: not Path(ticket.scratch_directory).exists())
    threads = [threading.Thread(target=run_worker, args=(link, index), daemon=True) for index in frame.thread_counts]
    for thread in threads:
        thread.start()
    while True:
        run_time = time.monotonic() - started_at
        usages = [
            _build_usage(index=index, read_size=int(rate * run_time), run_time=run_time)
            for index in frame.thread_counts
        ]
        if link.is_stopping or not (threads := [thread for thread in threads if thread.is_alive()]):
            link.save_event(api.PilotClosed(usages))
            return
        link.report_usages(usages)
        threads[0].join(api.HEARTBEAT_INTERVAL)


if __name__ == "__main__":
    main()
