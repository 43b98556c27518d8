"""Simulate the real disk schedulers of one site under modelled readers, and print the readers' waits."""

import argparse
import heapq
import itertools
import math
import random
import statistics
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

from costage.blockserver.disk.meter import RUN_SIZE, RUN_TIME, estimate_service_time
from costage.blockserver.disk.operations import DiskAccount, DiskOperation
from costage.blockserver.disk.piece import SLOT_SIZE
from costage.blockserver.disk.runs import RunTable
from costage.blockserver.disk.scans import PieceLoad, PieceScan, find_reading_scan
from costage.blockserver.disk.scheduler import DiskScheduler
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, MAX_RUN_LENGTH, PAGE_SIZE
from costage.protocol.auth.capabilities import Claims, RequestClass

WORKER_RATE = 50e6 / BLOCK_SIZE
"""All sizes here are in blocks."""
DURATION = 20.0
CASES = {
    "12 mixed, 71 slots": (20, 71, "6 vector 0.25, 6 window 1"),
    "12 mixed, 50 slots": (20, 50, "3 vector 0.25, 3 window 0.25, 6 window 1"),
    "20 mixed, 133 slots": (20, 133, "5 vector 0.3, 5 window 0.3, 10 window 1"),
    "5 very sparse, 71 slots": (20, 71, "5 vector 0.12"),
    "20 mixed, 949 slots": (20, 949, "5 vector 0.3, 5 window 0.3, 10 window 1"),
    "50 sequential, 154 slots": (20, 154, "50 window 1"),
}
"""The disks, the slots of each, and each job's workers, interface and coverage."""
_STAGING_RATE = 300e6
_TICK_INTERVAL = 0.02
_REQUEST_SPAN = 29
_RUN_SPAN = MAX_DATA_COUNT * MAX_RUN_LENGTH
_BLOCKS = {number: (PAGE_SIZE + number // MAX_DATA_COUNT * SLOT_SIZE, BLOCK_SIZE) for number in range(20_000)}


class Site:
    def __init__(self, disk_count: int, slot_count: int, stripes_per_row: int, seed: int) -> None:
        self.now, self.generator, self.stripes_per_row = 0.0, random.Random(seed), stripes_per_row
        self.disks = {str(index): Disk(self, slot_count) for index in range(disk_count)}
        hosts = {name: str(int(name) % 5) for name in self.disks}
        self.rows = build_layout(seed, "site", dict.fromkeys(self.disks, 1), hosts=hosts).rows
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._sequence_numbers = itertools.count()

    def call_at(self, time: float, function: Callable[[], object]) -> None:
        heapq.heappush(self._events, (time, next(self._sequence_numbers), function))

    def stage_run(self) -> None:
        for name in self.generator.choice(self.rows):
            disk = self.disks[name]
            disk.submit_operation(DiskOperation(disk.write_account, self.now, RUN_TIME, print, [], is_direct=True))
        self.call_at(self.now + MAX_DATA_COUNT * RUN_SIZE / _STAGING_RATE, self.stage_run)

    def run_events(self) -> None:
        while self.now < DURATION:
            self.now, _, function = heapq.heappop(self._events)
            function()


class Disk:
    """Serves the started operations in order."""

    def __init__(self, site: Site, slot_count: int) -> None:
        self.runs = RunTable(slot_count, print)
        self.scheduler = DiskScheduler(self.runs)
        self.write_account = DiskAccount(RequestClass.RESERVED_WRITE)
        self.read_lengths: list[int] = []
        self._site, self._idle_time, self._timer_time = site, 0.0, 0.0

    def submit_operation(self, operation: DiskOperation) -> None:
        self.scheduler.add_operation(self._site.now, operation)
        self.dispatch_operations()

    def dispatch_operations(self) -> None:
        now = self._site.now
        while operation := self.scheduler.start_operation(now):
            self._idle_time = max(self._idle_time, now + 0.001) + operation.expected_time
            self._site.call_at(self._idle_time, partial(self._finish_operation, operation))
        if now >= self._timer_time:
            self.runs.expire_scans(now)
            self._timer_time = now + _TICK_INTERVAL
            self._site.call_at(self._timer_time, self.dispatch_operations)

    def read_blocks(
        self,
        scans: list[PieceScan],
        numbers: list[int],
        deadline: float,
        is_whole: bool,
        callback: Callable[[], None],
        *_: object,
    ) -> None:
        scan = scans[0]
        now, missing = self._site.now, [each for each in numbers if self.runs.find_slot(scan.piece, each) is None]
        retry = partial(self.read_blocks, scans, numbers, deadline, is_whole, callback)

        def finish_read(_: object = None) -> None:
            for number in numbers:
                if reading_scan := find_reading_scan(self._site.now, scans, number):
                    self.runs.record_read(self._site.now, reading_scan, number, is_whole=is_whole)
            self._site.call_at(self._site.now + 0.003, callback)

        def wait_for_block(number: int) -> bool:
            arguments = scan.piece, number, deadline, lambda _: self._site.call_at(self._site.now, retry)
            return self.runs.wait_for_block(now, find_reading_scan(now, scans, number), *arguments)

        if not missing:
            finish_read()
        elif not any(map(wait_for_block, missing)):
            segments = [_BLOCKS[number] for number in missing]
            arguments = estimate_service_time(segments), print, [finish_read], scan.piece, segments, True
            self.scheduler.add_operation(now, DiskOperation(scan.account, deadline, *arguments))
        self.dispatch_operations()

    def _finish_operation(self, operation: DiskOperation) -> None:
        self.scheduler.finish_operation(self._site.now, operation, self._site.now - operation.start_time, 0)
        self.read_lengths += [len(operation.segments)] * bool(operation.segments)
        for callback in operation.callbacks:
            callback(None)
        self.dispatch_operations()


class Reader:
    """A worker that overlaps one vector read with its work, or else consumes a window of whole blocks in turn."""

    def __init__(self, site: Site, job_id: int, has_window: bool, coverage: float) -> None:
        self.wait_time = 0.0
        self._site, self._has_window, self._rate = site, has_window, WORKER_RATE / coverage
        self._request_span = _REQUEST_SPAN if coverage < 1 else 2
        self._first_row = site.generator.randrange(len(site.rows))
        piece: Any = SimpleNamespace(serial_number=id(self), blocks=_BLOCKS)
        claims = Claims("user", 0, RequestClass.RESERVED_READ, job_id, job_id)
        self._scans = {disk: [PieceScan(disk.scheduler.get_account(claims), piece)] for disk in site.disks.values()}
        self._position = self._loaded_end = self._fetched_end = 0
        self._pending_numbers: set[int] = set()
        self._busy_until, self._is_waiting = job_id + site.generator.random() / 10, False
        site.call_at(self._busy_until, self._start_request)

    def _group_blocks(self, numbers: range) -> dict[Disk, list[int]]:
        site, groups = self._site, dict[Disk, list[int]]()
        for number in numbers:
            stripe_index, column = divmod(number, MAX_DATA_COUNT)
            row = site.rows[(self._first_row + stripe_index // site.stripes_per_row) % len(site.rows)]
            groups.setdefault(site.disks[row[column]], []).append(number)
        return groups

    def _start_request(self) -> None:
        self._position += self._request_span
        now, distance = self._site.now, min(2.5 * self._rate, max(8 * self._position, 0.6 * self._rate), 512)
        while (start := self._loaded_end) < self._position + distance:
            length, run_end = MAX_DATA_COUNT * (3 + start // 32), start - start % _RUN_SPAN + _RUN_SPAN
            self._loaded_end = run_end if start + 1.5 * length > run_end else start + length
            for disk, numbers in self._group_blocks(range(start, self._loaded_end)).items():
                slack, duration = (numbers[0] - self._position) / self._rate, (numbers[-1] - numbers[0]) / self._rate
                if not (scans := self._scans[disk])[-1].is_continued_by(numbers[0], now + slack):
                    scans[:] = [*scans[-8:], PieceScan(scans[0].account, scans[0].piece)]
                disk.runs.add_load(now, scans[-1], numbers, now + slack, duration, PieceLoad(lambda _: None))
                disk.dispatch_operations()
        self._is_waiting = True
        self._continue_request()

    def _continue_request(self, received_number: int = -1) -> None:
        self._pending_numbers.discard(received_number)
        now, position, rate = self._site.now, self._position, self._rate
        end = position + int(min(1.5 * rate, 0.3 * rate + position / 2, 100)) * self._has_window
        while (start := self._fetched_end) < (end if len(self._pending_numbers) < min(rate / 5, 32) else position):
            self._fetched_end = start + 1 if self._has_window else end
            deadline = now + max(start - position, 0) / rate if self._has_window else self._busy_until
            for disk, numbers in self._group_blocks(range(start, self._fetched_end)).items():
                self._pending_numbers.add(numbers[0])
                callback = partial(self._continue_request, numbers[0])
                disk.read_blocks(self._scans[disk], numbers, deadline, self._has_window, callback)
        if self._is_waiting and min(self._pending_numbers, default=math.inf) >= position:
            self.wait_time += max(now - self._busy_until, 0)
            start_time, self._is_waiting = max(now, self._busy_until), False
            self._busy_until = start_time + self._request_span / rate
            self._site.call_at(self._busy_until if self._has_window else start_time, self._start_request)


def simulate_case(disk_count: int, slot_count: int, jobs: str, stripes_per_row: int, seed_count: int) -> str:
    waits, disks = [], []
    for seed in range(seed_count):
        site = Site(disk_count, slot_count, stripes_per_row, seed)
        readers = [
            Reader(site, job_id, interface == "window", float(coverage))
            for job_id, (count, interface, coverage) in enumerate(map(str.split, jobs.split(",")))
            for _ in range(int(count))
        ]
        site.stage_run()
        site.run_events()
        waits.append([reader.wait_time / DURATION for reader in readers])
        disks += site.disks.values()
    busy_fraction = statistics.mean(disk.scheduler.meter.busy_time for disk in disks) / DURATION
    read_length = statistics.mean(length for disk in disks for length in disk.read_lengths)
    return (
        f"wait {statistics.mean(map(statistics.mean, waits)):.1%}, slowest {statistics.mean(map(max, waits)):.1%}, "
        f"disks {busy_fraction:.0%} busy, {read_length:.1f} MiB a read"
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.disks.site_model", description=__doc__)
    parser.add_argument("--stripes-per-row", type=int, default=MAX_RUN_LENGTH)
    parser.add_argument("--seed-count", type=int, default=2)
    options = parser.parse_args()
    for name, case in CASES.items():
        print(f"{name}: {simulate_case(*case, options.stripes_per_row, options.seed_count)}", flush=True)


if __name__ == "__main__":
    main()
