"""The handlers of workers' requests and of log reads."""

import asyncio
import functools
import time

from msgspec.structs import replace

from costage.agent.compute.logs import MAX_REPLY_SIZE, read_logs
from costage.agent.compute.runner import JobRunner
from costage.agent.compute.tracker import has_valid_rate
from costage.agent.lookups import PEER_TIMEOUT
from costage.agent.readers import RENEWAL_TIMEOUT, ReservationReaders
from costage.agent.wakeups import compute_poll_deadline
from costage.model.errors import AccessDeniedError, CostageError, JobNotFoundError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobKind, JobState, JobStatus
from costage.model.tasks import find_counted_attempts
from costage.protocol.api.job_api import Logs, ReadLogs
from costage.protocol.api.worker_api import (
    ConfirmReaders,
    CopyJournals,
    IssueJobToken,
    ReaderState,
    ReportGatewayUse,
    ReportNotice,
    ReportReadFailure,
    Reservation,
    WatchReservation,
)
from costage.protocol.auth.tokens import get_token_expiry
from costage.protocol.rpc.server import RequestHandler, current_token, current_transport
from costage.store.log.follower import StateFollower

_LOG_DELAY_PER_FOLLOWER, _MAX_LOG_DELAY = 0.005, 1.0
"""With many followers, each gets more lines in fewer replies."""
CONFIRMATION_TIMEOUT = 20.0
"""It covers a watch request that times out, and its repetition at another agent."""
_CONFIRMATION_POLL_INTERVAL = 0.02


class SiteJobRequests:
    def __init__(self, runner: JobRunner, follower: StateFollower, readers: ReservationReaders) -> None:
        self._runner = runner
        self._reservations = runner.reservations
        self._follower = follower
        self._state = follower.state
        self._readers = readers
        self._follower_count = 0
        self.handlers: dict[type, RequestHandler] = {
            WatchReservation: self._watch_reservation,
            ConfirmReaders: self._list_readers,
            ReportNotice: self._report_notice,
            ReportReadFailure: self._report_read_failure,
            ReportGatewayUse: self._report_gateway_use,
            IssueJobToken: self._issue_job_token,
            ReadLogs: self._read_logs,
            CopyJournals: self._save_journal_parts,
        }

    def _find_job(self, job_id: int) -> tuple[Job, JobStatus] | None:
        job = self._state.jobs.get(job_id)
        return (job, self._state.job_statuses[job_id]) if job else self._follower.catalog.get_job(job_id)

    async def _get_started_job(self, job_id: int) -> Job:
        """Return a job that the caller has seen start, which this agent may not have yet."""
        found = self._find_job(job_id)
        if not found or (
            found[1].state in (JobState.QUEUED, JobState.ADMITTED) and not self._runner.has_workers(job_id)
        ):
            await self._follower.synchronize(PEER_TIMEOUT)
            found = self._find_job(job_id)
        if not found:
            raise JobNotFoundError(f"no job has the id {job_id}")
        return found[0]

    async def _get_worker_job(self, identity: Identity) -> Job:
        job = await self._get_started_job(identity.job_id) if identity.job_id else None
        if job is None or job.user != identity.user:
            raise AccessDeniedError(f"access denied: the token of {identity.user} is not a job's token")
        return job

    async def _watch_reservation(self, identity: Identity, request: WatchReservation) -> Reservation:
        deadline = compute_poll_deadline(request.wait_seconds)
        job = await self._get_worker_job(identity)
        watch, release_times = None, self._readers.release_times
        if job.spec.kind is JobKind.RESERVE and job.job_id in self._state.job_plans:
            watch = await self._readers.record_watch(job.job_id, request, current_transport.get())
        while (reservation := self._reservations.build_reservation(job)).version == request.known_version:
            if watch and watch.received_at <= release_times.get(job.job_id, 0):
                break
            if not await self._reservations.wakeups.wait_for_keys([job.job_id], deadline):
                break
        if watch:
            asyncio.get_running_loop().call_later(RENEWAL_TIMEOUT, watch.expire_renewal)
        return reservation

    async def _list_readers(self, identity: Identity, request: ConfirmReaders) -> list[ReaderState]:
        identity.require_admin()
        self._reservations.wakeups.notify_key(job_id := request.job_id)
        if self._runner.tracker.has_uncommitted_end(job_id):
            return [ReaderState(0, time.time(), is_confirmed=False)]  # The release must wait for this agent's report.
        return self._readers.list_readers(job_id) if job_id in self._state.job_plans else []

    async def _count_unconfirmed_readers(self, job_id: int) -> int:
        async def fetch_readers(address: str) -> list[ReaderState]:
            try:
                return await self._follower.peers.client.call(address, ConfirmReaders(job_id), timeout=PEER_TIMEOUT)
            except CostageError:
                return []

        deadline = time.monotonic() + PEER_TIMEOUT
        self._reservations.wakeups.notify_key(job_id)
        while time.monotonic() < deadline and not all(each.is_confirmed for each in self._readers.list_readers(job_id)):
            await asyncio.sleep(_CONFIRMATION_POLL_INTERVAL)
        # A process may have moved to another agent, or have reached only that one.
        addresses = (agent.address for agent in self._runner.config.agents if agent.site != self._runner.site)
        replies = [*await asyncio.gather(*map(fetch_readers, addresses)), self._readers.list_readers(job_id)]
        readers = sorted((reader for reply in replies for reader in reply), key=lambda each: each.watched_at)
        return sum({reader.reader_id: not reader.is_confirmed for reader in readers}.values())

    async def confirm_readers(self, job_id: int) -> bool:
        """Fail a reservation if a process of it stays silent. Until that is decided, return False."""
        tracker = self._runner.tracker
        if tracker.has_uncommitted_end(job_id) or not (count := await self._count_unconfirmed_readers(job_id)):
            return True
        if time.time() < self._readers.release_times[job_id] + CONFIRMATION_TIMEOUT:
            return False
        message = f"{count} worker processes or gateways of job {job_id} are unreachable, and may have failed to read"
        tracker.handle_read_failure(job_id, None, message)
        await self._runner.apply_effects()
        return True

    async def _report_notice(self, identity: Identity, request: ReportNotice) -> None:
        job, notice = await self._get_worker_job(identity), request.notice
        if not has_valid_rate(notice, job):
            raise UsageError(f"invalid rate {notice.rate} in a {notice.kind} notice: the job's rate is {job.rate}")
        self._runner.tracker.handle_notice(job.job_id, notice)
        self._reservations.wakeups.notify_key(job.job_id)
        await self._runner.apply_effects()

    async def _forward_report(self, job: Job, request: ReportReadFailure | ReportGatewayUse) -> bool:
        """Return whether another site's agent, which decides the job's state, has recorded a gateway's `request`."""
        plan = self._state.job_plans.get(job.job_id)
        if not plan or job.spec.kind is not JobKind.COMPUTE or plan.site == self._runner.site:
            return False
        [address] = (agent.address for agent in self._runner.config.agents if agent.site == plan.site)
        await self._follower.peers.client.call(address, request, token=current_token.get(), timeout=PEER_TIMEOUT)
        return True

    async def _report_read_failure(self, identity: Identity, request: ReportReadFailure) -> None:
        job = await self._get_worker_job(identity)
        if not await self._forward_report(job, request):
            self._runner.tracker.handle_read_failure(job.job_id, request.task_index, request.message)
            await self._runner.apply_effects()

    async def _report_gateway_use(self, identity: Identity, request: ReportGatewayUse) -> None:
        job = await self._get_worker_job(identity)
        is_known = any(gateway.name == request.gateway_name for gateway in self._runner.config.gateways)
        if not await self._forward_report(job, request) and is_known:
            await self._runner.add_gateway(job.job_id, request.gateway_name)

    async def _issue_job_token(self, identity: Identity, request: IssueJobToken) -> str:
        job = await self._get_started_job(request.job_id)
        identity.require_jobs("create", job.user)
        if not (identity.is_privileged or set(job.scopes) <= set(identity.scopes)):
            raise AccessDeniedError(f"access denied: the token lacks a scope that job {job.job_id} was submitted with")
        if job.spec.kind is not JobKind.RESERVE or not (plan := self._state.job_plans.get(job.job_id)):
            raise UsageError(f"job {job.job_id} is not a running reservation")
        # Only the access to the dataset may outlive the caller's token. A job's token can end at any time.
        scopes_expire_at = get_token_expiry(current_token.get()) if identity.job_id is None else 0.0
        retry_id = self._state.job_statuses[job.job_id].retry_id
        return self._runner.issue_job_token(job, plan.attempt, retry_id, scopes_expire_at)

    async def _save_journal_parts(self, identity: Identity, request: CopyJournals) -> list[int]:
        identity.require_service()
        return await asyncio.to_thread(self._runner.copy_store.save_parts, request.parts)

    async def _read_logs(self, identity: Identity, request: ReadLogs) -> Logs:
        deadline = compute_poll_deadline(request.wait_seconds)
        identity.require_jobs("read", (await self._get_started_job(request.job_id)).user)
        if request.reads_copies:
            await self._require_completion(request.job_id)
        elif request.wait_seconds > 0 and not request.cursor.end_offsets:
            await self._wait_for_logs(request, deadline)
        while found := self._find_job(request.job_id):
            job, status = found
            # Decided before the read, so that no data can follow.
            has_ended = status.state.is_final and not self._runner.has_workers(job.job_id)
            if not (attempts := [each for each in range(status.attempt + 1) if request.attempt in (None, each)]):
                raise UsageError(f"invalid attempt {request.attempt}: job {job.job_id} has 0 to {status.attempt}")
            is_completed = status.state is JobState.COMPLETED and request.attempt is None
            counted_attempts = find_counted_attempts(job, status) if is_completed else None
            list_sources = functools.partial(
                self._runner.list_log_sources, job, attempts, reads_copies=request.reads_copies
            )
            sources = list_sources()
            logs = await asyncio.to_thread(read_logs, sources, request, has_ended, counted_attempts)
            if logs.chunks or logs.is_finished or (not has_ended and asyncio.get_running_loop().time() >= deadline):
                return logs
            request = replace(request, cursor=logs.cursor)
            has_changed = (found, sources) != (self._find_job(job.job_id), list_sources())
            if not (has_changed or has_ended or await self._runner.log_wakeups.wait_for_keys([job.job_id], deadline)):
                return logs
        return Logs([], is_finished=True, cursor=request.cursor)

    async def _require_completion(self, job_id: int) -> None:
        """Only a completed job's record tells which runs in a copy count."""

        def is_completed() -> bool:
            return (found := self._find_job(job_id)) is not None and found[1].state is JobState.COMPLETED

        if not is_completed():
            await self._follower.synchronize(PEER_TIMEOUT)
        if not is_completed():
            raise UsageError(f"job {job_id} has not completed, so the copies of its logs are not final")

    async def _wait_for_logs(self, request: ReadLogs, deadline: float) -> None:
        """Return at once unless the follower has caught up with a running attempt before."""
        if not (run := self._runner.get_run(request.job_id)):
            return
        self._follower_count += 1
        try:
            if (offset := request.cursor.start_offsets.get(run.directory.path.name)) is not None:
                if offset >= run.log_size:
                    await self._runner.log_wakeups.wait_for_keys([request.job_id], deadline)
                if run.log_size - offset < MAX_REPLY_SIZE // 4:
                    await asyncio.sleep(min(_LOG_DELAY_PER_FOLLOWER * self._follower_count, _MAX_LOG_DELAY))
        finally:
            self._follower_count -= 1
