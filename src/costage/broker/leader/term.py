"""One term of the active broker, from its election until it resigns or is fenced."""

import asyncio
import contextlib
import logging
import math
import time
from functools import partial
from pathlib import Path
from typing import Any

from costage.broker.core import BrokerCore
from costage.broker.environments import EnvironmentCollector
from costage.broker.indexes import StateIndexes
from costage.broker.leader.core_runner import CoreRunner
from costage.broker.leader.election import Election
from costage.broker.leader.heartbeats import HeartbeatSender
from costage.broker.leader.read_leases import ReadLeaseGrantor
from costage.broker.names.archiver import run_archiver
from costage.broker.recovery.log_archiver import LogArchiver
from costage.broker.recovery.lost_deltas import DeltaRecovery
from costage.broker.recovery.unknown_outputs import UnknownOutputSearch
from costage.model.config import ServerListLoader
from costage.model.jobs import JobState, JobStatus
from costage.model.state import Change
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.rpc.base import BrokerRequest
from costage.scheduler.tape.clock import LeaderClock, extend_recall_windows
from costage.store.etcd.client import connect_etcd
from costage.store.log.follower import StateFollower
from costage.store.log.writer import LogWriter
from costage.store.log_archive.client import connect_block_servers

_logger = logging.getLogger(__name__)


class Term:
    def __init__(
        self,
        indexes: StateIndexes,
        follower: StateFollower,
        election: Election,
        writer: LogWriter,
        clock: LeaderClock,
        config_path: Path,
    ) -> None:
        self._config = config = indexes.context.config
        self._indexes = indexes
        self._follower = follower
        self._election = election
        self._writer = writer
        self._leader_clock = clock
        self._content_key, self._signing_keys = load_cluster_keys(config.security_directory)
        self._tasks = asyncio.TaskGroup()
        self._checkpoint_task: asyncio.Task[None] | None = None
        self._lease_event = asyncio.Event()
        self._logged_jobs: dict[int, tuple[JobState, int, int]] = {}
        self._load_servers = ServerListLoader(config_path, config.servers).load_servers
        self._recovery = DeltaRecovery(follower, election, writer, self._load_servers)
        self.runner: CoreRunner | None = None
        self.read_leases: ReadLeaseGrantor | None = None
        self.successor: str | None = None
        self._checked_lapse_count = 0

    @property
    def has_lapsed(self) -> bool:
        """Whether another broker may have led, in a term that a reverted etcd member has forgotten."""
        return self._checked_lapse_count < self._writer.lapse_count

    def _get_time(self) -> float:
        """Return Unix time that never steps, and never precedes the previous leader's."""
        return self._clock_offset + time.monotonic()

    async def run(self) -> None:
        """Return when a standby has asked for the leadership and every change is committed."""
        with connect_block_servers(self._config, self._follower.process.site) as self._pool:
            await self._run_tasks()

    async def _run_tasks(self) -> None:
        async with self._tasks:
            background_tasks = [self._tasks.create_task(self._send_heartbeats())]
            background_tasks.append(self._tasks.create_task(self._writer.maintain_commit_lease()))
            claimed_at = time.monotonic()
            await self._recovery.recover_deltas(self._pool, self._content_key)
            # An etcd that had to be rewritten may also have lost the latest heartbeats.
            heartbeat_time = (
                claimed_at if self._writer.head.epoch == self._writer.epoch else self._follower.leader_seen_at
            )
            self._clock_offset = max(time.time(), self._follower.state.time) - time.monotonic()
            self._log_archiver = LogArchiver(
                self._follower, self._writer, self._pool, self._content_key, self._get_time, self._load_servers
            )
            await self._extend_recall_windows()
            await self._commit_changes([], self._get_time())
            self.read_leases = ReadLeaseGrantor(self._follower.state, self._writer, heartbeat_time)
            background_tasks.append(self._tasks.create_task(self._log_archiver.run_forever()))
            background_tasks.append(self._tasks.create_task(self._election.keep_etcd_leader_local()))
            while self.successor is None:
                await self._run_core()
            for task in filter(None, [*background_tasks, self._checkpoint_task]):
                task.cancel()

    async def _extend_recall_windows(self) -> None:
        state, old_time, new_time = self._follower.state, self._leader_clock.estimate_time(), self._get_time()
        for changes in extend_recall_windows(state, self._config.recall_window, old_time, new_time):
            _logger.info("extending %d recall windows by a clock step of %.1f s", len(changes), new_time - old_time)
            for change in changes:
                state.apply(change)
            try:
                # At the old time, so that the next leader sees the step too if this one fails.
                await self._commit_changes(changes, old_time)
            except BaseException:
                self._follower.logged.detach_from_log()
                raise

    async def _send_heartbeats(self) -> None:
        connect = partial(connect_etcd, self._config, self._follower.process.site)
        sender = HeartbeatSender(self._writer, connect, self._election.count_served_agents, self._handle_heartbeat)
        await sender.run_forever()

    def _handle_heartbeat(self, challenger: str | None) -> None:
        self.successor = self.successor or challenger
        # Without a lease the broker refuses reports. A new core restarts the timeouts that ran meanwhile.
        if self.runner and (self.successor or self.has_lapsed):
            self.runner.request_stop()
        self._lease_event.set()
        self._lease_event.clear()

    async def _run_core(self) -> None:
        follower, state = self._follower, self._follower.state
        while self.has_lapsed or not self._writer.has_lease():
            if self._writer.has_lease():
                lapse_count = self._writer.lapse_count
                await self._recovery.check_head(self._pool, self._content_key)
                self._checked_lapse_count = lapse_count
                assert self.read_leases
                self.read_leases.handle_lapse()
            else:
                await self._lease_event.wait()
        observers = list(state.observers)
        try:
            core = BrokerCore(
                self._config,
                state,
                follower.namespace,
                self._content_key,
                self._get_time(),
                self._indexes,
                self._signing_keys,
            )
            self.runner = CoreRunner(core, follower, self._writer, self._get_time)
            self.runner.wait_for_archive = self._wait_until_acknowledgeable
            self._log_archiver.apply_changes = self.runner.apply_changes
            core.context.get_archived_sequence = self._log_archiver.get_archived_sequence
            search = UnknownOutputSearch(state, self._pool, self.runner.apply_changes, self._load_servers)
            follower.handle_commit()
            _logger.info("active in epoch %d at delta %d", self._writer.epoch, state.sequence)
            async with asyncio.TaskGroup() as tasks:
                archiver, recovery = tasks.create_task(run_archiver(self.runner)), tasks.create_task(search.run())
                collector = tasks.create_task(EnvironmentCollector(self.runner, self._writer).run_forever())
                await self.runner.run(self._commit_changes)
                collector.cancel()
                archiver.cancel()
                recovery.cancel()
        finally:
            if self.runner and self.runner.has_uncommitted_changes:
                follower.logged.detach_from_log()
            self.runner = None
            state.observers[:] = observers

    async def _wait_until_acknowledgeable(self, request: BrokerRequest[Any], reply: Any) -> None:
        """The holders of read leases confirm the delta while it is archived."""
        assert self.read_leases
        sequence = self._writer.head.sequence
        await self._log_archiver.wait_for_archive(request, reply)
        await self.read_leases.wait_until_visible(sequence, request)

    async def _commit_changes(self, changes: list[Change], now: float, deadline: float = math.inf) -> None:
        is_idle = self._checkpoint_task is None or self._checkpoint_task.done()
        # At this moment the state has no uncommitted change other than `changes`.
        checkpoint = is_idle and self._follower.logged.is_checkpoint_due() and self._writer.prepare_checkpoint()
        with self.read_leases.record_commit(changes) if self.read_leases else contextlib.nullcontext():
            await self._writer.commit_changes(changes, now, self._indexes.context.take_environments(), deadline)
        self._follower.handle_commit()
        if checkpoint:
            self._checkpoint_task = self._tasks.create_task(self._writer.write_checkpoint(*checkpoint))
        for change in changes:
            if isinstance(change, JobStatus):
                self._log_job_status(change)

    def _log_job_status(self, status: JobStatus) -> None:
        """Log a committed transition or notice, but not each update of a queued job's reason."""
        key = status.state, status.attempt, len(status.notices)
        if self._logged_jobs.pop(status.job_id, None) != key:
            reason = status.reason or "".join(notice.reason for notice in status.notices[-1:])
            fields = {"job_id": status.job_id, "state": status.state, "attempt": status.attempt}
            _logger.info("job %d is %s%s", status.job_id, status.state, reason and f": {reason}", extra=fields)
        if not status.state.is_final:
            self._logged_jobs[status.job_id] = key
