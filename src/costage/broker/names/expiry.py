"""Removes outputs that are older than `output_lifetime`, after a notice that has stood for a period."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

from costage.broker.context import BrokerContext
from costage.broker.names.outputs import OutputNames
from costage.model.errors import ConflictError, UnavailableError
from costage.model.paths import OUTPUT_ROOT, SNAPSHOT_ROOT, get_top_directory, parse_job_output_path
from costage.model.records import ExpiryNotice, Output

MAX_NOTICE_PERIOD = 14 * 86400.0
_BATCH_SIZE = 250
_MAX_SCAN_INTERVAL = 3600.0
_TIMER_INTERVAL = 1.0


@dataclass
class _Unit:
    """A job's directory, or any other output. A part of a job's result would pass for the whole."""

    path: str
    named_at: float = -math.inf
    """Of its newest output."""
    file_count: int = 0
    size: int = 0


def _get_unit_path(output: Output) -> str:
    return "/".join(output.path.split("/")[:4]) if parse_job_output_path(output.path)[0] else output.path


class OutputExpiry:
    def __init__(self, context: BrokerContext, names: OutputNames) -> None:
        self._context, self._names = context, names
        self._notices = context.state.expiry_notices
        self._lifetime = context.config.output_lifetime or math.inf
        self._scan: Iterator[None] = iter(())
        self._now = self._next_scan_time = self._next_timer_time = 0.0

    def handle_tick(self, now: float) -> None:
        self._now = now
        if now >= self._next_timer_time:
            self._next_timer_time = now + _TIMER_INTERVAL
            for notice in list(self._notices.values()):
                self._has_stood(notice)  # A timer runs only while it is measured.
                if notice.lifetime != self._lifetime:
                    self._context.remove_record(ExpiryNotice, notice.directory)
        if self._lifetime < math.inf and now >= self._next_scan_time:
            self._next_scan_time, self._scan = math.inf, self._scan_outputs()
        next(self._scan, None)

    def _has_stood(self, notice: ExpiryNotice) -> bool:
        """An outage, a step of the clock or a restore does not count towards the period."""
        duration = self._context.timers.measure_duration(self._now, f"expiry/{notice.directory}/{notice.issued_at}")
        return duration >= notice.expires_at - notice.issued_at

    def _scan_outputs(self) -> Iterator[None]:
        """Each step takes one tick. The state changes between two steps."""
        namespace, cursor = self._context.namespace, ""
        try:
            for path in [path for path in self._notices if not namespace.is_directory(path)]:
                self._context.remove_record(ExpiryNotice, path)
            while first := next(namespace.iterate_outputs(OUTPUT_ROOT, cursor), None):
                if (directory := get_top_directory(first.path)) != SNAPSHOT_ROOT:
                    yield from self._scan_directory(directory)
                cursor = f"{directory}/\U0010ffff\U0010ffff"
        except UnavailableError:
            pass  # The catalog is loading. The next scan starts again.
        self._next_scan_time = self._now + min(self._lifetime / 20, _MAX_SCAN_INTERVAL)

    def _iterate_batches(self, directory: str) -> Iterator[list[Output]]:
        cursor = ""
        while batch := list(itertools.islice(self._context.namespace.iterate_outputs(directory, cursor), _BATCH_SIZE)):
            cursor = batch[-1].path
            yield batch

    def _iterate_units(self, directory: str, cutoff: float) -> Iterator[list[_Unit]]:
        """Yield, for each batch, the units that end in it and are not newer than `cutoff`."""
        units = [_Unit("", math.inf)]
        for batch in self._iterate_batches(directory):
            for output in batch:
                if (path := _get_unit_path(output)) != units[-1].path:
                    units.append(_Unit(path))
                unit = units[-1]
                unit.named_at = max(unit.named_at, output.named_at)
                unit.file_count, unit.size = unit.file_count + 1, unit.size + output.size
            yield [unit for unit in units[:-1] if unit.named_at <= cutoff]
            del units[:-1]
        yield [unit for unit in units if unit.named_at <= cutoff]

    def _scan_directory(self, directory: str) -> Iterator[None]:
        if (notice := self._notices.get(directory)) and self._has_stood(notice):
            for units in self._iterate_units(directory, notice.cutoff):
                yield from self._remove_units(units, notice.cutoff)
            self._context.remove_record(ExpiryNotice, directory)
        if directory not in self._notices:
            yield from self._issue_notice(directory)

    def _remove_units(self, units: list[_Unit], cutoff: float) -> Iterator[None]:
        """A check searches the inputs of all jobs, so a step makes one, for as many units as possible."""
        is_small = sum(unit.file_count for unit in units) <= 2 * _BATCH_SIZE
        batches = (batch for unit in units if is_small for batch in self._iterate_unit(unit))
        if (outputs := list(itertools.chain(*batches))) and self._may_remove(outputs, cutoff):
            self._names.expire_outputs(self._now, outputs)
            units = []
        yield
        for unit in units:
            yield from self._remove_unit(unit, cutoff)

    def _remove_unit(self, unit: _Unit, cutoff: float) -> Iterator[None]:
        for has_checked_all in (False, True):
            for batch in self._iterate_unit(unit):
                if (may_remove := self._may_remove(batch, cutoff)) and has_checked_all:
                    self._names.expire_outputs(self._now, batch)
                yield
                if not may_remove:
                    return

    def _iterate_unit(self, unit: _Unit) -> Iterator[list[Output]]:
        output = self._context.namespace.get_output(unit.path)
        return iter([[output]]) if output else self._iterate_batches(unit.path)

    def _may_remove(self, outputs: list[Output], cutoff: float) -> bool:
        for output in outputs:
            status = self._context.state.job_statuses.get(output.job_id or 0)
            if output.named_at > cutoff or (status and not status.state.is_final):
                return False
        try:
            self._names.require_unarchived(outputs)
            self._names.require_no_reader(outputs)
        except ConflictError:
            return False
        return True

    def _issue_notice(self, directory: str) -> Iterator[None]:
        """The period is the oldest output's age, so that a new or mistyped lifetime gives old outputs the longest."""
        cutoff = self._now - max(self._lifetime / 2, self._lifetime - MAX_NOTICE_PERIOD)
        oldest, file_count, size = _Unit("", math.inf), 0, 0
        for units in self._iterate_units(directory, cutoff):
            for unit in units:
                oldest = min(oldest, unit, key=lambda each: each.named_at)
                file_count, size = file_count + unit.file_count, size + unit.size
            yield
        if file_count:
            expires_at = self._now + min(self._now - oldest.named_at, MAX_NOTICE_PERIOD)
            times = self._now, expires_at, cutoff
            self._context.apply(ExpiryNotice(directory, self._lifetime, *times, file_count, size, oldest.path))
