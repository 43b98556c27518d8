"""Assigns recalls to movers, a cartridge at a time, and records their results."""

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.identity import Identity
from costage.model.records import (
    FailedRecall,
    FileFailure,
    FileInfo,
    Recall,
    RecallCause,
    RecallCompletion,
    RecallDeferral,
    Replica,
    ReplicaLocation,
    ReplicaState,
)
from costage.model.segments import SegmentKind
from costage.model.state import Change
from costage.protocol.api.mover_api import MoverOrders, MoverReport, RecallOrder, RecallResult
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.staging import Stager
from costage.scheduler.tape.eligibility import MoverEligibility
from costage.scheduler.tape.queue import CartridgeQueue, TapeQueue
from costage.scheduler.tape.spool_copies import SpoolCopies


class RecallDispatcher:
    """An assigned recall never moves to another mover while the first may still read it."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns, tape: TapeQueue, stager: Stager) -> None:
        self._context, self._index, self._tape, self._stager = context, index, tape, stager
        self._recalls = context.state.recalls
        self._eligibility = MoverEligibility(context, tape)
        self._spool_copies = SpoolCopies(context, index, stager.order)
        self._report_times: dict[str, float] = {}
        """By mover, `sent_at` of its latest report."""
        self._writing_movers: set[str] = set()
        self._process_ids: dict[str, float] = {}
        """By mover, `first_sent_at` of the latest process that has reported a new ledger."""
        self._sealed_ids = list(self._recalls)
        """Files under recall that may have a sealed replica."""
        self._orders: dict[int, RecallOrder] = {}
        """By file id. Every report is answered with all of a mover's orders, and few of them have changed."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, Replica | Recall):
            self._orders.pop(record.file_id, None)
        if isinstance(new, Replica) and new.state is ReplicaState.SEALED and new.file_id in self._recalls:
            self._sealed_ids.append(new.file_id)

    def _complete_sealed_recalls(self, now: float) -> None:
        """A disk copy ends a recall wherever it came from. The mover may have read the file, so a window starts."""
        for file_id in self._sealed_ids:
            if file_id in self._recalls and self._index.sealed[file_id]:
                self._context.apply(RecallCompletion(file_id, now))
                self._context.remove_record(Recall, file_id)
                if file_id in self._context.state.failed_recalls:
                    self._context.remove_record(FailedRecall, file_id)
        self._sealed_ids.clear()

    def handle_mover_report(self, now: float, identity: Identity, report: MoverReport) -> MoverOrders:
        identity.require_service()
        tape = self._tape
        tape.list_queues()
        tape.record_spooled_files(result.file_id for result in report.results)
        for result in report.results:
            self._record_result(now, report.mover, result)
        self._complete_sealed_recalls(now)
        # The shell repeats a long poll's report, by when its returned orders may have been assigned anew.
        is_repeated = report.sent_at == self._report_times.get(report.mover)
        # A report that looks overtaken counts too: the mover's clock may have moved back at its restart.
        # After a lost reply the same process reports a new ledger again, but it has lost none of the orders since.
        is_known_process = report.first_sent_at and report.first_sent_at == self._process_ids.get(report.mover)
        if report.has_new_ledger and not (is_repeated or is_known_process):
            self._process_ids[report.mover] = report.first_sent_at
            self._record_spool_loss(report)
        if report.sent_at >= self._report_times.setdefault(report.mover, 0):
            if not is_repeated:
                self._take_back_orders(now, report)
                self._spool_copies.handle_report(report)
            self._report_times[report.mover] = report.sent_at
            tape.deferred_ids[report.mover] = set(report.deferral_messages)
            self._eligibility.handle_report(now, report)
            (self._writing_movers.add if report.written_path else self._writing_movers.discard)(report.mover)
            if report.drive_error:
                tape.mounted_cartridges.pop(report.mover, None)
            else:
                tape.record_mount(report.mover, report.mounted_cartridge)
                tape.queue_depth = report.queue_depth
                tape.record_spooled_files(report.spooled_file_ids)
                self._assign_recalls(now, report)
        files = self._context.state.files
        unsealed_ids = frozenset(
            result.file_id
            for result in report.results
            if not any(replica.state is ReplicaState.SEALED for replica in files.list_replicas(result.file_id))
        )
        reply = self._list_orders(now, report.mover)
        # An eviction turns a kept file into an order without a destination, and those must leave room for a read.
        passing_size = sum(order.file.size for order in reply.orders if order.destination)
        margin = max(max((queue.max_file_size for queue in tape.list_queues()), default=0) - passing_size, 0)
        ordered_sizes = {order.file.file_id: order.file.size for order in reply.orders}
        kept_ids, tape.unprotected_sizes[report.mover] = self._spool_copies.select_files(
            now, report.mover, ordered_sizes, margin
        )
        return replace(reply, unsealed_file_ids=unsealed_ids, kept_file_ids=kept_ids)

    def _record_result(self, now: float, mover: str, result: RecallResult) -> None:
        context, recall = self._context, self._recalls.get(result.file_id)
        if recall is None or recall.mover not in (mover, None):
            return
        if result.error:
            # After a repack, the mover's next orders name the new position.
            if recall.mover == mover and (position := self._confirm_position(result)):
                context.remove_record(Recall, result.file_id)
                context.apply(FailedRecall(result.file_id, now))
                context.apply(FileFailure(result.file_id, result.error, now, position))
                self._stager.discard_incomplete_replicas(result.file_id)
            return
        if result.destination is None:
            return
        replica = context.state.files.get_replica(result.file_id, result.destination.site)
        if (
            replica is not None
            and replica.generation == result.destination.generation
            and replica.state is not ReplicaState.DELETING
            and context.servers.is_usable_without(replica, context.servers.lost)
        ):
            context.set_replica_state(replica, ReplicaState.SEALED)

    def _confirm_position(self, result: RecallResult) -> tuple[str | None, int] | None:
        namespace = self._context.namespace
        if SegmentKind.FILES in namespace.get_stale_kinds():
            return None
        position = namespace.get_files([result.file_id])[result.file_id].tape_position
        return position if result.tape_position in (None, position) else None

    def _take_back_orders(self, now: float, report: MoverReport) -> None:
        spooled_ids = set(report.spooled_file_ids)
        for file_id in report.returned_file_ids:
            if (recall := self._recalls.get(file_id)) and recall.mover == report.mover:
                count = report.failed_read_counts.get(file_id, recall.failed_read_count)
                cause = RecallCause.READ_FAILED if count or file_id in spooled_ids else recall.cause
                if recall.is_spooled and not cause:
                    self._defer_recall(file_id)
                    continue
                if cause and file_id in self._stager.withdrawn_ids:
                    # The recall can now be removed, and the file's next one inherits the cause.
                    self._context.apply(FailedRecall(file_id, now, cause))
                    cause = None
                self._context.apply(replace(recall, mover=None, cause=cause, failed_read_count=count, is_spooled=False))

    def _defer_recall(self, file_id: int) -> None:
        """The eviction has relied on an outdated report, and no fault explains why the spool lacks the file."""
        self._context.remove_record(Recall, file_id)
        self._context.apply(RecallDeferral(file_id))
        self._stager.discard_incomplete_replicas(file_id)

    def _record_spool_loss(self, report: MoverReport) -> None:
        spooled_ids = [file_id for file_id, recall in self._recalls.items() if recall.is_spooled]
        for file_id in list(self._recalls) if report.begun_file_ids is None else [*report.begun_file_ids, *spooled_ids]:
            if (recall := self._recalls.get(file_id)) and recall.mover == report.mover and not recall.cause:
                self._context.apply(replace(recall, cause=RecallCause.COPIES_LOST))

    def _assign_recalls(self, now: float, report: MoverReport) -> None:
        mover, config = report.mover, self._context.config.tape
        queues = self._tape.list_queues()
        drives = self._tape.get_drives(now)
        planned = {name: cartridge for name, (cartridge, _) in self._tape.latest_cartridges.items()}
        owners = {cartridge: name for name, cartridge in [*planned.items(), *drives.items()] if name in drives}
        for queue in queues:
            if queue.name in owners and not self._has_eligible_file(now, owners[queue.name], queue):
                del owners[queue.name]
        owners |= {queue.name: name for queue in queues for name in queue.list_readers() if name in drives}
        free_queues = [
            queue for queue in queues if queue.name not in owners and self._has_eligible_file(now, mover, queue)
        ]
        if report.written_path:
            readers = {name for queue in queues for name in queue.list_readers()}
            idle = drives.keys() - self._writing_movers - readers
            free_queues = [
                queue for queue in free_queues if not any(self._has_eligible_file(now, name, queue) for name in idle)
            ]
        latest_cartridge, assigned_at = self._tape.latest_cartridges.setdefault(
            mover, (report.mounted_cartridge or "", now)
        )
        wait_limit = self._tape.max_wait_time
        is_overdue = bool(free_queues) and now - max(free_queues[0].requested_at, assigned_at) > wait_limit
        is_next_overdue = any(
            queue.name == latest_cartridge and now - queue.requested_at > wait_limit for queue in queues
        )
        for queue in queues:
            # The mover stays on the mounted cartridge while it has orders there, which also delays its next one.
            blocks_overdue_cartridge = queue.name != latest_cartridge and is_next_overdue
            if (
                owners.get(queue.name) == mover
                and queue.file_counts[None]
                and not (is_overdue or blocks_overdue_cartridge)
            ):
                self._assign_queue(now, mover, queue)
        unread_count = sum(queue.file_counts[mover] for queue in queues) - len(report.spooled_file_ids)
        if free_queues and (
            max(unread_count, 0) < report.queue_depth
            or self._sum_unread_size(report, queues) <= 2 * REPORT_INTERVAL * config.drive_rate
        ):
            # A library that orders its own reads gets all cartridges at once, spread over the movers.
            for queue in free_queues[: -(-len(free_queues) // len(drives))]:
                unread_count += queue.file_counts[None]
                self._tape.latest_cartridges[mover] = (queue.name, now)
                self._assign_queue(now, mover, queue)
                if max(unread_count, 0) >= report.queue_depth:
                    break

    def _sum_unread_size(self, report: MoverReport, queues: list[CartridgeQueue]) -> float:
        """Return the bytes of the mover's orders that it has not started; infinity if one of them needs a mount."""
        spooled_ids = set(report.spooled_file_ids)
        # Deferred files must not block other cartridges, nor may an outage overfill the tape system's queue.
        if not 0 < 2 * report.queue_depth <= len(report.deferral_messages):
            spooled_ids.update(report.deferral_messages)
        return sum(
            file.size if file.cartridge in (report.mounted_cartridge, None) else float("inf")
            for queue in queues
            if queue.file_counts[report.mover]
            for file_id, file in queue.files.items()
            if file_id not in spooled_ids and self._recalls[file_id].mover == report.mover
        )

    def _has_eligible_file(self, now: float, mover: str, queue: CartridgeQueue) -> bool:
        return queue.file_counts[None] > 0 and any(
            self._recalls[file_id].mover is None and self._eligibility.is_eligible(now, mover, file)
            for file_id, file in queue.files.items()
        )

    def _assign_queue(self, now: float, mover: str, queue: CartridgeQueue) -> None:
        # Only a mover's own ledger shows a recall that the state lacks, and only to that mover.
        gaps = self._context.state.history_gaps.values() if len(self._context.config.movers) > 1 else ()
        recovered_at = max((gap.ended_at for gap in gaps if gap.lacks_recalls), default=0.0)
        for file_id in [key for key, file in queue.files.items() if self._eligibility.is_eligible(now, mover, file)]:
            recall = self._recalls[file_id]
            if recall.mover is None and (recall.cause or file_id not in self._stager.withdrawn_ids):
                may_repeat = recall.requested_at < recovered_at + self._context.config.recall_window
                failed_recall = self._context.state.failed_recalls.get(file_id)
                cause = recall.cause or (failed_recall.cause if failed_recall else None)
                cause = cause or (RecallCause.COPIES_LOST if recovered_at and may_repeat else None)
                self._context.apply(replace(recall, mover=mover, cause=cause))

    def _build_order(self, recall: Recall, file: FileInfo) -> RecallOrder:
        replica = self._stager.get_destination(recall)
        destination = ReplicaLocation(replica.site, replica.generation, replica.layout_id) if replica else None
        order = RecallOrder(
            file, destination, recall.requested_at, recall.cause, recall.failed_read_count, is_spooled=recall.is_spooled
        )
        self._orders[recall.file_id] = order
        return order

    def _list_orders(self, now: float, mover: str) -> MoverOrders:
        orders = []
        for queue in self._tape.list_queues():
            for file_id, file in queue.files.items() if queue.file_counts[mover] else ():
                if (recall := self._recalls[file_id]).mover == mover:
                    order = self._orders.get(file_id)
                    order = order if order and order.file is file else self._build_order(recall, file)
                    if self._eligibility.should_reassign(now, mover, file):
                        order = replace(order, is_reassigned=True)
                    orders.append(replace(order, is_withdrawn=True) if file_id in self._stager.withdrawn_ids else order)
        layout_ids = sorted({order.destination.layout_id for order in orders if order.destination})
        state = self._context.state
        return MoverOrders(state.epoch, orders, state.build_cluster_map(layout_ids), self._report_times[mover])

    def awaits_working_drive(self, now: float, file_ids: set[int]) -> bool:
        """A file that is read but has no destination may block its mover's spool until other recalls are given up."""
        queues = self._tape.list_queues()
        read_ids = {file_id for queue in queues for file_id in queue.files.keys() - queue.unread_movers}
        read_ids -= self._stager.buffered_ids
        return (
            bool(self._tape.get_drives(now))
            and not all(file_ids.isdisjoint(queue.unread_movers) for queue in queues)
            and all(self._stager.has_usable_destination(self._recalls[file_id]) for file_id in read_ids)
        )

    def expire_records(self, now: float) -> None:
        """Take back the recalls of lost movers, and allow another attempt at files that failed a window ago."""
        context = self._context
        self._complete_sealed_recalls(now)
        self._spool_copies.release_unreachable_spools(now)
        for queue in self._tape.list_queues():
            for mover in queue.list_movers():
                silent_since = context.get_silence_start(now, mover, context.mover_report_times.get(mover))
                is_lost = context.is_timed_out(now, mover, silent_since)
                for file_id in queue.files if is_lost else ():
                    if (recall := self._recalls[file_id]).mover == mover:
                        context.apply(replace(recall, mover=None, cause=RecallCause.COPIES_LOST, is_spooled=False))
        for failure in list(context.state.file_failures.values()):
            if now - failure.failed_at > max(context.config.recall_window, context.config.server_lost_timeout):
                context.remove_record(FileFailure, failure.file_id)
        for failed_recall in list(context.state.failed_recalls.values()):
            if now - failed_recall.failed_at > context.config.recall_window:
                context.remove_record(FailedRecall, failed_recall.file_id)
