"""Keeps a recall from a mover that cannot read its file while another may."""

import math

from costage.broker.context import BrokerContext
from costage.model.records import FileInfo
from costage.protocol.api.mover_api import MoverReport
from costage.scheduler.tape.queue import TapeQueue


class MoverEligibility:
    def __init__(self, context: BrokerContext, tape: TapeQueue) -> None:
        self._context, self._tape = context, tape
        self._spool_capacities = {mover.name: mover.spool_capacity for mover in context.config.movers}
        self._deferral_times: dict[int, dict[str, float]] = {}
        """By file id and mover, when a mover that delivers nothing last reported the file as deferred."""

    def handle_report(self, now: float, report: MoverReport) -> None:
        self._context.slow_movers.pop(report.mover, None)
        if report.is_disk_slow:
            self._context.slow_movers[report.mover] = set(report.spooled_file_ids)
        if report.spool_capacity is not None:
            self._spool_capacities[report.mover] = report.spool_capacity
        for file_id in report.deferral_messages if report.is_archive_unreachable else ():
            self._deferral_times.setdefault(file_id, {})[report.mover] = now
        for file_id in [key for key in self._deferral_times if key not in self._context.state.recalls]:
            del self._deferral_times[file_id]

    def is_eligible(self, now: float, mover: str, file: FileInfo) -> bool:
        return not (self._needs_larger_spool(mover, file) or self.should_reassign(now, mover, file))

    def _needs_larger_spool(self, mover: str, file: FileInfo) -> bool:
        """Any mover may fail a file that fits in no spool."""
        return self._spool_capacities.get(mover, math.inf) < file.size <= max(self._spool_capacities.values())

    def should_reassign(self, now: float, mover: str, file: FileInfo) -> bool:
        """Return whether `mover` is slow or has recently failed to reach the file, unlike a working one."""
        if not ((times := self._deferral_times.get(file.file_id, {})) or self._context.slow_movers):
            return False
        failed_movers = {name for name, time in times.items() if now < time + self._context.config.server_lost_timeout}
        failed_movers |= {name for name, spooled in self._context.slow_movers.items() if file.file_id not in spooled}
        candidates = self._tape.get_drives(now).keys() - failed_movers
        return mover in failed_movers and not all(self._needs_larger_spool(name, file) for name in candidates)
