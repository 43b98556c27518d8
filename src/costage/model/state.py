"""The replicated control state. Brokers and agents apply the same log of deltas, and so hold equal copies."""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from costage.model.errors import AccessDeniedError, InternalError
from costage.model.file_table import FileTable
from costage.model.identity import Identity
from costage.model.jobs import Job, JobPlan, JobStatus, RecallCharge, TaskCompletion, TaskGrant
from costage.model.paths import OUTPUT_ROOT
from costage.model.records import (
    PROVISIONAL_GENERATION_BASE,
    ArchiveStatus,
    ClusterMap,
    ClusterVersion,
    Dataset,
    DiscardedResult,
    ExpiryNotice,
    FailedRecall,
    FileFailure,
    GroupDirectory,
    HistoryGap,
    Maintenance,
    MeasuredCost,
    Output,
    PendingOutput,
    Recall,
    RecallCompletion,
    RecallDeferral,
    Receipt,
    Recovery,
    Removal,
    RemovedContent,
    Replica,
    ReplicaRemoval,
    Restripe,
    Server,
    SharedPaths,
    Silence,
    StaleCatalog,
    Timer,
    Upload,
    UserPolicy,
)
from costage.model.segments import Archival, CatalogSegment, OutputTombstone, Purge
from costage.model.striping.geometry import Layout
from costage.model.tape_writes import TapeRequest, TapeWrite
from costage.model.tasks import add_finished_tasks
from costage.model.versions import BASE_VERSION, find_required_version

Change = (
    Archival
    | ArchiveStatus
    | CatalogSegment
    | ClusterVersion
    | Dataset
    | DiscardedResult
    | ExpiryNotice
    | FailedRecall
    | FileFailure
    | GroupDirectory
    | HistoryGap
    | Job
    | JobPlan
    | JobStatus
    | Layout
    | Maintenance
    | Silence
    | Timer
    | MeasuredCost
    | Output
    | OutputTombstone
    | PendingOutput
    | Purge
    | Recall
    | RecallCharge
    | RecallCompletion
    | RecallDeferral
    | Receipt
    | Recovery
    | Removal
    | RemovedContent
    | Replica
    | ReplicaRemoval
    | Restripe
    | Server
    | SharedPaths
    | StaleCatalog
    | TapeRequest
    | TapeWrite
    | TaskCompletion
    | TaskGrant
    | Upload
    | UserPolicy
)

Observer = Callable[[Change | None, Change | None], None]
"""Receives the old and the new record after each change; None means absent. It must not apply changes."""


COUNTER_NAMES = (
    "sequence",
    "epoch",
    "time",
    "next_file_id",
    "next_job_id",
    "next_layout_id",
    "next_generation",
    "next_segment_index",
    "emptied_at",
    "recovered_at",
)


def get_record_key(record: msgspec.Struct) -> Any:
    """A table's key is its record's first field."""
    return getattr(record, record.__struct_fields__[0])


def get_layout_shape(layout: Layout) -> tuple[str, int, int, int]:
    return layout.site, layout.data_count, layout.parity_count, len(layout.rows)


class Delta(msgspec.Struct, frozen=True):
    """A batch of changes that commits atomically."""

    sequence: int
    epoch: int
    time: float
    changes: list[Change]


class ClusterState:
    def __init__(self) -> None:
        self.sequence = 0
        self.epoch = 0
        self.time = 0.0
        self.next_file_id = 0
        self.next_job_id = 1
        self.next_layout_id = 1
        self.next_generation = 1
        self.next_segment_index = 0
        self.emptied_at = 0.0
        """When a broker started without any state."""
        self.recovered_at = 0.0
        """When a broker last continued from an earlier state."""
        self.files = FileTable()
        self.cluster_versions: dict[str, ClusterVersion] = {}
        self.segments: dict[str, CatalogSegment] = {}
        self.stale_catalogs: dict[str, StaleCatalog] = {}
        self.measured_costs: dict[str, MeasuredCost] = {}
        self.datasets: dict[str, Dataset] = {}
        self.servers: dict[str, Server] = {}
        self.maintenances: dict[str, Maintenance] = {}
        self.layouts: dict[int, Layout] = {}
        self.restripes: dict[int, Restripe] = {}
        self.recalls: dict[int, Recall] = {}
        self.recall_charges: dict[str, RecallCharge] = {}
        self.recall_deferrals: dict[int, RecallDeferral] = {}
        self.failed_recalls: dict[int, FailedRecall] = {}
        self.file_failures: dict[int, FileFailure] = {}
        self.uploads: dict[int, Upload] = {}
        self.receipts: dict[int, Receipt] = {}
        self.recoveries: dict[int, Recovery] = {}
        self.history_gaps: dict[int, HistoryGap] = {}
        self.archive_statuses: dict[str, ArchiveStatus] = {}
        self.removed_contents: dict[int, RemovedContent] = {}
        self.pending_outputs: dict[int, PendingOutput] = {}
        self.outputs: dict[str, Output] = {}
        self.group_directories: dict[str, GroupDirectory] = {}
        self.expiry_notices: dict[str, ExpiryNotice] = {}
        self.tape_requests: dict[int, TapeRequest] = {}
        self.tape_writes: dict[str, TapeWrite] = {}
        self.silences: dict[str, Silence] = {}
        self.timers: dict[str, Timer] = {}
        self.discarded_results: dict[int, DiscardedResult] = {}
        self.shared_paths: dict[str, SharedPaths] = {}
        self.user_policies: dict[str, UserPolicy] = {}
        self.jobs: dict[int, Job] = {}
        self.job_statuses: dict[int, JobStatus] = {}
        self.job_plans: dict[int, JobPlan] = {}
        self.task_grants: dict[int, TaskGrant] = {}
        self.output_tombstones: dict[str, OutputTombstone] = {}
        self.purges: dict[str, Purge] = {}
        self.observers: list[Observer] = []
        # By record class name. A record refers only to records of earlier tables.
        self.tables: dict[str, dict[Any, Any]] = {
            "ClusterVersion": self.cluster_versions,
            "CatalogSegment": self.segments,
            "StaleCatalog": self.stale_catalogs,
            "MeasuredCost": self.measured_costs,
            "Purge": self.purges,
            "Dataset": self.datasets,
            "Server": self.servers,
            "Maintenance": self.maintenances,
            "Layout": self.layouts,
            "Restripe": self.restripes,
            "Recall": self.recalls,
            "RecallCharge": self.recall_charges,
            "RecallDeferral": self.recall_deferrals,
            "FailedRecall": self.failed_recalls,
            "FileFailure": self.file_failures,
            "Upload": self.uploads,
            "Receipt": self.receipts,
            "Recovery": self.recoveries,
            "HistoryGap": self.history_gaps,
            "ArchiveStatus": self.archive_statuses,
            "RemovedContent": self.removed_contents,
            "PendingOutput": self.pending_outputs,
            "Output": self.outputs,
            "OutputTombstone": self.output_tombstones,
            "GroupDirectory": self.group_directories,
            "ExpiryNotice": self.expiry_notices,
            "TapeRequest": self.tape_requests,
            "TapeWrite": self.tape_writes,
            "DiscardedResult": self.discarded_results,
            "Silence": self.silences,
            "Timer": self.timers,
            "SharedPaths": self.shared_paths,
            "UserPolicy": self.user_policies,
            "Job": self.jobs,
            "JobPlan": self.job_plans,
            "TaskGrant": self.task_grants,
            "JobStatus": self.job_statuses,
        }

    def check_ban(self, identity: Identity) -> None:
        if not identity.is_service and (policy := self.user_policies.get(identity.user)) and policy.ban_reason:
            raise AccessDeniedError(f"access denied: {identity.user} is banned: {policy.ban_reason}")
        if not identity.is_privileged and (path := f"{OUTPUT_ROOT}/{identity.user}") in self.group_directories:
            raise AccessDeniedError(f"access denied: the user {identity.user} needs another name: a group has {path}")

    def apply_delta(self, delta: Delta) -> None:
        self.sequence, self.epoch, self.time = delta.sequence, delta.epoch, delta.time
        for change in delta.changes:
            self.apply(change)

    def apply(self, change: Change) -> None:
        """Every change is idempotent, so a log may be replayed over checkpoint pages that already contain it."""
        old: Change | None = None
        new: Change | None = change
        match change:
            case Replica():
                old = self.files.get_replica(change.file_id, change.site)
                self.files.put_replica(change)
                if change.generation < PROVISIONAL_GENERATION_BASE:
                    self.next_generation = max(self.next_generation, change.generation + 1)
            case ReplicaRemoval():
                old, new = self.files.get_replica(change.file_id, change.site), None
                self.files.remove_replica(change.file_id, change.site)
            case RecallCompletion():
                self.files.set_recall_time(change.file_id, change.completed_at)
            case TaskCompletion():
                old = new = status = self.job_statuses.get(change.job_id)
                if status:
                    new = self.job_statuses[change.job_id] = add_finished_tasks(status, [change.task_index])
            case Removal() | Archival():
                if isinstance(change, Removal) and change.record_type == "Output":
                    self.apply(OutputTombstone(str(change.key)))
                old, new = self.tables[change.record_type].pop(change.key, None), None
            case _:
                table, key = self.tables[type(change).__name__], get_record_key(change)
                old = table.get(key)
                table[key] = change
                self._advance_counters(change)
        if old is not None or new is not None:
            for observer in self.observers:
                observer(old, new)

    def replace_with(self, target: "ClusterState") -> None:
        """Become equal to `target` through ordinary changes, so that the observers' indexes stay valid."""
        for layout in list(self.layouts.values()):
            # Another history may have given the id to an unrelated layout, which no ordinary change does.
            if get_layout_shape(layout) != get_layout_shape(target.layouts.get(layout.layout_id, layout)):
                for replica in self.files.iterate_replicas(layout.site):
                    if replica.layout_id == layout.layout_id:
                        self.apply(ReplicaRemoval(replica.file_id, replica.site))
                for restripe in list(self.restripes.values()):
                    if restripe.replica.layout_id == layout.layout_id:
                        self.apply(Archival("Restripe", restripe.generation))
                self.apply(Archival("Layout", layout.layout_id))
        for name, table in self.tables.items():
            for key, record in target.tables[name].items():
                if table.get(key) != record:
                    self.apply(record)
            if table is self.layouts:
                for change in self.files.iterate_changes_to(target.files):
                    self.apply(change)
        for name, table in reversed(self.tables.items()):
            for key in [key for key in table if key not in target.tables[name]]:
                self.apply(Archival(name, key))
        for name in COUNTER_NAMES:
            setattr(self, name, getattr(target, name))

    def _advance_counters(self, change: Change) -> None:
        match change:
            case Job():
                self.next_job_id = max(self.next_job_id, change.job_id + 1)
            case Layout():
                self.next_layout_id = max(self.next_layout_id, change.layout_id + 1)
            case Restripe():
                self.next_generation = max(self.next_generation, change.generation + 1)
            case CatalogSegment():
                self.next_file_id = max(self.next_file_id, change.first_file_id + change.file_count)
                self.next_segment_index = max(self.next_segment_index, change.index + 1)
            case Upload() | Output():
                self.next_file_id = max(self.next_file_id, change.file_id + 1)
            case Recovery():
                if change.lost_since:
                    self.recovered_at = max(self.recovered_at, change.started_at)
                else:
                    self.emptied_at = change.started_at
                for name in ("next_generation", "next_job_id", "next_layout_id"):
                    setattr(self, name, max(getattr(self, name), getattr(change, name)))

    @property
    def cluster_version(self) -> int:
        return self.cluster_versions[""].version if self.cluster_versions else BASE_VERSION

    def check_version(self, changes: Iterable[Change]) -> None:
        """A follower of the previous release would stop at an unknown record, and drop an unknown field."""
        for change in changes:
            if (version := find_required_version(change, self.cluster_version)) > self.cluster_version:
                raise InternalError(f"{change!r} needs cluster version {version}, not {self.cluster_version}")

    @property
    def archive_status(self) -> ArchiveStatus:
        return self.archive_statuses.get("") or ArchiveStatus()

    @property
    def may_await_restore(self) -> bool:
        """Whether a backup may yet bring the catalog that the cached pieces belong to."""
        return bool(self.emptied_at) and not any(segment.file_count for segment in self.segments.values())

    def list_unsearched_servers(self) -> tuple[str, ...]:
        return tuple(sorted({name for recovery in self.recoveries.values() for name in recovery.pending_servers or ()}))

    def is_generation_under_recovery(self, generation: int) -> bool:
        return any(recovery.follows_generation(generation) for recovery in self.recoveries.values())

    def is_generation_lost(self, generation: int) -> bool:
        ranges = (each for recovery in self.recoveries.values() for each in recovery.list_lost_generations())
        return any(start <= generation < end for start, end in ranges)

    def is_generation_settled(self, generation: int) -> bool:
        """Return whether no later delta can create a replica of `generation`.

        A piece of a settled generation that has no replica was tombstoned, or its upload can never commit.
        """
        if self.is_generation_under_recovery(generation):
            return False
        if generation >= PROVISIONAL_GENERATION_BASE:
            return self.time >= generation - PROVISIONAL_GENERATION_BASE
        return generation < self.next_generation

    def build_cluster_map(self, layout_ids: Iterable[int]) -> ClusterMap:
        layouts = {layout_id: self.layouts[layout_id] for layout_id in layout_ids}
        sites = {layout.site for layout in layouts.values()}
        servers = self.servers.items() if sites else ()
        return ClusterMap(layouts, {name: server for name, server in servers if server.site in sites})
