"""The workers of one attempt of a job."""

import contextlib
import functools

from costage.model.errors import CostageError, CostageTimeoutError, UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import Notice, NoticeKind, RevokePolicy
from costage.model.shares import split_shares, split_workers
from costage.model.tasks import count_tasks
from costage.protocol.api.pilot_api import ShareResult
from costage.protocol.api.upload_api import FinishTask
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.kernel import Task

EXIT_FAILURE_PROBABILITY = 0.1
_STARVATION_TIMEOUT = 5.0
_STARVATION_NOTICE = Notice(NoticeKind.REVOKED, "starved", f"a worker waited {_STARVATION_TIMEOUT} s for data")


class WorkerGroup(Client):
    def __init__(self, cluster, site, attempt):
        super().__init__(cluster, f"job-{attempt.job_id}.{attempt.attempt}", site)
        self.attempt = attempt
        self.results = []
        self.task_checksums = {}
        """By index, the checksum of the output of each task that has read all of its inputs and exited with 0."""
        self.is_stopping = False

    def launch_workers(self, job, files):
        self.start()
        self.kernel.trace(self.name, "starts at", self.site)
        self.cluster.reservations.check_launch(self)
        shares = split_shares([file.size for file in files], split_workers(job.worker_count, count_tasks(job)))
        for index in self.attempt.share_indexes:
            Task(self._run_worker(job, index, [files[file_index] for file_index in shares[index]]))

    def stop_workers(self, delay):
        self.is_stopping = True
        self.call_later(delay + self.random.uniform(0, self.cluster.config.grace_period), self.crash)

    async def _run_worker(self, job, index, files):
        identity, result = Identity(job.user, job.scopes, job.job_id, attempt=self.attempt.attempt), ShareResult(index)
        await self.sleep(self.random.uniform(0.05, 0.5))
        try:
            for file in files:
                await self._read_input(identity, file.path)
                await self.sleep(self.random.uniform(0, 2))
            if index == 0:
                await self.save_output(identity, f"/outputs/{job.user}/job-{job.job_id}", self.random.randint(0, 9999))
            result = await self._finish_task(identity, job, index)
        except CostageTimeoutError:
            result = ShareResult(index, "revoked", _STARVATION_NOTICE.reason)
        except CostageError as error:
            result = ShareResult(index, "read_error", str(error))
        self.results.append(result)
        if len(self.results) == len(self.attempt.share_indexes):
            self.crash()

    async def _finish_task(self, identity, job, index):
        """Each attempt uses another name, so that no attempt hides what an earlier one left."""
        path, is_staged = f"/outputs/{job.user}/{job.job_id}/{index}/part-{self.name}", bool(job.spec.output_globs)
        size, record_checksum = self.random.randint(0, 9999), functools.partial(self.task_checksums.__setitem__, index)
        is_inline = is_staged and self.random.random() < 0.5
        if is_inline and await self.finish_task_inline(identity, index, path, size, record_checksum):
            return ShareResult(index)
        self.task_checksums.pop(index, None)
        output = await self.save_output(identity, path, size, is_staged)
        if self.random.random() < EXIT_FAILURE_PROBABILITY:
            return ShareResult(index, "exit_status", "the command exited with status 1")
        self.task_checksums[index] = output.checksum
        if is_staged:
            request = FinishTask(index, (output.content_id,))
            await self.cluster.names.send_request(self, identity, request, path, output.checksum)
        return ShareResult(index)

    async def _read_input(self, identity, path):
        try:
            await self.read_file(identity, path, _STARVATION_TIMEOUT)
        except CostageTimeoutError:
            with contextlib.suppress(UnavailableError):
                await self.call_agent("handle_notice", self.attempt.job_id, _STARVATION_NOTICE)
            if self.attempt.on_revoke is not RevokePolicy.CONTINUE:
                raise
            await self.read_file(identity, path)
