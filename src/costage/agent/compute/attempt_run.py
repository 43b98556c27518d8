"""The asyncio shell of one attempt's dispatcher: its journal, its backend and its pilots' connections."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import msgspec
from msgspec.structs import replace

from costage.agent.compute import journal, records
from costage.agent.compute.backends.base import ComputeBackend, PilotGroup, PilotStatus, Submission
from costage.agent.compute.directories import AttemptDirectory, LaunchRecord
from costage.agent.compute.dispatcher import Dispatcher, Effects
from costage.agent.compute.journal_copies import JournalCopier, JournalCopy
from costage.agent.compute.progress import JobProgress
from costage.model.errors import IntegrityError, UnavailableError
from costage.model.jobs import NOTICE_PERIOD, Notice, TaskGrant, WorkerUsage
from costage.protocol.api import pilot_api as api

SAVE_RETRY_DELAY = 1.0
KILL_DELAY = 2.0
"""How long after the grace period the agent kills what a pilot has not."""
GATEWAY_TIMEOUT = 5 * NOTICE_PERIOD
_MAX_UNSAVED_SIZE = 64 << 20
_GATEWAY_POLL_INTERVAL = 0.01

_logger = logging.getLogger(__name__)


class RunOwner(Protocol):
    """What a run needs to know of its job, and tells about it."""

    grace_period: float
    copier: JournalCopier

    def get_grant(self) -> TaskGrant | None: ...

    def get_token(self) -> str: ...

    def get_heartbeat_period(self) -> int: ...

    def get_client_files(self) -> api.ClientFiles: ...

    def is_isolated(self) -> bool:
        """Return whether the agent's own network may be why pilots are silent."""

    def locate_tasks(self, tasks: tuple[api.Share, ...]) -> bytes | None: ...

    def start_pilots(
        self, launch: LaunchRecord, request: records.PilotsRequested, is_joint: bool
    ) -> Awaitable[Submission]: ...

    def handle_progress(self, progress: JobProgress) -> None: ...

    def handle_notice(self, notice: Notice) -> None: ...

    def handle_logs(self) -> None: ...


@dataclass(eq=False)
class PilotConnection:
    rank: int
    needs_launch: bool
    send_frame: Callable[[bytes], None]
    close: Callable[[], None]
    settings: api.Settings | None = None
    client_files: api.ClientFiles | None = None
    """Like `settings`, the latest that were sent."""
    gateway_count: int = 0


def load_dispatcher(directory: AttemptDirectory) -> tuple[Dispatcher, journal.JournalWriter]:
    opening, size, damage = journal.read_opening(directory.journal_path), 0, ""
    if not opening:
        raise FileNotFoundError(f"{directory.journal_path} is missing or unreadable")

    def iterate_intact_records() -> Iterator[records.Record]:
        nonlocal size, damage
        try:
            for record, size in journal.iterate_records(directory.journal_path):  # noqa: B007
                yield record
        except IntegrityError as error:
            damage = str(error)

    dispatcher = Dispatcher(opening, iterate_intact_records())
    if damage:
        dispatcher.seal_attempt(damage)
    return dispatcher, journal.JournalWriter(directory.journal_path, size)


class AttemptRun:
    def __init__(self, directory: AttemptDirectory, backend: ComputeBackend, owner: RunOwner) -> None:
        """Blocks while it reads the journal."""
        self.directory = directory
        self._backend = backend
        self._owner = owner
        self.dispatcher, self._journal = load_dispatcher(directory)
        self.log_size = self._journal.size
        """The part of the journal that has every durable `LogWritten`, and every `TaskSucceeded` that selects a log."""
        self.launch = directory.read_launch()
        self._gateway_names = directory.read_gateway_names()
        self._gateway_lock = asyncio.Lock()
        self._connections: dict[int, PilotConnection] = {}
        self._tasks = asyncio.TaskGroup()
        self._has_work = asyncio.Event()
        self.has_room = asyncio.Event()
        """Cleared while the journal lags so far that no connection may be read."""
        self.received_at = -math.inf
        """The monotonic time of the latest frame."""
        self._unsaved_size = 0
        self._is_journal_lost = False
        self._usages: tuple[WorkerUsage, ...] = ()
        self._stop_task: asyncio.Task[None] | None = None
        self._copy = JournalCopy(directory.journal_path)
        self._success_counts = 0, 0
        """The dispatcher's two counts, as of the latest request for a copy."""
        self._required_copy_size = 0
        """The part of the journal that has the standard output of every task that has succeeded."""

    async def run_pilots(self) -> None:
        """Return once no pilot is left, and none will start."""
        if not self.launch:
            self.dispatcher.kill_pilots()
        self.has_room.set()
        self.update_grant()
        async with self._tasks:
            for group, ranks in self.dispatcher.list_groups().items():
                self._tasks.create_task(self._watch_pilots(group, ranks))
            tick_task = self._tasks.create_task(self._run_ticks())
            while not await self._apply_effects():
                await self._has_work.wait()
                self._has_work.clear()
            for task in filter(None, (tick_task, self._stop_task)):
                task.cancel()
        for connection in self._connections.values():
            connection.close()

    def count_connections(self) -> int:
        return len(self._connections)

    def update_grant(self) -> None:
        if self.dispatcher.handle_grant(self._owner.get_grant()):
            self._has_work.set()

    def stop_pilots(self, *, has_job_ended: bool) -> None:
        self.dispatcher.stop_pilots(has_job_ended=has_job_ended)
        self._schedule_kill()
        self._has_work.set()

    def kill_pilots(self) -> None:
        """It does not wait for the journal, whose disk the job may have filled."""
        self.dispatcher.kill_pilots()
        for group, ranks in self.dispatcher.list_groups().items():
            self._backend.cancel_pilots(group, ranks)
        self._has_work.set()

    def _schedule_kill(self) -> None:
        async def kill_after_grace_period() -> None:
            await asyncio.sleep(self._owner.grace_period + KILL_DELAY)
            self.kill_pilots()

        if not self._stop_task and not self.dispatcher.has_ended():
            self._stop_task = asyncio.create_task(kill_after_grace_period())

    async def _run_ticks(self) -> None:
        while True:
            await asyncio.sleep(api.HEARTBEAT_INTERVAL)
            is_isolated = self._owner.is_isolated() or not self.has_room.is_set()
            if self.dispatcher.handle_tick(self._owner.get_heartbeat_period(), is_isolated=is_isolated):
                self._backend.request_update()
            self._usages = self.dispatcher.sum_usages()
            self._report_progress()
            self._send_settings()
            self._has_work.set()

    def _report_progress(self) -> None:
        """A pilot reports a task's success only after its logs are durable, so this needs no fsync of its own."""
        notices, self.dispatcher.notices = self.dispatcher.notices, []
        for notice in notices:
            self._owner.handle_notice(notice)
        self._owner.handle_progress(replace(self.dispatcher.build_progress(), usages=self._usages))

    async def _apply_effects(self) -> bool:
        """Return whether the attempt has ended."""
        effects, has_ended = self.dispatcher.take_effects(), self.dispatcher.has_ended()
        success_counts = self.dispatcher.success_count, self.dispatcher.printed_success_count
        if has_ended:
            self._usages = self.dispatcher.sum_usages()
        self._report_progress()
        if self.dispatcher.is_stopping:
            self._schedule_kill()
        saved_size = self._unsaved_size
        is_saved = not self._is_journal_lost and (not effects.new_records or await self._save_records(effects))
        self._unsaved_size -= saved_size
        self.has_room.set()
        if is_saved and (effects.new_records or effects.frames):
            self._send_frames(effects.frames, success_counts)
        for request in effects.requests:
            self._tasks.create_task(self._submit_pilots(request))
        for group, ranks in self.dispatcher.list_groups(effects.cancelled_ranks).items():
            self._backend.cancel_pilots(group, ranks)
        return has_ended

    def _send_frames(self, frames: dict[int, api.AgentFrame], success_counts: tuple[int, int]) -> None:
        """An acknowledgement lets a task commit, so it waits until its standard output is at a second site."""
        copier, previous_counts, self._success_counts = self._owner.copier, self._success_counts, success_counts
        if self.dispatcher.is_sealed:
            self._required_copy_size = 0  # The journal may be older than its copy.
        elif success_counts != previous_counts:
            copier.request_copy(self._copy, self._journal.size)
            if success_counts[1] > previous_counts[1]:
                self._required_copy_size = self._journal.size
        must_wait = self._required_copy_size > self._copy.copied_size and copier.has_reachable_peer()
        for rank, frame in frames.items():
            connection = self._connections.get(rank)
            if connection and (frame.commands or not (must_wait and connection.settings)):
                self._send_frame(connection, replace(frame, event_count=0) if must_wait else frame)
        if must_wait and frames:
            event_counts = {rank: frame.event_count for rank, frame in frames.items()}
            send_counts = functools.partial(self._send_acknowledgements, event_counts)
            copier.request_copy(self._copy, self._required_copy_size, send_counts)

    def _send_acknowledgements(self, event_counts: dict[int, int]) -> None:
        for rank, event_count in event_counts.items():
            if (connection := self._connections.get(rank)) and connection.settings and not self._is_journal_lost:
                self._send_frame(connection, api.AgentFrame(event_count))

    async def _save_records(self, effects: Effects) -> bool:
        data = journal.encode_records(effects.new_records)
        was_lost = self._journal.is_lost()  # The append gives a truncated file its length back.
        while True:
            try:
                await asyncio.get_running_loop().run_in_executor(None, self._journal.append_data, data)
                break
            except OSError as error:
                _logger.error("cannot append to %s: %s", self.directory.journal_path, error)
                # The attempt must be able to end on a full disk, which is how its space is freed.
                if self.dispatcher.has_ended():
                    return False
                await asyncio.sleep(SAVE_RETRY_DELAY)
        if was_lost or self._journal.is_lost():
            self._is_journal_lost = True
            self.dispatcher.seal_attempt(f"{self.directory.journal_path} was removed or truncated")
            self.kill_pilots()
            return False
        if any(
            isinstance(record, records.EventReceived) and isinstance(record.event, api.LogWritten | api.TaskSucceeded)
            for record in effects.new_records
        ):
            self.log_size = self._journal.size
            self._owner.handle_logs()
        return True

    async def _submit_pilots(self, request: records.PilotsRequested) -> None:
        result = Submission()
        if self.launch and not self.dispatcher.is_stopping:
            result = await self._owner.start_pilots(self.launch, request, self.dispatcher.opening.has_joint_start)
        submission = records.PilotsSubmitted(request.first_rank, result.count, result.handle, result.failure)
        self.dispatcher.handle_submission(submission, result.deferral)
        self._has_work.set()
        ranks = range(request.first_rank, request.first_rank + result.count)
        for group, group_ranks in self.dispatcher.list_groups(ranks).items():
            await self._watch_pilots(group, group_ranks)

    async def _watch_pilots(self, group: PilotGroup, ranks: list[int]) -> None:
        def handle_status(rank: int, status: PilotStatus) -> None:
            self.dispatcher.handle_status(rank, status)
            if status.wait is None and (connection := self._connections.pop(rank, None)):
                connection.close()
            self._has_work.set()

        await self._backend.watch_pilots(self.directory.path, group, ranks, handle_status)

    def add_connection(self, hello: api.Hello, connection: PilotConnection) -> None:
        """Raise as `Dispatcher.handle_hello` does."""
        self._has_work.set()
        self.dispatcher.handle_hello(hello)
        if previous := self._connections.get(hello.rank):
            previous.close()
        self._connections[hello.rank] = connection

    def remove_connection(self, connection: PilotConnection) -> None:
        if self._connections.get(connection.rank) is connection:
            del self._connections[connection.rank]
            self.dispatcher.handle_disconnection(connection.rank)
            self._backend.request_update()
            self._has_work.set()

    def handle_frame(self, connection: PilotConnection, frame: api.PilotFrame, size: int) -> None:
        if self._connections.get(connection.rank) is not connection:
            return
        connection.gateway_count, self.received_at = frame.gateway_count, time.monotonic()
        if frame.events:
            self._has_work.set()
            self._unsaved_size += size
            if self._unsaved_size > _MAX_UNSAVED_SIZE:
                self.has_room.clear()
        self.dispatcher.handle_frame(connection.rank, frame)

    def _build_settings(self) -> api.Settings:
        return api.Settings(self._owner.get_token(), self._gateway_names, self._owner.get_heartbeat_period())

    def _send_frame(self, connection: PilotConnection, frame: api.AgentFrame) -> None:
        assert self.launch
        if indexes := [command.index for command in frame.commands if isinstance(command, api.AssignTask)]:
            tasks = tuple(self.launch.tasks[index] for index in indexes)
            locations = None if frame.first_index else self._owner.locate_tasks(tasks)
            frame = replace(frame, tasks=tasks, locations=locations)
        if (settings := self._build_settings()) != connection.settings:
            frame, connection.settings = replace(frame, settings=settings), settings
        if (client_files := self._owner.get_client_files()) is not connection.client_files:
            frame, connection.client_files = replace(frame, client_files=client_files), client_files
        if connection.needs_launch:
            thread_counts, connection.needs_launch = self.dispatcher.get_thread_counts(connection.rank), False
            frame = replace(frame, launch=self.launch.launch, thread_counts=thread_counts)
        connection.send_frame(msgspec.msgpack.encode(frame))

    def _send_settings(self) -> None:
        """A connection's first frame waits for the journal, and so is not sent here."""
        settings, client_files = self._build_settings(), self._owner.get_client_files()
        for connection in self._connections.values():
            if connection.settings and (connection.settings != settings or connection.client_files is not client_files):
                self._send_frame(connection, api.AgentFrame())

    async def add_gateway(self, name: str) -> None:
        """Return once every pilot that has a task monitors the gateway."""

        def is_known(rank: int) -> bool:
            return rank in self._connections and self._connections[rank].gateway_count > self._gateway_names.index(name)

        async with self._gateway_lock:
            if name not in self._gateway_names:
                await asyncio.to_thread(self.directory.write_gateway_names, (*self._gateway_names, name))
                self._gateway_names += (name,)
        self._send_settings()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(GATEWAY_TIMEOUT):
                while not all(map(is_known, self.dispatcher.list_busy_ranks())):
                    await asyncio.sleep(_GATEWAY_POLL_INTERVAL)
                return
        raise UnavailableError(f"a supervisor of the job has not confirmed its use of {name} in {GATEWAY_TIMEOUT:g} s")
