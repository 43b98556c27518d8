"""A queueing model of the random readers of `straggler --scale many`, with ideal steering and no CPU cost.

It separates load imbalance, queueing and the cost of reconstruction, and compares designs before they are built.

python -m benchmarks.reading.queue_model
"""

import heapq
import itertools
import random
from dataclasses import dataclass, field
from typing import NamedTuple

SERVER_COUNT, WORKER_COUNT, DATA_COUNT = 40, 400, 8
BLOCK_REQUEST_COUNT = 4
SERVICE_TIME = 2**18 / 12e6
PROCESSING_TIME = SERVICE_TIME * WORKER_COUNT / SERVER_COUNT / 0.85
DURATION = 60.0


class Design(NamedTuple):
    file_block_count: int = 10
    has_straggler: bool = True
    reconstruction_cost: int = DATA_COUNT
    """1 models copies of the straggler's blocks that exist from the start, at no cost."""
    keeps_operands: bool = False
    prefetches: bool = False


DESIGNS = {
    "no straggler, large files": Design(2000, has_straggler=False),
    "no straggler, 10 MB files": Design(has_straggler=False),
    "straggler, large files": Design(2000),
    "straggler, 10 MB files": Design(),
    "  with copies of its blocks": Design(reconstruction_cost=1),
    "  keeping the operands": Design(keeps_operands=True),
    "  prefetching": Design(prefetches=True),
    "  both": Design(keeps_operands=True, prefetches=True),
}


@dataclass(eq=False)
class Server:
    service_time: float
    queue: list = field(default_factory=list)
    is_busy: bool = False


class Worker:
    """Reads each unit of a file once, in random order. A unit is `(file index, stripe, column, offset)`."""

    def __init__(self, design: Design, servers: list[Server], generator: random.Random) -> None:
        self.units, self.rows = [], {}
        for file_index in range(round(DURATION / PROCESSING_TIME / BLOCK_REQUEST_COUNT / design.file_block_count) or 1):
            blocks = [divmod(number, DATA_COUNT) for number in range(design.file_block_count)]
            units = [(file_index, *block, offset) for block in blocks for offset in range(BLOCK_REQUEST_COUNT)]
            self.units += generator.sample(units, min(len(units), round(DURATION / PROCESSING_TIME)))
            for stripe, last_column in dict(blocks).items():
                self.rows[file_index, stripe] = generator.sample(servers, last_column + 2)
        self.prefetch_order = iter(sorted(self.units))
        self.requested, self.missing_counts = set(), {}
        self.index, self.busy_until, self.wait_time, self.is_waiting, self.prefetched_unit = 0, 0.0, 0.0, False, None


class Model:
    def __init__(self, design: Design, seed: int) -> None:
        self.design, self.now, self.events, self.sequence = design, 0.0, [], itertools.count()
        servers = [
            Server(SERVICE_TIME * (5 if design.has_straggler and not index else 1)) for index in range(SERVER_COUNT)
        ]
        generator = random.Random(seed)
        self.workers = [Worker(design, servers, generator) for _ in range(WORKER_COUNT)]

    def compute_max_wait(self) -> float:
        for worker in self.workers:
            self.issue_read(worker)
        while self.events:
            self.now, _, handler, *arguments = heapq.heappop(self.events)
            handler(*arguments)
        return max(worker.wait_time / worker.busy_until for worker in self.workers)

    def issue_read(self, worker: Worker) -> None:
        if worker.index < len(worker.units):
            unit, worker.is_waiting = worker.units[worker.index], True
            if unit not in worker.requested:
                self.request_unit(worker, unit, self.now + PROCESSING_TIME)
            elif worker.missing_counts[unit]:
                for server in worker.rows[unit[:2]]:
                    for entry in server.queue:
                        if entry[2] is worker and unit in entry[3]:
                            entry[0] = min(entry[0], self.now + PROCESSING_TIME)
                    heapq.heapify(server.queue)
            self.advance_worker(worker)

    def request_unit(self, worker: Worker, unit: tuple, deadline: float) -> None:
        row = worker.rows[unit[:2]]
        fetches = [(server := row[unit[2]], [unit])]
        if server.service_time > SERVICE_TIME and (len(server.queue) + 2) * server.service_time > PROCESSING_TIME:
            fetches = []
            for column in [column for column in range(len(row)) if column != unit[2]][
                -self.design.reconstruction_cost :
            ]:
                if not self.design.keeps_operands:
                    fetches.append((row[column], [unit]))
                elif (operand := (*unit[:2], column, unit[3])) not in worker.requested:
                    fetches.append((row[column], [unit, operand]))
        for server, units in fetches:
            worker.requested.update(units)
            worker.missing_counts |= {each: worker.missing_counts.get(each, 0) + 1 for each in units}
            heapq.heappush(server.queue, [deadline, next(self.sequence), worker, units])
            self.start_reply(server)

    def start_reply(self, server: Server) -> None:
        if server.queue and not server.is_busy:
            server.is_busy, arguments = True, (server, *heapq.heappop(server.queue)[2:])
            self.schedule_event(self.now + server.service_time, self.finish_reply, *arguments)

    def finish_reply(self, server: Server, worker: Worker, units: list[tuple]) -> None:
        server.is_busy = False
        worker.missing_counts |= {unit: worker.missing_counts[unit] - 1 for unit in units}
        self.advance_worker(worker)
        self.start_reply(server)

    def advance_worker(self, worker: Worker) -> None:
        if worker.is_waiting and not worker.missing_counts[worker.units[worker.index]]:
            worker.wait_time += max(0.0, self.now - worker.busy_until)
            start_time = max(self.now, worker.busy_until)
            worker.index, worker.busy_until, worker.is_waiting = worker.index + 1, start_time + PROCESSING_TIME, False
            self.schedule_event(start_time, self.issue_read, worker)
        has_memory = len(worker.requested) < worker.index + 2 * self.design.file_block_count * BLOCK_REQUEST_COUNT
        is_prefetching = worker.missing_counts.get(worker.prefetched_unit)
        if self.design.prefetches and worker.index and has_memory and not is_prefetching:
            units = (unit for unit in worker.prefetch_order if unit not in worker.requested)
            if unit := next(units, None):
                worker.prefetched_unit = unit
                self.request_unit(worker, unit, self.now + 5)

    def schedule_event(self, time: float, *call: object) -> None:
        heapq.heappush(self.events, (time, next(self.sequence), *call))


if __name__ == "__main__":
    for name, design in DESIGNS.items():
        print(f"{name:30}", *(f"{Model(design, seed).compute_max_wait():6.1%}" for seed in range(3)), flush=True)
