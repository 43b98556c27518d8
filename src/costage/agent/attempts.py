"""Admits the requests that carry a job's token: only while its attempt runs, and within what the token still allows."""

import contextlib
from typing import Any

from msgspec.structs import replace

from costage.agent.compute.runner import JobRunner
from costage.agent.lookups import PEER_TIMEOUT
from costage.model.attempts import is_attempt_running, require_running_attempt
from costage.model.errors import ConflictError, UnavailableError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.protocol.api.job_api import CancelJobs, JobView
from costage.protocol.api.upload_api import FinishTask
from costage.protocol.api.user_api import LocateFiles, StatPath
from costage.protocol.rpc.base import BrokerRequest, Request
from costage.protocol.rpc.server import RequestHandler
from costage.store.log.follower import StateFollower


class AttemptGate:
    def __init__(self, follower: StateFollower, runner: JobRunner, handler: RequestHandler) -> None:
        self._follower = follower
        self._state = follower.state
        self._runner = runner
        self._handler = handler

    async def handle_request(self, identity: Identity, request: Request[Any]) -> Any:
        if not isinstance(request, BrokerRequest):
            self._state.check_ban(identity)
        if identity.job_id is not None and not isinstance(request, BrokerRequest):
            return await self._handle_local_request(identity, request)
        if isinstance(request, FinishTask):
            await self.check_attempt(identity)
            self.require_task_success(identity.job_id or 0, request.task_index)
        reply = await self._handler(identity, request)
        if isinstance(reply, JobView) and reply.state.is_final:
            await self._wait_for_end(reply)
        elif isinstance(request, CancelJobs) and not self._state.job_plans.keys().isdisjoint(request.job_ids):
            await self._synchronize_state()
        return reply

    def require_task_success(self, job_id: int, task_index: int) -> None:
        if failure := self._runner.tracker.find_task_failure(job_id, task_index):
            raise ConflictError(f"task {task_index} of job {job_id} may have skipped input: {failure}")

    async def _wait_for_end(self, view: JobView) -> None:
        """A caller that learns of the end of a job expects this agent to refuse the job's token."""
        if is_attempt_running(self._state, Identity(view.user, job_id=view.id, attempt=view.attempt)):
            await self._synchronize_state()

    async def _synchronize_state(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self._follower.synchronize(PEER_TIMEOUT)

    async def check_attempt(self, identity: Identity) -> None:
        """Raise if `identity` is that of an ended attempt or of a banned user."""
        self._state.check_ban(identity)
        if not (identity.job_id is None or is_attempt_running(self._state, identity) or self._has_seen_end(identity)):
            await self._follower.synchronize(PEER_TIMEOUT)
        require_running_attempt(self._state, identity)

    async def _handle_local_request(self, identity: Identity, request: Request[Any]) -> Any:
        await self.check_attempt(identity)
        if not identity.scopes and isinstance(request, StatPath | LocateFiles) and self._is_reserved(identity, request):
            identity = replace(identity, scopes=self._state.jobs[identity.job_id or 0].scopes)
            # The broker restages a job's dataset by itself, and would refuse the token.
            request = replace(request, should_stage=False) if isinstance(request, LocateFiles) else request
        reply = await self._handler(identity, request)
        # The handler may have waited, or caught up with the log.
        require_running_attempt(self._state, identity)
        return reply

    def _has_seen_end(self, identity: Identity) -> bool:
        status = self._state.job_statuses.get(identity.job_id or 0)
        return status is not None and status.attempt + status.state.is_final > identity.attempt

    def _is_reserved(self, identity: Identity, request: StatPath | LocateFiles) -> bool:
        paths = map(normalize_path, request.paths if isinstance(request, LocateFiles) else [request.path])
        dataset = self._runner.reservations.get_dataset(identity)
        try:
            return all(self._follower.namespace.get_file(path).file_id in dataset for path in paths)
        except OSError:
            return False
