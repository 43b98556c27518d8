"""The site agent process."""

import asyncio
import contextlib
import functools
import logging
import time
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from costage.agent.attempts import AttemptGate
from costage.agent.bulk_stat import stat_paths
from costage.agent.compute.pilot_server import PilotServer
from costage.agent.compute.requests import SiteJobRequests
from costage.agent.compute.runner import JobRunner
from costage.agent.leases import LeaseKeeper
from costage.agent.lookups import PEER_TIMEOUT, LookupService
from costage.agent.monitoring.routes import Monitor
from costage.agent.monitoring.telemetry import SiteMeter
from costage.agent.monitoring.usage import UsageRecorder
from costage.agent.read_leases import ReadLeases
from costage.agent.readers import ReservationReaders
from costage.agent.reporter import Reporter
from costage.agent.slow_sites import SlowSites
from costage.agent.small_outputs import SmallOutputWriter
from costage.agent.storage.deputies import MultiSiteReconciler
from costage.agent.storage.driver import StorageDriver
from costage.agent.uploads import UploadIssuer
from costage.model.config import ClusterConfig, ProcessConfig, load_config
from costage.model.disk_monitor import DiskMonitor
from costage.model.errors import UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobState
from costage.model.records import Output
from costage.protocol.api import admin_api, job_api, stage_api, tape_api, upload_api, usage_api, user_api
from costage.protocol.api.monitoring_api import GetHealth, GetSiteTelemetry
from costage.protocol.api.mover_api import AllocateSendRates
from costage.protocol.api.service_api import AgentReply, AgentReport
from costage.protocol.api.worker_api import WatchReservation
from costage.protocol.auth.capabilities import RequestClass, load_authority
from costage.protocol.auth.tls import create_client_context
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.rpc.async_client import BrokerClient
from costage.protocol.rpc.base import BrokerRequest, GetIdentity, GetRevision, ReplyT, Request, list_request_types
from costage.protocol.rpc.conditions import Revision
from costage.protocol.rpc.server import RequestHandler, RpcServer, current_token
from costage.store.log.follower import StateFollower
from costage.transfer.pool import ConnectionPool

FORWARD_TIMEOUT = 5.5
"""Covers a broker failover, and ends before the client gives up on this agent."""
CONFIG_POLL_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class AgentService:
    def __init__(
        self, config: ClusterConfig, config_path: Path, process: ProcessConfig, follower: StateFollower
    ) -> None:
        security_directory, state = config.security_directory, follower.state
        authority = load_authority(security_directory)
        self._config_path = config_path
        self._address = process.address
        self._site = process.site
        self._disk = DiskMonitor(process.data_directory)
        self._has_caught_up = follower.has_caught_up
        self._pool = ConnectionPool(
            process.site, authority.issue_service_capability(process.name), create_client_context(security_directory)
        )
        output_capability = authority.issue_service_capability(process.name, RequestClass.RESERVED_WRITE)
        self._output_pool = ConnectionPool(
            process.site, output_capability, create_client_context(security_directory), config.servers
        )
        self._broker = BrokerClient(follower.peers.client, [broker.address for broker in config.brokers])
        self._read_leases = ReadLeases(follower, self._broker)
        self._reconciler = MultiSiteReconciler(config, process.site, state)
        self._leases = LeaseKeeper(config, follower, authority, self._pool)
        self._reconciler.defer_deletion = self._leases.defer_deletion
        self._reporter = Reporter(state, self._broker, self._pool, self._build_report, self._handle_broker_reply)
        handle_step = self._reporter.may_have_facts.set
        self._storage = StorageDriver(self._reconciler, self._pool, handle_step)
        self._jobs = JobRunner(
            config,
            config_path,
            process,
            follower,
            TokenIssuer(security_directory),
            handle_step,
            lambda *arguments: lookups.locate_job_inputs(*arguments),
        )
        follower.listeners += self._jobs.has_work.set, self._storage.has_work.set
        lookups: LookupService = LookupService(
            config,
            follower,
            self._broker,
            authority,
            self._jobs.reservations,
            self._reconciler.get_observed_rates,
            self._leases,
            self._read_leases,
        )
        slow_sites = self._slow_sites = SlowSites(config, state, self._pool)
        uploads = self._uploads = UploadIssuer(config, follower, self._output_pool, slow_sites)
        self._small_outputs = SmallOutputWriter(config, follower, self._output_pool, self._get_revision, slow_sites)
        self._readers = ReservationReaders(state, Path(process.data_directory, "readers"))
        self._job_requests = SiteJobRequests(self._jobs, follower, self._readers)
        gate = self._gate = AttemptGate(follower, self._jobs, self._handle_request)
        self._meter = SiteMeter(
            config,
            process,
            self._reconciler,
            self._jobs.job_rates,
            lambda: self._follower.is_etcd_reachable,
            slow_sites.list_sites,
        )
        self._usage = UsageRecorder(config, process, follower, self._pool, self._reconciler.find_file_id)
        monitor = Monitor(lambda: self._jobs.config, follower, self._broker, gate)
        self._follower = follower
        self._handlers: dict[type, RequestHandler] = {
            **dict.fromkeys(_list_broker_requests(), lambda identity, request: self._forward_request(request)),
            **follower.handlers,
            **self._job_requests.handlers,
            job_api.GetJob: self._get_job,
            job_api.ReleaseReservation: self._release_reservation,
            AllocateSendRates: self._allocate_send_rates,
            GetHealth: monitor.get_health,
            GetIdentity: lambda identity, request: asyncio.sleep(0, identity),
            GetRevision: self._fetch_revision,
            GetSiteTelemetry: self._meter.get_telemetry,
            usage_api.GetUsageTotals: self._usage.get_totals,
            usage_api.ListFileUsage: self._usage.list_records,
            user_api.StatPath: lookups.stat_path,
            user_api.StatPaths: functools.partial(stat_paths, lookups.stat_path),
            user_api.ListDirectory: lookups.list_directory,
            user_api.ListLevels: lookups.list_directory,
            user_api.GetArchiveVersion: lookups.get_archive_version,
            user_api.ListUnfinishedResults: lookups.list_unfinished_results,
            user_api.LocateFiles: lookups.locate_files,
            user_api.RenewLeases: self._leases.renew_leases,
            user_api.ListLeases: self._leases.list_leases,
            upload_api.CheckOutputName: lookups.check_output_name,
            upload_api.CommitUpload: self._commit_upload,
            upload_api.CommitUploads: self._commit_batch,
            upload_api.FinishTask: self._commit_batch,
            upload_api.OpenUpload: functools.partial(uploads.open_upload, forward=self._forward_request),
        }
        self._server = RpcServer(security_directory, self._handlers, gate.handle_request, self._get_revision)
        self._server.application.add_routes(
            [*monitor.routes, *follower.routes, *PilotServer(self._jobs.find_run).routes]
        )

    def _get_revision(self) -> Revision | None:
        """The reply to each report renews it, so a client's first change needs no further round trip to the broker."""
        return self._broker.revisions.get_revision(time.monotonic())

    async def _fetch_revision(self, identity: Identity, request: GetRevision) -> Revision:
        return self._get_revision() or await self._forward_request(request)

    async def _allocate_send_rates(self, identity: Identity, request: AllocateSendRates) -> dict[str, float]:
        rates = await self._storage.allocate_send_rates(identity, request)
        self._slow_sites.start_probes(site for site, demand in request.demands.items() if demand)
        return rates

    async def _commit_upload(self, identity: Identity, request: upload_api.CommitUpload) -> Output:
        if request.replicas:
            return await self._uploads.commit_upload(identity, request, self._forward_request)
        return await self._forward_request(*await self._small_outputs.write_outputs(identity, [request]))

    async def _commit_batch(self, identity: Identity, request: upload_api.CommitBatch[ReplyT]) -> ReplyT:
        commits = await self._small_outputs.write_outputs(identity, request.commits)
        if isinstance(request, upload_api.FinishTask):  # A failure may have been reported during the writes.
            self._gate.require_task_success(identity.job_id or 0, request.task_index)
        return await self._forward_request(replace(request, commits=commits))

    async def _get_job(self, identity: Identity, request: job_api.GetJob) -> job_api.JobView:
        """A caller that learns of the end of its staging expects `stat`, which this agent answers, to show the copy."""
        status = await self._forward_request(request)
        if status.kind is JobKind.STAGE and status.state is JobState.COMPLETED:
            with contextlib.suppress(UnavailableError):
                await self._follower.synchronize(PEER_TIMEOUT)
        return status

    async def _release_reservation(self, identity: Identity, request: job_api.ReleaseReservation) -> job_api.JobView:
        """A release must not overtake a worker's report, or a revoked reservation would end as completed."""
        status = await self._forward_request(job_api.GetJob(request.job))
        if status.kind is JobKind.RESERVE and status.state is JobState.RUNNING:
            identity.require_jobs("cancel", status.user)
            if not await self._job_requests.confirm_readers(status.id):
                return status
        if self._jobs.tracker.has_uncommitted_end(status.id):
            return await self._forward_request(job_api.GetJob(request.job, FORWARD_TIMEOUT, JobState.RUNNING))
        return await self._forward_request(request)

    async def run_forever(self) -> None:
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(self._disk)
            stack.callback(self._pool.close)
            stack.callback(self._output_pool.close)
            stack.push_async_callback(self._server.close)
            await self._server.start(self._address)
            async with asyncio.TaskGroup() as tasks:
                for component in (
                    self._jobs,
                    self._storage,
                    self._reporter,
                    self._meter,
                    self._usage,
                    self._uploads,
                    self._slow_sites,
                    self._small_outputs,
                    self._leases,
                    self._read_leases,
                ):
                    tasks.create_task(component.run_forever())
                tasks.create_task(self._watch_config())
                tasks.create_task(self._readers.run_forever(self._has_caught_up))
                await self._has_caught_up.wait()
                self._reconciler.handle_synchronized()

    async def _handle_request(self, identity: Identity, request: Request[Any]) -> Any:
        if isinstance(request, WatchReservation):
            self._meter.record_progress(identity, request)
        return await self._handlers[type(request)](identity, request)

    async def _forward_request(self, request: Request[ReplyT]) -> ReplyT:
        return await self._broker.forward_request(request, token=current_token.get(), timeout=FORWARD_TIMEOUT)

    def _handle_broker_reply(self, sent_at: float, reply: AgentReply) -> None:
        self._reconciler.handle_broker_reply(sent_at, reply)
        self._jobs.handle_broker_reply()
        self._small_outputs.full_sites = reply.full_sites

    def _build_report(self) -> AgentReport:
        return replace(
            self._reconciler.build_report(),
            jobs=self._jobs.reports,
            leased=self._leases.list_leased_replicas(self._site),
            usable_cpu_count=self._jobs.usable_cpu_count,
            host_memory_size=self._jobs.host_memory_size,
            compute_error=self._jobs.compute_error,
            saved_segment_id=self._follower.saved_segment_id,
            is_disk_slow=self._disk.check_is_slow(),
            slow_sites=self._slow_sites.list_sites(),
        )

    async def _watch_config(self) -> None:
        """Apply new block servers and users without a restart."""
        applied_time = None
        while True:
            await asyncio.sleep(CONFIG_POLL_INTERVAL)
            try:
                if (modified_time := self._config_path.stat().st_mtime_ns) != applied_time:
                    applied_time = modified_time
                    self._jobs.config = load_config(self._config_path)
                    self._reconciler.handle_config(self._jobs.config)
            except (OSError, UsageError) as error:
                _logger.error("keeping the previous configuration: %s", error)


def _list_broker_requests() -> list[type]:
    request_types = list_request_types(admin_api, job_api, stage_api, tape_api, upload_api, user_api)
    return [request_type for request_type in request_types if issubclass(request_type, BrokerRequest)]


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    process = next((agent for agent in config.agents if agent.name == name), None)
    if process is None:
        raise UsageError(f"{config_path} has no agent named {name!r}")
    async with StateFollower(config, process) as follower:
        await AgentService(config, config_path, process, follower).run_forever()
