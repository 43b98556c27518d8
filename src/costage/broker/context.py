"""What the parts of the broker's state machine share."""

from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from costage.broker.leader.timers import SILENCE_TIMEOUT as SILENCE_TIMEOUT
from costage.broker.leader.timers import TimerTable
from costage.broker.storage.output_reservations import OutputReservations
from costage.broker.storage.space import SpaceLedger
from costage.model.config import ClusterConfig
from costage.model.identity import Identity
from costage.model.jobs import Job
from costage.model.placement import ServerIndex
from costage.model.records import (
    FileInfo,
    Output,
    Removal,
    Replica,
    ReplicaState,
    Upload,
    UserPolicy,
)
from costage.model.state import Change, ClusterState
from costage.model.striping.geometry import Layout
from costage.protocol.api.service_api import AgentReport
from costage.store.log.environments import EnvironmentCipher
from costage.store.names.access import add_granted_paths
from costage.store.names.namespace import Namespace

_MAX_SPACE_REQUEST_COUNT = 1000
_CHANGE_DECODER = msgspec.msgpack.Decoder(Change)

Handlers = dict[type, Callable[[float, Identity, Any], Any]]


class SpaceRequest(NamedTuple):
    file: Upload | Replica
    is_urgent: bool
    """The repair of an output, for which retained files are evicted too."""


class BrokerContext:
    environment_cipher: EnvironmentCipher
    """Set by the core, since a standby does not need it."""

    def __init__(self, config: ClusterConfig, state: ClusterState, namespace: Namespace, now: float) -> None:
        self.config = config
        self.state = state
        self.namespace = namespace
        self.space = SpaceLedger(state)
        self.servers = ServerIndex(state)
        self.output_reservations = OutputReservations(state)
        self.begin_term(now)

    def begin_term(self, now: float) -> None:
        self.started_at = now
        """When this broker became the leader. A timeout that must outlast that uses `timers`."""
        self.timers = TimerTable(self.state, now)
        self.agent_report_times: dict[str, float] = {}
        self.agent_reports: dict[str, AgentReport] = {}
        """The latest report of each site, from its agent or from a deputy."""
        self.storage_report_times: dict[str, float] = {}
        """When each of `agent_reports` arrived."""
        self.server_return_times: dict[str, float] = {}
        """By site, when a lost server last returned. After an outage of the site, the others are likely to follow."""
        self.mover_report_times: dict[str, float] = {}
        self.slow_movers: dict[str, set[int]] = {}
        """By mover with a slow disk, the ids of the files in its spool, which no other mover may read again."""
        self.space_requests: dict[int, list[SpaceRequest]] = {}
        """By layout id, the outputs that found no space. The scheduler evicts for them and removes the entry."""
        self.save_wait_times: dict[int, float] = {}
        """By job id, when the job last waited for a save. The scheduler removes the entries of ended jobs."""
        self.output_scan_cursors: dict[int, str] = {}
        """By the id of a requeued job, the last path that was searched for the files of earlier attempts."""
        self.changes: list[Change] = []
        self.sent_sequence = 0
        """That of the latest delta whose commit has started."""
        self.record_output_deletion: Callable[[Output, str], None] = lambda output, cause: None
        self.get_archived_sequence: Callable[[], int] = lambda: self.state.sequence
        self.is_tick_overdue: Callable[[], bool] = lambda: False
        """Whether the present tick has used up its CPU time. A simulation has no such clock, and counts work only."""
        self.is_read_only = False
        self.unsaved_environments: dict[bytes, bytes] = {}
        """The etcd entries to commit with `changes`."""

    def apply(self, change: Change) -> None:
        if self.is_read_only:
            raise TypeError(f"only the handler of a ChangeRequest may apply a {type(change).__name__}")
        # A value that followers cannot decode must fail its own request or job, not the whole delta.
        _CHANGE_DECODER.decode(msgspec.msgpack.encode(change))
        self.state.check_version([change])
        self.state.apply(change)
        self.changes.append(change)

    def detach_environment(self, job: Job) -> Job:
        """Return the form of `job` that may enter the state."""
        job, entries = self.environment_cipher.detach_environment(job)
        self.unsaved_environments |= entries
        return job

    @property
    def next_sequence(self) -> int:
        """That of the delta that will contain a change applied now. An earlier one may be in flight."""
        return max(self.state.sequence, self.sent_sequence) + 1

    def take_environments(self) -> dict[bytes, bytes]:
        entries, self.unsaved_environments = self.unsaved_environments, {}
        return entries

    def remove_record(self, record_type: type, key: int | str) -> None:
        self.apply(Removal(record_type.__name__, key))

    def create_replica(self, file: FileInfo | Upload | Replica, layout: Layout, *, is_durable: bool = False) -> Replica:
        """Reserve space for `file`. The caller has checked that it fits, and that the site has no replica of it."""
        assert self.state.files.get_replica(file.file_id, layout.site) is None
        replica = Replica(
            file.file_id,
            layout.site,
            ReplicaState.FILLING,
            self.state.next_generation,
            layout.layout_id,
            file.size,
            file.content_id,
            is_durable,
        )
        self.apply(replica)
        return replica

    def request_space(self, layout: Layout, file: Upload | Replica, *, is_urgent: bool = False) -> None:
        """Have the scheduler evict for `file`, unless the pending deletions free enough space in `layout`."""
        if not self.space.has_space(layout, [file], after_deletions=True, for_output=True):
            requests = self.space_requests.setdefault(layout.layout_id, [])
            is_new = all(other.file.content_id != file.content_id for other in requests)
            if is_new and len(requests) < _MAX_SPACE_REQUEST_COUNT:
                requests.append(SpaceRequest(file, is_urgent))

    def set_replica_state(self, replica: Replica, state: ReplicaState) -> None:
        if replica.state is not state:
            self.apply(replace(replica, state=state))

    def delete_replicas(self, file_id: int) -> None:
        for replica in self.state.files.list_replicas(file_id):
            self.set_replica_state(replica, ReplicaState.DELETING)

    def add_granted_paths(self, identity: Identity) -> Identity:
        return add_granted_paths(self.namespace, self.state, identity)

    def get_user_policy(self, user: str) -> UserPolicy:
        """Return the user's policy, with the configuration's quotas in place of unset ones."""
        policy, config = self.state.user_policies.get(user) or UserPolicy(user), self.config
        return replace(
            policy,
            output_quota=config.output_quota if policy.output_quota is None else policy.output_quota,
            recall_quota=config.recall_quota if policy.recall_quota is None else policy.recall_quota,
            pin_quota=config.pin_quota if policy.pin_quota is None else policy.pin_quota,
        )

    def is_site_reachable(self, now: float, site: str) -> bool:
        """Return whether the site's agent has reported to this broker recently."""
        return now - self.agent_report_times.get(site, -float("inf")) < SILENCE_TIMEOUT

    def is_agent_slow(self, site: str) -> bool:
        return site in self.agent_reports and self.agent_reports[site].is_disk_slow

    def is_tape_path_slow(self, site: str) -> bool:
        """Return whether an agent beside a mover reaches the servers of `site` only slowly."""
        reports = filter(None, (self.agent_reports.get(mover.site) for mover in self.config.movers))
        return any(site in report.slow_sites for report in reports)

    def list_slow_disks(self, now: float) -> tuple[str, ...]:
        agents = [each for each in self.config.agents if self.is_site_reachable(now, each.site)]
        return (
            *sorted(self.servers.slow - self.servers.unavailable),
            *(agent.name for agent in agents if self.is_agent_slow(agent.site)),
            *(name for name in self.slow_movers if self.is_mover_reachable(now, name)),
        )

    def is_storage_managed(self, now: float, site: str) -> bool:
        """Return whether the site's agent, or a deputy, has recently reported on its block servers."""
        return now - self.storage_report_times.get(site, -float("inf")) < SILENCE_TIMEOUT

    def can_replace_replicas(self, now: float, site: str) -> bool:
        """Return whether `site` can take new replicas, and has stopped getting its lost servers back."""
        is_settled = now - self.server_return_times.get(site, -float("inf")) >= self.config.server_lost_timeout
        layouts = self.servers.list_active_layouts(site)
        has_up_layout = any(self.servers.unavailable.isdisjoint(layout.servers) for layout in layouts)
        return is_settled and has_up_layout and self.is_storage_managed(now, site)

    def get_silence_start(self, now: float, process_name: str, report_time: float | None) -> float:
        """`report_time` is that of the latest report of an agent or a mover to this leader."""
        if report_time is not None:
            return report_time
        return now - self.timers.measure_duration(now, f"silence/{process_name}", self.started_at)

    def record_timers(self, now: float) -> None:
        report_times = {agent.name: self.agent_report_times.get(agent.site) for agent in self.config.agents}
        report_times |= {mover.name: self.mover_report_times.get(mover.name) for mover in self.config.movers}
        for name, report_time in report_times.items():
            if report_time is not None and now - report_time < SILENCE_TIMEOUT:
                self.timers.reset_timer(f"silence/{name}")
            else:
                self.timers.measure_duration(now, f"silence/{name}", report_time or self.started_at)
        is_connected = any(self.is_site_reachable(now, site) for site in self.agent_report_times)
        for change in self.timers.collect_changes(now, is_connected=is_connected):
            self.apply(change)

    def measure_site_silence(self, now: float, site: str) -> float:
        name = next((agent.name for agent in self.config.agents if agent.site == site), "")
        return now - self.get_silence_start(now, name, self.agent_report_times.get(site))

    def is_timed_out(self, now: float, process_name: str, silent_since: float) -> bool:
        """Return whether a silent block server or mover counts as lost."""
        maintenance = self.state.maintenances.get(process_name)
        return now - max(silent_since, maintenance.ends_at if maintenance else 0) >= self.config.server_lost_timeout

    def is_mover_reachable(self, now: float, mover: str) -> bool:
        return now - self.mover_report_times.get(mover, -float("inf")) < SILENCE_TIMEOUT
