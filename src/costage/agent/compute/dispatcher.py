"""The sans-I/O state machine of one launched attempt: which pilots it has, and which tasks each of them runs.

Every decision is a record. The shell acts on a decision only once its record is durable, so a dispatcher that is
rebuilt from the journal never assigns a task a second time.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from costage.agent.compute import records
from costage.agent.compute.backends.base import SUSPENDED_CODE, Interruption, PilotGroup, PilotStatus
from costage.agent.compute.progress import JobProgress, add_usages
from costage.agent.compute.task_table import TaskTable
from costage.model.errors import ConflictError, ProtocolError, UnavailableError
from costage.model.jobs import (
    PENDING_CODE,
    UNRESPONSIVE_CODE,
    BackendWait,
    JobState,
    Notice,
    NoticeKind,
    RevokePolicy,
    TaskGrant,
    WorkerUsage,
)
from costage.model.tasks import decode_mask, encode_mask
from costage.protocol.api import pilot_api as api

MAX_MISSED_HEARTBEAT_COUNT = 5
"""A worker that gets no data is starved after this long, and a silent pilot would not say so."""
CONNECTION_TICK_COUNT = 30
"""The time for a pilot to start its workers, to reconnect after an outage of the agent, or to exit after closing."""
MAX_FAILED_START_COUNT = 3
"""The attempt ends when pilots of this many submissions in a row have ended without a task, and none works."""
MAX_RETRY_TICK_COUNT = 10
"""Between two requests while the backend defers pilots, or while they keep failing beside one that works."""
_MAX_REASON_LENGTH = 2000
_CONNECTION_WAIT = BackendWait(PENDING_CODE, "its supervisor has started, and has not connected to the agent yet")


@dataclass(slots=True)
class _Pilot:
    worker_indexes: tuple[int, ...]
    group: PilotGroup | None = None
    """None until the backend has accepted it."""
    instance_id: str = ""
    event_count: int = 0
    commands: list[api.Command] = field(default_factory=list)
    task_indexes: set[int] = field(default_factory=set)
    """The tasks that it may still report on."""
    has_started_task: bool = False
    is_dismissed: bool = False
    is_stopped: bool = False
    is_draining: bool = False
    is_cancelled: bool = False
    closing: api.PilotClosed | None = None
    # The other fields are not in the journal.
    sent_count: int | None = None
    """Of `commands`, on the present connection; None without one."""
    missed_count: int = MAX_MISSED_HEARTBEAT_COUNT - CONNECTION_TICK_COUNT
    wait: BackendWait | None = None
    usages: list[WorkerUsage] = field(default_factory=list)

    @property
    def is_active(self) -> bool:
        return not (self.is_dismissed or self.is_draining or self.is_cancelled or self.closing)


class Effects(msgspec.Struct):
    """The shell appends `new_records` to the journal, and only then sends `frames`, and starts and cancels pilots."""

    new_records: list[records.Record] = []
    frames: dict[int, api.AgentFrame] = {}
    """By rank."""
    requests: list[records.PilotsRequested] = []
    cancelled_ranks: list[int] = []


class Dispatcher:
    def __init__(self, opening: records.AttemptOpened, journal: Iterable[records.Record] = ()) -> None:
        self.opening = opening
        self._task_mask = decode_mask(opening.tasks)
        self.tasks = TaskTable(self._task_mask)
        self.interruption: Interruption | None = None
        """An end of a pilot that decides the job's state, unlike the loss of its machine."""
        self.error = ""
        """Explains the tasks without a result."""
        self.is_sealed = False
        self.committing_indexes: set[int] = set()
        """The tasks that have begun their commit, and so may have returned files whatever their result is."""
        self.success_count = self.printed_success_count = 0
        """Of `TaskSucceeded` events: all, and those of tasks with standard output."""
        self._printing_indexes: set[int] = set()
        self.notices: list[Notice] = []
        """The shell takes them. A warning of the dispatcher's own has no rate yet."""
        self._pilots: dict[int, _Pilot] = {}
        """By rank, those that have not ended."""
        self._ranks: dict[int, int] = {}
        """By worker index."""
        self._active_ranks: dict[int, None] = {}
        self._next_rank = 0
        self._failed_groups: set[PilotGroup | None] = set()
        self._start_failure: Interruption | None = None
        self._may_request = True
        self._is_stopping = self._has_job_ended = False
        self._ended_usages: dict[int, WorkerUsage] = {}
        self._grant: TaskGrant | None = None
        self._ready_mask = 0
        self._request: records.PilotsRequested | None = None
        self._deferral: BackendWait | None = None
        self._retry_tick_count = self._deferral_count = self._joint_tick_count = 0
        self._changed_ranks: set[int] = set()
        self._effects = Effects()
        self._is_save_due = self._has_reconnection = False
        for record in journal:
            self._apply_record(record)
        self._effects.cancelled_ranks += [rank for rank, pilot in self._pilots.items() if pilot.is_cancelled]
        if self._request:
            self._add_record(records.PilotsSubmitted(self._request.first_rank, 0))
        self._retry_tick_count = 0

    def list_groups(self, ranks: Iterable[int] | None = None) -> dict[PilotGroup, list[int]]:
        """Return the submitted pilots among `ranks`, by default all, that have not ended."""
        groups: dict[PilotGroup, list[int]] = {}
        for rank in self._pilots if ranks is None else ranks:
            if (pilot := self._pilots.get(rank)) and pilot.group:
                groups.setdefault(pilot.group, []).append(rank)
        return groups

    def get_thread_counts(self, rank: int) -> dict[int, int]:
        return {index: self.opening.thread_counts[index] for index in self._pilots[rank].worker_indexes}

    def list_busy_ranks(self) -> set[int]:
        return {self._ranks[worker_index] for worker_index in self.tasks.queues}

    # Inputs

    def handle_grant(self, grant: TaskGrant | None) -> bool:
        """`grant` is None while the agent's state may be old. Return whether it has changed."""
        previous, self._grant = self._grant, grant
        if has_changed := grant != previous:
            self._ready_mask = decode_mask(grant.ready_tasks) if grant else 0
        return has_changed

    def handle_submission(self, submission: records.PilotsSubmitted, deferral: BackendWait | None = None) -> None:
        """`deferral` says why the backend has accepted fewer pilots than were requested."""
        self._add_record(submission)
        self._deferral, self._deferral_count = deferral, self._deferral_count + 1 if deferral else 0
        self._retry_tick_count = max(self._retry_tick_count, min(self._deferral_count, MAX_RETRY_TICK_COUNT))

    def handle_status(self, rank: int, status: PilotStatus) -> None:
        if not (pilot := self._pilots.get(rank)):
            return
        if status.wait is None:
            self._add_record(records.PilotEnded(rank, status.interruption, status.error))
            return
        previous, is_suspended = pilot.wait, status.wait.reason_code == SUSPENDED_CODE
        if not pilot.instance_id:
            pilot.wait = status.wait if status.wait.reason_code else _CONNECTION_WAIT
        else:
            pilot.wait = status.wait if is_suspended else BackendWait()  # It may have started since the query.
        # The broker gives the notice if the whole job waits.
        if is_suspended and pilot.wait != previous and not self.opening.has_joint_start:
            self.notices += [Notice(NoticeKind.WARNING, SUSPENDED_CODE, status.wait.reason)] * (
                self._get_wait() == BackendWait()
            )

    def handle_hello(self, hello: api.Hello) -> None:
        """Raise UnavailableError if the pilot is to try again, and ConflictError if it is to exit."""
        pilot = self._pilots.get(hello.rank)
        if hello.rank >= self._next_rank and hello.has_launch:
            self.seal_attempt(f"the journal does not know pilot {hello.rank}")
        if not pilot or pilot.is_cancelled or pilot.instance_id not in ("", hello.instance_id) or not hello.instance_id:
            raise ConflictError(f"pilot {hello.rank} has ended, or another process has its rank")
        if not pilot.group:
            raise UnavailableError(f"the submission of pilot {hello.rank} is not confirmed yet")
        if not (0 <= hello.event_count <= pilot.event_count and 0 <= hello.command_count <= len(pilot.commands)):
            raise ConflictError(self._reject_pilot(hello.rank, "has messages that the journal lacks"))
        if not pilot.instance_id:
            self._add_record(records.PilotJoined(hello.rank, hello.instance_id))
        self._has_reconnection |= hello.has_launch
        pilot.sent_count, pilot.wait = hello.command_count, BackendWait()
        self._changed_ranks.add(hello.rank)
        self._update_pilot(hello.rank)

    def handle_disconnection(self, rank: int) -> None:
        if pilot := self._pilots.get(rank):
            pilot.sent_count = None
            self._update_pilot(rank)

    def handle_frame(self, rank: int, frame: api.PilotFrame) -> None:
        """Raise ProtocolError if the frame contradicts the journal."""
        if not (pilot := self._pilots.get(rank)):
            return
        if frame.usages is not None:
            pilot.usages, pilot.missed_count = frame.usages, 0
            pilot.wait = BackendWait()
        elif pilot.missed_count > 0:
            pilot.missed_count = 0
        if not 0 <= frame.first_index <= pilot.event_count:
            raise ProtocolError(self._reject_pilot(rank, f"has skipped from event {pilot.event_count}"))
        for event in frame.events[pilot.event_count - frame.first_index :]:
            if not self._is_expected(pilot, event):
                raise ProtocolError(self._reject_pilot(rank, f"has sent an unexpected {type(event).__name__}"))
            if isinstance(event, api.TaskEnded):
                event = api.TaskEnded(replace(event.result, reason=event.result.reason[:_MAX_REASON_LENGTH]))
            self._add_record(records.EventReceived(rank, event))
            # The pilot waits for no other acknowledgement.
            if isinstance(event, api.TaskSucceeded | api.LogWritten | api.PilotClosed):
                self._changed_ranks.add(rank)

    def _is_expected(self, pilot: _Pilot, event: api.Event) -> bool:
        if pilot.closing or not isinstance(event, api.TaskEvent):
            return not pilot.closing
        index = event.result.index if isinstance(event, api.TaskEnded) else event.index
        needs_start = not isinstance(event, api.TaskStarted | api.TaskReturned)
        return index in pilot.task_indexes and bool(self.tasks.started >> index & 1) == needs_start

    def _reject_pilot(self, rank: int, cause: str) -> str:
        self.seal_attempt(reason := f"pilot {rank} {cause}")
        self._cancel_pilot(rank)
        return reason

    def handle_tick(self, heartbeat_period: int = 1, *, is_isolated: bool = False) -> bool:
        """Call it every `HEARTBEAT_INTERVAL`. Return whether the backend may know why a pilot is silent.

        It counts calls and not time, so a pause of the agent revokes no job. Nor does silence while it `is_isolated`.
        """
        self._retry_tick_count = max(self._retry_tick_count - 1, 0)
        self._joint_tick_count += self.tasks.count_free_workers() > 0 and not self._find_joint_wait()
        has_reconnection, self._has_reconnection = self._has_reconnection, False
        has_silent_pilot, self._is_save_due = False, True
        # Pilots with a joint start share one allocation, which ends with the last of them.
        is_allocation_busy = self.opening.has_joint_start and not all(each.closing for each in self._pilots.values())
        for rank, pilot in self._pilots.items():
            if pilot.closing and is_allocation_busy:
                continue
            if not pilot.instance_id or pilot.is_cancelled or (pilot.wait and pilot.wait.reason_code == SUSPENDED_CODE):
                pilot.missed_count = min(pilot.missed_count, 0)
                continue
            # After its restart, a busy agent may need longer to accept all connections.
            pilot.missed_count += not (has_reconnection and pilot.missed_count < 0)
            if is_isolated:
                pilot.missed_count = MAX_MISSED_HEARTBEAT_COUNT - CONNECTION_TICK_COUNT
            has_silent_pilot |= pilot.missed_count > heartbeat_period or pilot.sent_count is None
            if pilot.missed_count == MAX_MISSED_HEARTBEAT_COUNT + 1:
                self._handle_silence(rank, pilot)
        return has_silent_pilot

    def _handle_silence(self, rank: int, pilot: _Pilot) -> None:
        """The loss of a pilot costs a job with tasks only those that the pilot had."""
        if not pilot.closing:
            reason = (
                f"the supervisor of worker {', '.join(map(str, pilot.worker_indexes))} has not reported for "
                f"{MAX_MISSED_HEARTBEAT_COUNT * api.HEARTBEAT_INTERVAL:g} s: it is suspended, or its machine has failed"
            )
            kind = NoticeKind.REVOKED if self.opening.has_joint_start else NoticeKind.WARNING
            self.notices.append(Notice(kind, UNRESPONSIVE_CODE, reason))
        if pilot.closing or not self.opening.has_joint_start:
            self._cancel_pilot(rank)

    def seal_attempt(self, reason: str) -> None:
        if not self.is_sealed:
            self._add_record(records.AttemptSealed(reason))

    def stop_pilots(self, *, has_job_ended: bool = False) -> None:
        """Have every task get SIGTERM, and SIGKILL after the grace period."""
        self._is_stopping = True
        self._has_job_ended |= has_job_ended
        has_joined = any(pilot.instance_id for pilot in self._pilots.values())
        for rank, pilot in self._pilots.items():
            if not (pilot.instance_id or (has_joined and self.opening.has_joint_start)):
                self._cancel_pilot(rank)
            elif not pilot.is_stopped:
                self._add_record(records.CommandIssued(rank, api.StopPilot(self._has_job_ended)))

    def kill_pilots(self) -> None:
        self.stop_pilots()
        for rank in self._pilots:
            self._cancel_pilot(rank)

    def _cancel_pilot(self, rank: int) -> None:
        if self._pilots[rank].group and not self._pilots[rank].is_cancelled:
            self._add_record(records.PilotCancelled(rank))
            self._effects.cancelled_ranks.append(rank)

    # Decisions

    def take_effects(self) -> Effects:
        if self._is_stopping:
            self.stop_pilots()
        if self._grant or self.opening.has_joint_start or self.is_sealed:
            self._assign_tasks()
            self._dismiss_pilots()
            self._request_pilots()
        for rank in self._changed_ranks:
            if (pilot := self._pilots.get(rank)) and pilot.sent_count is not None:
                commands = tuple(pilot.commands[pilot.sent_count :])
                self._effects.frames[rank] = api.AgentFrame(pilot.event_count, pilot.sent_count, commands)
                pilot.sent_count = len(pilot.commands)
        effects, self._changed_ranks = self._effects, set()
        # Records that nothing waits for share the fsync of later ones.
        if not (effects.frames or effects.requests or effects.cancelled_ranks or self._is_save_due or self.has_ended()):
            return Effects()
        self._effects, self._is_save_due = Effects(), False
        return effects

    def _get_width(self) -> int:
        if self._is_stopping or self.is_sealed or not self._grant:
            return 0
        return min(self._grant.width, len(self.opening.thread_counts))

    def _assign_tasks(self) -> None:
        commands: Iterable[api.AssignTask | api.WithdrawTask] = ()
        if not self.opening.has_joint_start:
            commands = self.tasks.plan_tasks(self._get_width(), self._ready_mask)
        elif self._get_width() and self.tasks.unassigned:
            has_all_joined = all(self._pilots[rank].instance_id for rank in self._active_ranks)
            commands = (
                self.tasks.plan_shares() if has_all_joined or self._joint_tick_count > CONNECTION_TICK_COUNT else ()
            )
        for command in commands:
            if isinstance(command, api.AssignTask):
                worker_index = command.worker_index
            else:
                worker_index = self.tasks.get_worker_index(command.index)
            self._add_record(records.CommandIssued(self._ranks[worker_index], command))

    def _dismiss_pilots(self) -> None:
        tasks, pilots = self.tasks, self._pilots
        if self.is_sealed or not (tasks.unassigned or tasks.count_queued_tasks()):
            ranks = list(self._active_ranks)
        elif self.opening.has_joint_start:
            ranks = [rank for rank in self._active_ranks if pilots[rank].commands]
        elif self.opening.holds_idle_slots and (surplus_count := len(self._active_ranks) - self._get_width()) > 0:
            ranks = [rank for rank in self._active_ranks if pilots[rank].worker_indexes[0] not in tasks.queues]
            ranks = sorted(ranks, key=lambda rank: bool(pilots[rank].instance_id))[:surplus_count]
        else:
            return
        has_joined = self.opening.has_joint_start and any(pilot.instance_id for pilot in pilots.values())
        for rank in ranks:
            if pilots[rank].instance_id or has_joined:
                self._add_record(records.CommandIssued(rank, api.DismissPilot()))
            else:
                self._cancel_pilot(rank)  # It may wait in the backend's queue for a long time.

    def _has_given_up(self) -> bool:
        if self.opening.has_joint_start and (self.interruption or self.tasks.unassigned != self._task_mask):
            return True
        has_failed_starts = len(self._failed_groups) >= MAX_FAILED_START_COUNT
        return not self._may_request or (
            has_failed_starts and not any(pilot.has_started_task for pilot in self._pilots.values())
        )

    def _request_pilots(self) -> None:
        tasks, width, worker_indexes = self.tasks, self._get_width(), self.opening.thread_counts.keys()
        if self._request or self._retry_tick_count or not width or self._has_given_up():
            return
        if not self.opening.holds_idle_slots:
            workers = [tuple(worker_indexes)] if tasks.unassigned and not self._pilots else []
        elif self.opening.has_joint_start:
            workers = [] if self._pilots else [(index,) for index in worker_indexes]
        else:
            waiting_count = (tasks.unassigned & self._ready_mask).bit_count() + tasks.count_queued_tasks()
            idle_count = max(len(self._active_ranks) - len(tasks.queues), 0)
            count = min(width - len(self._pilots), waiting_count - idle_count)
            workers = [(index,) for index in sorted(worker_indexes - self._ranks.keys())[:count]] if count > 0 else []
        if workers:
            self._add_record(request := records.PilotsRequested(self._next_rank, tuple(workers)))
            self._effects.requests.append(request)

    # Records

    def _add_record(self, record: records.Record) -> None:
        self._effects.new_records.append(record)
        self._is_save_due |= not isinstance(record, records.EventReceived)
        self._apply_record(record)

    def _apply_record(self, record: records.Record) -> None:
        match record:
            case records.EventReceived(rank, event):
                self._apply_event(rank, self._pilots[rank], event)
            case records.CommandIssued(rank, command):
                self._apply_command(rank, self._pilots[rank], command)
            case records.PilotsRequested(first_rank, workers):
                self._request, self._next_rank = record, first_rank + len(workers)
                for rank, worker_indexes in enumerate(workers, first_rank):
                    self._pilots[rank], self._active_ranks[rank] = _Pilot(worker_indexes), None
                    self._ranks |= dict.fromkeys(worker_indexes, rank)
            case records.PilotsSubmitted(first_rank, count, handle, failure):
                self._request, group = None, PilotGroup(handle, first_rank, count, self.opening.has_joint_start)
                for rank in range(first_rank, first_rank + count):
                    self._pilots[rank].group = group
                for rank in range(first_rank + count, self._next_rank):
                    self._remove_pilot(rank)
                self._start_failure = failure or self._start_failure
                self._may_request &= not failure
            case records.PilotJoined(rank, instance_id):
                self._pilots[rank].instance_id = instance_id
            case records.PilotCancelled(rank):
                self._pilots[rank].is_cancelled = True
                self._update_pilot(rank)
            case records.PilotEnded(rank, interruption, error):
                self._apply_end(rank, self._pilots[rank], interruption, error)
            case records.AttemptSealed(reason):
                self.is_sealed, self.error = True, reason

    def _update_pilot(self, rank: int) -> None:
        pilot = self._pilots[rank]
        if not pilot.is_active:
            self._active_ranks.pop(rank, None)
        self.tasks.set_availability(pilot.worker_indexes, pilot.is_active and pilot.sent_count is not None)

    def _remove_pilot(self, rank: int) -> None:
        self._active_ranks.pop(rank, None)
        worker_indexes = self._pilots.pop(rank).worker_indexes
        self.tasks.set_availability(worker_indexes, False)
        for worker_index in worker_indexes:
            del self._ranks[worker_index]

    def _apply_command(self, rank: int, pilot: _Pilot, command: api.Command) -> None:
        pilot.commands.append(command)
        self._changed_ranks.add(rank)
        match command:
            case api.AssignTask(index, worker_index):
                pilot.task_indexes.add(index)
                self.tasks.record_assignment(index, worker_index)
            case api.WithdrawTask(index):
                self.tasks.record_withdrawal(index)
            case _:
                pilot.is_stopped |= isinstance(command, api.StopPilot)
                self._is_stopping |= pilot.is_stopped
                pilot.is_dismissed = True
                self._update_pilot(rank)

    def _apply_event(self, rank: int, pilot: _Pilot, event: api.Event) -> None:
        pilot.event_count += 1
        match event:
            case api.TaskStarted(index):
                pilot.has_started_task = True
                self._failed_groups.clear()
                self.tasks.record_start(index)
            case api.TaskReturned(index):
                pilot.task_indexes.remove(index)
                self.tasks.record_return(index)
            case api.TaskExited(index):
                self.tasks.record_exit(index)
            case api.LogWritten(index, "stdout"):
                self._printing_indexes.add(index)
            case api.TaskSucceeded(index):
                self.committing_indexes.add(index)
                self.success_count += 1
                self.printed_success_count += index in self._printing_indexes
            case api.TaskEnded(result):
                pilot.task_indexes.remove(result.index)
                self.tasks.record_result(result)
            case api.NoticeIssued(notice):
                self.notices.append(notice)
            case api.PilotDraining():
                pilot.is_draining = True
                self._update_pilot(rank)
            case api.PilotClosed():
                self._apply_closing(rank, pilot, event)

    def _apply_closing(self, rank: int, pilot: _Pilot, closing: api.PilotClosed) -> None:
        pilot.closing, pilot.usages = closing, closing.usages
        pilot.missed_count = MAX_MISSED_HEARTBEAT_COUNT - CONNECTION_TICK_COUNT
        self._update_pilot(rank)
        for index in [index for index in pilot.task_indexes if not self.tasks.started >> index & 1]:
            pilot.task_indexes.remove(index)
            self.tasks.record_return(index)
        # No other worker can run a share.
        for index in pilot.worker_indexes if self.opening.has_joint_start and closing.reason_code else ():
            if self.tasks.unassigned >> index & 1:
                self.tasks.record_result(api.ShareResult(index, closing.reason_code, closing.reason))

    def _apply_end(self, rank: int, pilot: _Pilot, interruption: Interruption | None, error: str) -> None:
        has_lost_tasks = any(
            command.index in pilot.task_indexes
            or (command.index in self.tasks.results and self.tasks.results[command.index].reason_code)
            for command in pilot.commands
            if isinstance(command, api.AssignTask)
        )
        self._remove_pilot(rank)
        # Even a task without a reported start may have started, so no other pilot gets it.
        for index in pilot.task_indexes:
            self.tasks.record_exit(index)
        usages = (replace(usage, state="exited") for usage in pilot.usages if usage.index in pilot.worker_indexes)
        self._ended_usages = add_usages(self._ended_usages, usages)
        if pilot.is_cancelled:
            return
        error = (pilot.closing.reason if pilot.closing else error)[:_MAX_REASON_LENGTH]
        self.error = self.error or error
        if not pilot.has_started_task and (error or self.opening.has_joint_start or not pilot.is_dismissed):
            reason = f"the supervisor ended before its first task: {error or 'it was killed, or its machine failed'}"
            if interruption or not (pilot.instance_id and self.opening.has_joint_start):
                self._start_failure = interruption or Interruption(JobState.FAILED, "launch_failed", reason)
            self._failed_groups.add(pilot.group)
            if len(self._failed_groups) >= MAX_FAILED_START_COUNT:
                self._retry_tick_count = MAX_RETRY_TICK_COUNT
        if interruption and self.opening.has_joint_start:
            self.interruption = self.interruption or interruption
        elif interruption and not self._is_stopping:
            self._apply_interruption(interruption, has_lost_tasks)

    def _apply_interruption(self, interruption: Interruption, has_lost_tasks: bool) -> None:
        is_revoked = interruption.state is JobState.REVOKED
        if interruption.state is JobState.CANCELLED or (
            has_lost_tasks and is_revoked and self.opening.on_revoke is RevokePolicy.STOP
        ):
            self.interruption, self._is_stopping = interruption, True
        elif has_lost_tasks and (is_revoked or interruption.reason_code == "out_of_memory"):
            self.interruption = self.interruption or interruption
            self.notices.append(Notice(NoticeKind.WARNING, interruption.reason_code, interruption.reason))

    # Outputs

    @property
    def is_stopping(self) -> bool:
        return self._is_stopping

    def has_ended(self) -> bool:
        is_exhausted = self._is_stopping or self.is_sealed or not self.tasks.unassigned or self._has_given_up()
        return is_exhausted and not self._pilots

    def get_interruption(self) -> Interruption | None:
        return self.interruption or (None if self.tasks.started else self._start_failure)

    def _find_joint_wait(self) -> BackendWait | None:
        """Return why no share has started, if the backend has a pilot of one in its queue."""
        if not self.opening.has_joint_start or self.tasks.unassigned != self._task_mask:
            return None
        waits = (pilot.wait for pilot in self._pilots.values() if not pilot.instance_id)
        return next((wait for wait in waits if wait and wait != _CONNECTION_WAIT), None)

    def _get_wait(self) -> BackendWait | None:
        """Unless its shares wait for each other, the job waits only if none of its pilots runs."""
        if self._pilots and self.opening.has_joint_start and self.tasks.unassigned == self._task_mask:
            is_known = any(pilot.wait for pilot in self._pilots.values())
            return self._find_joint_wait() or (_CONNECTION_WAIT if is_known else self._deferral)
        wait = None
        for pilot in self._pilots.values():
            if pilot.wait and not pilot.wait.reason_code:
                return pilot.wait
            wait = wait or pilot.wait
        needs_pilots = self._pilots or self._get_width() or not self._grant
        return (wait or self._deferral) if needs_pilots else BackendWait()

    def sum_usages(self) -> tuple[WorkerUsage, ...]:
        """Return each worker's totals, over the pilots that have run it in turn."""
        pilots = self._pilots.values()
        current = (usage for pilot in pilots for usage in pilot.usages if usage.index in pilot.worker_indexes)
        return tuple(usage for _, usage in sorted(add_usages(self._ended_usages, current).items()))

    def build_progress(self) -> JobProgress:
        """The shell adds `usages`, which change with time and not with events."""
        tasks, held_count = self.tasks, None
        if not self.opening.has_joint_start:
            used_count = len(self._pilots if self.opening.holds_idle_slots else tasks.queues)
            waiting_count = tasks.unassigned.bit_count() + tasks.count_queued_tasks()
            held_count = max(min(self._get_width(), used_count + waiting_count), used_count) if self._grant else None
        elif not self.opening.holds_idle_slots:
            held_count = sum(
                count for index, count in self.opening.thread_counts.items() if not tasks.exited >> index & 1
            )
        return JobProgress(
            started_tasks=encode_mask(tasks.started),
            exited_tasks=encode_mask(tasks.exited),
            finished_tasks=encode_mask(tasks.finished),
            held_worker_count=held_count,
            grant_version=self._grant.version if self._grant and not self.opening.has_joint_start else 0,
            backend_wait=self._get_wait() if self.opening.holds_idle_slots else None,
        )
