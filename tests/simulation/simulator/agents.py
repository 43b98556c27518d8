"""The shell around the real `StorageReconciler` and `JobTracker`."""

import contextlib
import functools
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.agent.compute.tracker import JobTracker, RunWorkers
from costage.agent.storage.calls import StartCall
from costage.agent.storage.deputies import MultiSiteReconciler
from costage.agent.storage.provisional import WRITE_TIMEOUT, ProvisionalReplicas, issue_receipt
from costage.model.errors import CostageError, UnavailableError
from costage.model.paths import is_output_path
from costage.model.placement import ServerIndex
from costage.model.records import ReplicaState
from costage.protocol.api.stage_api import StageFiles
from costage.protocol.api.upload_api import CommitUpload
from costage.protocol.block.management import CopyFile, DeletePieces
from costage.store.names.namespace import Namespace
from tests.simulation.simulator.brokers import CONTENT_KEY, SERVICE, TICK_INTERVAL, BrokerClient
from tests.simulation.simulator.content import StoredBlock
from tests.simulation.simulator.kernel import Future, Process, Task
from tests.simulation.simulator.workers import WorkerGroup


@dataclass
class AgentDisk:
    sequence: int = 0
    attempts: dict = field(default_factory=dict)
    is_new: bool = True
    worker_groups: dict = field(default_factory=dict)
    """The job directories, by job id and attempt. A snapshot shares them."""


class Agent(Process):
    def __init__(self, cluster, config):
        super().__init__(cluster, config.name, config.site)
        self.disk = self.create_disk()

    def create_disk(self):
        return AgentDisk()

    def copy_disk(self):
        return AgentDisk(self.disk.sequence, dict(self.disk.attempts), self.disk.is_new, self.disk.worker_groups)

    def replace_disk(self, disk):
        self.cut_power()
        self.disk = disk

    def cut_power(self):
        """The copy of the log is not fsynced, and the local backend's workers run on the agent's machine."""
        self.disk.sequence = self.random.randint(self.disk.sequence // 2, self.disk.sequence)
        for group in self.disk.worker_groups.values():
            group.crash()

    def handle_start(self):
        self.state = None
        Task(self._run_agent())

    async def _run_agent(self):
        cluster, etcd = self.cluster, self.cluster.etcd
        while not (etcd.is_available(self) or self.disk.sequence):
            await self.sleep(1.0)
        self.state = state = cluster.load_state(len(etcd.deltas) if etcd.is_available(self) else self.disk.sequence)
        self._namespace, self._servers = Namespace(cluster.catalog, state), ServerIndex(state)
        self._config = cluster.config
        self._provisional = ProvisionalReplicas(cluster.config, state, self._servers)
        self._reconciler = MultiSiteReconciler(cluster.config, self.site, state)
        self.tracker = JobTracker(self.site, state, self.disk.attempts.values())
        self._broker = BrokerClient(self)
        self._is_synchronized = self._is_step_due = False
        self._job_reports, self._active_groups = (), {}
        self._probes, self._probe_results = {}, {}
        self.call_periodically(TICK_INTERVAL, self._handle_tick)
        self._handle_tick()
        while True:
            interval = self.sleep(0.45)
            report = self._reconciler.build_report()
            report = replace(report, jobs=self._job_reports, probe_results=dict(self._probe_results))
            report = replace(report, is_disk_slow=self.is_disk_slow)
            with contextlib.suppress(UnavailableError):
                sent_at, reply = self.get_time(), await self._broker.call(SERVICE, report)
                self._reconciler.handle_broker_reply(sent_at, reply)
                self._update_probes(reply.probe_servers)
            await interval

    def _update_probes(self, names):
        for name in [name for name in self._probes if name not in names]:
            self._probes.pop(name).cancel()
            self._probe_results.pop(name, None)
        for name in names:
            if name not in self._probes and name in self.state.servers:
                self._probes[name] = Task(self._probe_server(self.cluster.servers[name]))

    async def _probe_server(self, server):
        while True:
            try:
                await self.cluster.network.call(self, server, server.get_status, timeout=2.0)
                self._probe_results[server.name] = True
            except CostageError:
                self._probe_results[server.name] = False
            await self.sleep(60.0 if server.is_removed and not self._probe_results[server.name] else 0.5)

    def _handle_tick(self):
        if self._config is not self.cluster.config:
            self._config = self.cluster.config
            self._reconciler.handle_config(self._config)
        self.follow_log()
        self._step_reconciler()
        for name, keys in self._provisional.take_orphans().items():
            server = self.cluster.servers[name]
            self.cluster.network.call(self, server, server.handle_management, DeletePieces(keys))

    def follow_log(self):
        if self.state is None:
            return
        deltas, state = self.cluster.etcd.deltas, self.state
        is_behind = state.sequence < len(deltas) or not self._is_synchronized
        if is_behind and self.cluster.etcd.is_available(self):
            if len(deltas) - state.sequence > 5 and self.random.random() < 0.3:
                state.replace_with(self.cluster.load_state(len(deltas)))  # The log was trimmed.
            for delta in deltas[state.sequence :]:
                state.apply_delta(delta)
            self.disk.sequence = state.sequence
            if not self._is_synchronized:
                self.tracker.handle_synchronized(may_lack_records=self.disk.is_new)
                self._reconciler.handle_synchronized()
                self._is_synchronized, self.disk.is_new = True, False
            self._request_step()
        self._apply_job_effects()

    def _request_step(self):
        if not self._is_step_due:
            self._is_step_due = True
            self.call_later(0.003, self._step_reconciler)

    def _step_reconciler(self):
        self._is_step_due = False
        for command in self._reconciler.take_commands(self.get_time()):
            # A cancelled call may still take effect, and the reconciler ignores its reply.
            if isinstance(command, StartCall):
                server, request = self.cluster.servers[command.server.name], command.request
                callback = functools.partial(self._handle_reply, command.call_id)
                timeout = 20.0 if isinstance(request, CopyFile) else 6.0
                self.cluster.network.call(
                    self, server, server.handle_management, request, timeout=timeout, callback=callback
                )
        if self._reconciler.has_pending_work:
            self._request_step()

    def _handle_reply(self, call_id, reply):
        self._reconciler.handle_reply(self.get_time(), call_id, reply)
        self._request_step()

    def _apply_job_effects(self):
        for job_id, group in list(self._active_groups.items()):
            if not group.incarnation and self._is_synchronized and self.tracker.is_desired(group.attempt):
                self.disk.worker_groups[job_id, group.attempt.attempt] = group
                job = self.state.jobs[job_id]
                group.launch_workers(job, list(self._namespace.get_files(job.file_ids).values()))
            if not group.is_running and (group.incarnation or self._is_synchronized):
                self.tracker.handle_exit(job_id, self._active_groups.pop(job_id).results)
        effects = self.tracker.take_effects()
        if effects.records:
            self.disk.attempts = {key: value for key, value in (self.disk.attempts | effects.records).items() if value}
        self._job_reports = effects.reports
        for command in effects.commands:
            if isinstance(command, RunWorkers):
                attempt = command.attempt
                group = self.disk.worker_groups.get((attempt.job_id, attempt.attempt))
                self._active_groups[attempt.job_id] = group or WorkerGroup(self.cluster, self.site, attempt)
            elif group := self._active_groups.get(command.job_id):
                group.stop_workers(command.delay)

    def _require_state(self, *, is_current=False):
        if self.state is None or (is_current and not self.cluster.etcd.is_available(self)):
            raise UnavailableError(f"{self.name} has no current state")
        if is_current:
            self.follow_log()

    async def commit_inline(self, identity, request):
        """`request` is a `CommitUpload`, or a `FinishTask` with one."""
        self._require_state()
        (commit,) = [request] if isinstance(request, CommitUpload) else request.commits
        replicas = [] if commit.data is None else await self._write_output(commit.spec)
        commit = replace(commit, data=None, write_receipt=issue_receipt(CONTENT_KEY, identity.user, replicas))
        message = commit if isinstance(request, CommitUpload) else replace(request, commits=(commit,))
        return await self._broker.forward_request(identity, message)

    async def _write_output(self, spec):
        def handle_reply(replica, name, result):
            if not isinstance(result, CostageError):
                replica.synced_servers.add(name)
            if all(replica.is_sealed() for replica in replicas):
                has_ended.set_result()

        if not (revision := self._broker.revisions.get_revision(self.kernel.now)):
            return []
        content_id, has_ended = self.random.getrandbits(63), Future()
        for replica in (
            replicas := self._provisional.place_output(revision.time, spec.site, content_id, spec.size, ())
        ):
            self.cluster.copies.sizes[replica.key.content_id] = spec.size
            for name, numbers in replica.pieces.items():
                blocks = dict.fromkeys(numbers, StoredBlock(spec.size, replica.layout.data_count))
                server, callback = self.cluster.servers[name], functools.partial(handle_reply, replica, name)
                self.cluster.network.call(self, server, server.write_piece, replica.key, blocks, callback=callback)
        self.call_later(WRITE_TIMEOUT if replicas else 0.0, has_ended.set_result)
        await has_ended
        return replicas

    def handle_notice(self, job_id, notice):
        self._require_state()
        self.tracker.handle_notice(job_id, notice)
        self._apply_job_effects()

    def _is_usable(self, replica):
        return replica.state is ReplicaState.SEALED and self._servers.is_replica_reachable(replica)

    async def locate_file(self, identity, path, site):
        """Return the file, its readable replicas, their cluster map, and the record of a failed recall."""
        self._require_state(is_current=is_output_path(path))
        state, file = self.state, self._namespace.get_file(path)
        is_cold = not (is_output_path(path) or any(map(self._is_usable, state.files.list_replicas(file.file_id))))
        if is_cold and file.file_id not in state.file_failures:
            with contextlib.suppress(UnavailableError):
                estimates = await self._broker.call(identity, StageFiles((file.file_id,), site))
                self.kernel.trace(self.name, "stages", file.file_id, estimates)
        replicas = [replica for replica in state.files.list_replicas(file.file_id) if replica.is_readable]
        replicas.sort(key=lambda replica: (not self._is_usable(replica), replica.site != site))
        failure = None if any(map(self._is_usable, replicas)) else state.file_failures.get(file.file_id)
        return file, replicas, state.build_cluster_map(replica.layout_id for replica in replicas), failure
