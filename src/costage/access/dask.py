"""A Dask cluster in which each worker is a job, with a slot, the dataset in its cache, and its own rate."""

import asyncio
import contextlib
import logging
import os
import secrets
import sys
import threading
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any, Unpack

from distributed import Scheduler, SchedulerPlugin, Security, SpecCluster
from distributed.deploy.spec import ProcessInterface
from distributed.utils import get_ip

from costage.client.client import Client
from costage.client.job_spec import DatasetArgument, JobOptions, normalize_dataset
from costage.client.jobs import Job, describe_job
from costage.model.config import split_address
from costage.model.errors import CostageError, ReservationRevokedError, UsageError
from costage.model.jobs import JobState
from costage.model.units import parse_size

EXIT_TIMEOUT = 60.0
"""How long a retired worker's job may take to end, before it is cancelled."""
_CONNECTION_TIMEOUT = "60s"
"""After it, the worker of a scheduler that has gone exits."""
_FIXED_OPTIONS = ("name", "processes", "files_per_task", "tasks", "on_revoke")

_logger = logging.getLogger(__name__)


class _WorkerJob(ProcessInterface):
    def __init__(self, scheduler_address: str, name: Hashable, cluster: "CostageCluster") -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._scheduler_address, self._name, self._owner = scheduler_address, name, cluster
        self._job: Job | None = None
        self._has_ended = asyncio.Event()
        self._is_closing = False
        self.has_connected = False

    async def start(self) -> None:
        try:
            self._job = job = await asyncio.to_thread(self._owner._submit_worker, self._scheduler_address, self._name)
        except CostageError as error:
            _logger.error("costage: cannot submit the Dask worker %s: %s", self._name, error)
        else:
            threading.Thread(target=self._watch_job, args=[job, asyncio.get_running_loop()], daemon=True).start()
        await super().start()  # type: ignore[no-untyped-call]

    def _watch_job(self, job: Job, loop: asyncio.AbstractEventLoop) -> None:
        try:
            status = job.wait()
            # A supervisor reports a failed read in place of the exit status.
            is_clean = status.state is JobState.COMPLETED or status.reason_code == "worker_failed"
            description = "" if status.state is JobState.COMPLETED else describe_job(status)
        except CostageError as error:
            is_clean, description = False, f"the end of job {job.id} is unknown: {error}"
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            loop.call_soon_threadsafe(self._handle_end, is_clean, description)

    def _handle_end(self, is_clean: bool, description: str) -> None:
        self._has_ended.set()
        if self.has_connected and not is_clean:
            self._owner._failures.append(description)
        if description and (self.has_connected or not self._is_closing):
            _logger.error("costage: the Dask worker %s has ended: %s", self._name, description)
        # A worker that never connected is not replaced, since the next one would fail too.
        if self.has_connected and not self._is_closing and self._owner.workers.get(self._name) is self:
            del self._owner.workers[self._name]
            self._owner.scale(len(self._owner.worker_spec))
            self._owner.loop.add_callback(self.close)

    async def close(self) -> None:
        """Only a job that ends by itself tells whether all of its reads have succeeded."""
        self._is_closing = True
        if self._job and self.has_connected and not self._has_ended.is_set():
            scheduler = self._owner.scheduler
            await scheduler.retire_workers(names=[self._name], close_workers=True)
            if address := scheduler.aliases.get(self._name):  # No other worker could take its results.
                scheduler.close_worker(address)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_ended.wait(), EXIT_TIMEOUT)
        if self._job and not self._has_ended.is_set():
            if self.has_connected:
                self._owner._failures.append(f"job {self._job.id} did not end within {EXIT_TIMEOUT:g} s")
            try:
                await asyncio.to_thread(self._job.cancel)
            except CostageError as error:
                _logger.error("costage: cannot cancel job %d: %s", self._job.id, error)
        await super().close()  # type: ignore[no-untyped-call]


class _ConnectionObserver(SchedulerPlugin):
    def __init__(self, handle_connection: Callable[[Hashable], None]) -> None:
        self._handle_connection = handle_connection

    def add_worker(self, scheduler: Scheduler, worker: str) -> None:
        self._handle_connection(scheduler.workers[worker].name)


class CostageCluster(SpecCluster):
    """The scheduler runs in this process. `options` are those of `Client.submit`, and apply to each worker.

    `close` raises ReservationRevokedError if a worker may have missed data, since frameworks skip unreadable files.
    """

    def __init__(
        self,
        dataset: DatasetArgument,
        *,
        client: Client | None = None,
        python: str = sys.executable,
        worker_arguments: Sequence[str] = (),
        scheduler_options: Mapping[str, Any] | None = None,
        **options: Unpack[JobOptions],
    ) -> None:
        for name in options.keys() & _FIXED_OPTIONS:
            raise UsageError(f"CostageCluster takes no option {name!r}: each worker is a job of its own")
        self._client, self._dataset = client or Client(), normalize_dataset(dataset)
        self._failures: list[str] = []
        self._worker_jobs: dict[Hashable, _WorkerJob] = {}
        # Whoever reaches a worker can run code with the job's token, so both sides need this cluster's own key.
        security = Security.temporary()  # type: ignore[no-untyped-call]
        has_snapshot = bool(options.get("output") or options.get("optional_output"))
        environment = os.environ if options.get("environment") is None else options["environment"]
        self._job_options: JobOptions = {
            "label": f"dask-{secrets.token_hex(4)}",
            "shared_directory": not has_snapshot,
            **options,
            "directory": os.path.abspath(options.get("directory") or "."),
            "environment": {**(environment or {}), **_list_security_variables(security)},
            "workers": 1,
        }
        thread_count, memory_size = options.get("cpus") or 1, parse_size(options.get("memory") or "0B")
        self._command = [python, "-m", "distributed.cli.dask_worker", f"--death-timeout={_CONNECTION_TIMEOUT}"]
        self._command += [f"--nthreads={thread_count}", f"--memory-limit={memory_size}", "--no-dashboard"]
        self._command += worker_arguments
        plan = self._client.submit(self._dataset, self._command, dry_run=True, **self._job_options).last_status
        agents = sorted(self._client.session.config.agents, key=lambda agent: agent.site != plan.site)
        defaults = {"protocol": "tls", "port": 0, "security": security, "dashboard_address": "localhost:0"}
        defaults["host"] = get_ip(*split_address(agents[0].address))  # type: ignore[no-untyped-call]
        resources = {"nthreads": thread_count} | ({"memory_limit": memory_size} if memory_size else {})
        super().__init__(  # type: ignore[no-untyped-call]
            scheduler={"cls": Scheduler, "options": defaults | dict(scheduler_options or {})},
            worker={"cls": self._create_worker, "options": resources},
            security=security,
            name=self._job_options["label"],
        )
        self.scheduler: Scheduler
        self.scheduler.add_plugin(_ConnectionObserver(self._handle_connection))
        self.scale(options.get("workers") or 0)  # type: ignore[no-untyped-call]

    def _create_worker(self, scheduler_address: str, name: Hashable, **resources: object) -> _WorkerJob:
        """`resources` are in the worker's specification only for `scale(cores=, memory=)`."""
        self._worker_jobs[name] = _WorkerJob(scheduler_address, name, self)
        return self._worker_jobs[name]

    def _submit_worker(self, scheduler_address: str, name: Hashable) -> Job:
        return self._client.submit(
            self._dataset, [*self._command, f"--name={name}", scheduler_address], **self._job_options
        )

    def _handle_connection(self, name: Hashable) -> None:
        if worker := self._worker_jobs.get(name):
            worker.has_connected = True

    def close(self, timeout: float | None = None) -> Any:
        result = super().close(timeout)
        failures, self._failures = self._failures, []
        if failures:
            raise ReservationRevokedError(f"a Dask worker may have missed data: {failures[0]}")
        return result


def _list_security_variables(security: Security) -> dict[str, str]:
    names = ("TLS__CA_FILE", "TLS__WORKER__CERT", "TLS__WORKER__KEY", "TLS__CLIENT__CERT", "TLS__CLIENT__KEY")
    values = {name: str(getattr(security, name.lower().replace("__", "_"))) for name in (*names, "REQUIRE_ENCRYPTION")}
    return {f"DASK_DISTRIBUTED__COMM__{name}": value for name, value in values.items()}
