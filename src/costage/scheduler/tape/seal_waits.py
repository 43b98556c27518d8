"""Holds the recalls of a mover that lost its spool, until agents could seal the copies that it had not reported."""

import math

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.records import Recall, RecallCause, ReplicaState
from costage.model.state import Change
from costage.protocol.api.mover_api import MoverOrders, MoverReport
from costage.protocol.api.service_api import REPORT_INTERVAL

INSPECTION_TIME = 3 * REPORT_INTERVAL
"""An agent that has reported for this long without a gap has inspected the destinations of repeated recalls."""
_MAX_REPORT_GAP = 2 * REPORT_INTERVAL


class SealWaits:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._loss_times: dict[int, float] = {}
        """By file id, when the recall was first ordered after the loss of a spool; infinity until then."""
        self._contact_times: dict[str, float] = {}
        """By site, since when its agent has reported without a gap."""
        for recall in context.state.recalls.values():
            if recall.cause is RecallCause.COPIES_LOST:
                self._loss_times[recall.file_id] = math.inf
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if not isinstance(old, Recall):
            return
        if not isinstance(new, Recall):
            self._loss_times.pop(old.file_id, None)
        elif old.mover and not new.mover and new.cause is RecallCause.COPIES_LOST:
            self._loss_times[old.file_id] = math.inf

    def handle_agent_report(self, now: float, site: str) -> None:
        """Call this before the context records the report's time."""
        if now - self._context.agent_report_times.get(site, -math.inf) > _MAX_REPORT_GAP:
            self._contact_times[site] = now

    def handle_mover_report(self, report: MoverReport) -> None:
        """Call this before the mover gets further recalls."""
        for recall in self._context.state.recalls.values() if report.has_new_ledger else ():
            if recall.mover == report.mover:
                self._loss_times[recall.file_id] = math.inf

    def mark_orders(self, now: float, reply: MoverOrders) -> None:
        for index, order in enumerate(reply.orders if self._loss_times else ()):
            if (file_id := order.file.file_id) in self._loss_times:
                loss_time = self._loss_times[file_id] = min(self._loss_times[file_id], now)
                replicas = self._context.state.files.list_replicas(file_id)
                sites = [replica.site for replica in replicas if replica.state is not ReplicaState.DELETING]
                if any(self._is_inspection_pending(now, site, loss_time) for site in sites):
                    reply.orders[index] = replace(order, may_have_copy=True)
                else:
                    del self._loss_times[file_id]

    def _is_inspection_pending(self, now: float, site: str, loss_time: float) -> bool:
        report_time = self._context.agent_report_times.get(site, self._context.started_at)
        is_inspected = report_time >= max(loss_time, self._contact_times.get(site, math.inf)) + INSPECTION_TIME
        return not is_inspected and now - min(report_time, loss_time) < self._context.config.server_lost_timeout
