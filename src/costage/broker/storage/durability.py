"""Keeps every saved output sealed at two sites, and seals a cached file whose blocks are scattered over sites."""

import contextlib
import heapq
import itertools
from typing import NamedTuple

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.storage.replicas import ReplicaTracker
from costage.broker.storage.restriping import RestripeManager, has_source
from costage.model.errors import UnavailableError
from costage.model.placement import OUTPUT_SITE_COUNT, is_scattered
from costage.model.records import Replica, ReplicaState, Server, ServerState, Upload, UploadState
from costage.model.state import Change
from costage.model.striping.geometry import Layout
from costage.protocol.api.admin_api import EndangeredOutput

_REPAIR_BATCH_SIZE = 100
_SCAN_PAGE_COUNT = 200
_MAX_LISTED_OUTPUT_COUNT = 20
_MAX_STATUS_CHECK_COUNT = 5000
"""The queued outputs that one request for the status examines."""


class _Shortfall(NamedTuple):
    sealed_count: int
    repair_status: str


def choose_output_layouts(
    context: BrokerContext, file: Upload | Replica, candidates: list[Layout], count: int
) -> list[Layout]:
    """Return the first `count` candidates that have space for `file` now, and request evictions for a shortfall."""
    chosen: list[Layout] = []
    full: list[Layout] = []
    for layout in candidates:
        if len(chosen) < count and file.size <= get_output_allowance(context, layout.site):
            (chosen if context.space.has_space(layout, [file], for_output=True) else full).append(layout)
    if len(chosen) < count:
        for layout in full:
            context.request_space(layout, file)
    return chosen


def get_output_allowance(context: BrokerContext, site: str, *, with_lost_servers: bool = False) -> int:
    """Return the further output bytes that `site` may take."""
    capacity = context.space.get_data_capacity(site, with_lost_servers=with_lost_servers)
    return int(capacity * context.config.output_fraction) - context.space.output_footprints[site]


class OutputRepairer:
    def __init__(self, context: BrokerContext, tracker: ReplicaTracker, restripes: RestripeManager) -> None:
        self._context = context
        self._tracker = tracker
        self._restripes = restripes
        self._uploading_file_ids = {
            upload.file_id for upload in context.state.uploads.values() if upload.state is UploadState.OPEN
        }
        self._pending_file_ids: dict[int, None] = {}
        """Outputs to examine, in turn."""
        self._damaged_file_ids: dict[int, None] = {}
        """The same for cached files. They have a queue of their own, so that they delay no output."""
        self._checked_file_ids: set[int] = set()
        """The scattered files that the presently lost servers leave recoverable."""
        self._damage_scan = (
            sorted(page["file_id"][page["state"] == ReplicaState.DAMAGED.value].tolist())
            for page in context.state.files.iterate_columns()
        )
        self.under_replicated_file_ids: dict[int, _Shortfall] = {}
        self._scan = context.state.files.iterate_irregular_outputs(OUTPUT_SITE_COUNT)
        self._is_scanning = True
        servers = context.state.servers.values()
        for site in sorted({each.site for each in servers if each.is_draining or each.state is ServerState.FAILED}):
            self._queue_outputs(site)
        context.state.observers.append(self._observe_change)

    def _queue_outputs(self, site: str) -> None:
        pages = self._context.state.files.iterate_columns(site, 1)
        self._is_scanning = True
        self._scan = itertools.chain(
            self._scan, (sorted(page["file_id"][page["is_durable"]].tolist()) for page in pages)
        )

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.is_durable:
            self._pending_file_ids[new.file_id] = None
        elif isinstance(new, Replica) and new.state is ReplicaState.DAMAGED:
            self._damaged_file_ids[new.file_id] = None
        elif isinstance(old, Server) and isinstance(new, Server):
            self._checked_file_ids.clear()
            # Replicas on failed disks stay sealed, so no change of theirs would queue them.
            servers = self._context.servers
            is_retiring = new.state is not old.state and new.name in servers.retired and servers.retired != servers.lost
            if is_retiring or new.is_draining > old.is_draining:
                self._queue_outputs(new.site)
        elif isinstance(new, Upload):
            if new.state is UploadState.OPEN:
                self._uploading_file_ids.add(new.file_id)
            else:
                self._uploading_file_ids.discard(new.file_id)

    def handle_tick(self, now: float) -> None:
        pages = list(itertools.islice(self._scan, _SCAN_PAGE_COUNT))
        self._is_scanning = len(pages) == _SCAN_PAGE_COUNT
        self._pending_file_ids.update(dict.fromkeys(itertools.chain(*pages)))
        # A new leader first hears which sites are reachable.
        if now - self._context.started_at < SILENCE_TIMEOUT:
            return
        for file_id in list(itertools.islice(self._pending_file_ids, _REPAIR_BATCH_SIZE)):
            shortfall = None if file_id in self._uploading_file_ids else self._repair_output(now, file_id)
            del self._pending_file_ids[file_id]
            if shortfall:
                self.under_replicated_file_ids[file_id] = shortfall
                self._pending_file_ids[file_id] = None
            else:
                self.under_replicated_file_ids.pop(file_id, None)
        self._damaged_file_ids.update(dict.fromkeys(next(self._damage_scan, ())))
        for file_id in list(itertools.islice(self._damaged_file_ids, _REPAIR_BATCH_SIZE)):
            del self._damaged_file_ids[file_id]
            self._repair_cached_file(now, file_id)
        for replica in self._tracker.stalled_replicas[:_REPAIR_BATCH_SIZE]:
            replicas = self._context.state.files.list_replicas(replica.file_id)
            if not any(each.state is ReplicaState.FILLING and self._is_progressing(now, each) for each in replicas):
                self._add_replica(now, [replica], [], is_durable=False)

    def has_unexamined_outputs(self) -> bool:
        """Return whether `under_replicated_file_ids` may lack an output."""
        queued_count = len(self._pending_file_ids) - len(self.under_replicated_file_ids)
        if self._is_scanning or self._tracker.is_scanning or queued_count > _MAX_STATUS_CHECK_COUNT:
            return True
        file_ids = self._pending_file_ids.keys() - self.under_replicated_file_ids.keys() if queued_count else set()
        return any(map(self._lacks_replica, file_ids - self._uploading_file_ids))

    def _lacks_replica(self, file_id: int) -> bool:
        replicas = self._context.state.files.list_replicas(file_id)
        states = [each.state for each in replicas if each.is_durable and each.state is not ReplicaState.DELETING]
        return bool(states) and states.count(ReplicaState.SEALED) < OUTPUT_SITE_COUNT

    def list_endangered_outputs(self) -> list[EndangeredOutput]:
        context, shortfalls = self._context, self.under_replicated_file_ids
        file_ids = heapq.nsmallest(_MAX_LISTED_OUTPUT_COUNT, shortfalls, key=lambda key: shortfalls[key].sealed_count)
        outputs = []
        # The status must not depend on the catalog, which may be loading.
        with contextlib.suppress(UnavailableError):
            for file_id, file in context.namespace.get_files(file_ids).items():
                replicas = context.state.files.list_replicas(file_id)
                sites = [replica.site for replica in replicas if replica.state is ReplicaState.SEALED]
                margin = context.servers.estimate_margin(replicas)
                outputs.append(EndangeredOutput(file.path, sites, margin, shortfalls[file_id].repair_status))
        return sorted(outputs, key=lambda output: (len(output.sites), output.failure_margin, output.path))

    def _load_replicas(self, file_id: int) -> list[Replica]:
        """Return the file's replicas. Where the lost servers alone make it unrecoverable, no agent need say so."""
        files = self._context.state.files
        replicas = files.list_replicas(file_id)
        if not is_scattered(replicas):
            self._checked_file_ids.discard(file_id)
        elif file_id in self._checked_file_ids or self._context.servers.may_be_recoverable(replicas):
            self._checked_file_ids.add(file_id)
        else:
            self._tracker.mark_unrecoverable(file_id)
            return files.list_replicas(file_id)
        return replicas

    def _is_progressing(self, now: float, replica: Replica) -> bool:
        return self._context.is_storage_managed(now, replica.site) and self._context.servers.is_replica_writable(
            replica
        )

    def _repair_cached_file(self, now: float, file_id: int) -> None:
        replicas = [replica for replica in self._load_replicas(file_id) if replica.state is not ReplicaState.DELETING]
        if is_scattered(replicas) and not any(replica.is_durable for replica in replicas):
            self._damaged_file_ids[file_id] = None
            if not any(self._is_progressing(now, replica) for replica in replicas):
                self._add_replica(now, replicas, [], is_durable=False)

    def _repair_output(self, now: float, file_id: int) -> _Shortfall | None:
        """Take the next step, and return None if the output is sealed at two sites or was removed."""
        context = self._context
        replicas = [replica for replica in self._load_replicas(file_id) if replica.state is not ReplicaState.DELETING]
        if not any(replica.is_durable for replica in replicas):
            return None
        lasting = list(filter(self._is_lasting, replicas))
        sealed = [replica for replica in lasting if replica.state is ReplicaState.SEALED]
        sealed.sort(key=lambda replica: (not replica.is_durable, not context.servers.is_replica_reachable(replica)))
        required = sealed[:OUTPUT_SITE_COUNT]
        # An unreachable replica may be destroyed, so it releases no other one.
        is_safe = len(required) == OUTPUT_SITE_COUNT and (
            all(map(context.servers.is_replica_reachable, required))
            or all(replica in required for replica in replicas if replica.is_durable)
        )
        for replica in lasting:
            if len(required) < OUTPUT_SITE_COUNT and replica not in required and self._is_progressing(now, replica):
                required.append(replica)
        for replica in replicas:
            is_durable = replica in required or (replica.is_durable and not is_safe)
            if is_durable != replica.is_durable:
                context.apply(replace(replica, is_durable=is_durable))
        if is_safe:
            return None
        if len(required) < OUTPUT_SITE_COUNT and not self._add_replica(now, replicas, required, is_durable=True):
            status = "its repair waits for a reachable site with space"
        else:
            status = "it is being repaired"
        return _Shortfall(len(sealed), status) if has_source(replicas) else _Shortfall(-1, "it waits for a lost server")

    def _add_replica(self, now: float, replicas: list[Replica], required: list[Replica], *, is_durable: bool) -> bool:
        """Start a replica beside `required`, at a new site or in a new layout. Return whether one is under way."""
        context, file = self._context, replicas[0]
        stranded = [
            replica
            for replica in replicas
            if replica.is_readable
            and replica not in required
            and not context.servers.is_usable_without(replica, context.servers.retired)
        ]
        sealed = [replica for replica in replicas if replica.state is ReplicaState.SEALED and replica not in stranded]
        # A drain moves an output that is still safe, so it gets neither retained files' space nor more than the limit.
        is_drain = len(sealed) >= OUTPUT_SITE_COUNT
        is_urgent = is_durable and not is_drain and has_source(replicas)
        layouts = [
            layout
            for layout in context.servers.list_output_layouts(context.config, file.site, file.content_id)
            if not context.state.files.get_replica(file.file_id, layout.site)
            and context.is_storage_managed(now, layout.site)
            and not (is_drain and file.size > get_output_allowance(context, layout.site))
        ]
        layouts.sort(key=lambda layout: file.size > get_output_allowance(context, layout.site))
        for layout in layouts:
            if context.space.has_space(layout, [file], for_output=True):
                context.create_replica(file, layout, is_durable=is_durable)
                return True
        if any(context.space.has_space(each, [file], after_deletions=True, for_output=True) for each in layouts):
            return False
        stranded = [replica for replica in stranded if context.can_replace_replicas(now, replica.site)]
        for replica in stranded:
            self._restripes.start_restripes(replica.site, [replica], is_urgent=is_urgent)
            if self._is_restriping(replica) and self._restripes.is_advancing(now, replica.site):
                return True
        for layout in layouts:
            context.request_space(layout, file, is_urgent=is_urgent)
        if any(map(context.servers.is_replica_reachable, sealed)):
            self._free_space(now, stranded)
        return False

    def _is_restriping(self, replica: Replica) -> bool:
        restripe = self._restripes.restripes[replica.site].get(replica.file_id)
        return restripe is not None and restripe.replica.state is ReplicaState.FILLING

    def _free_space(self, now: float, replicas: list[Replica]) -> None:
        """Delete a damaged replica that its site cannot restripe, as for lack of space. Another site has the file."""
        for replica in replicas:
            if replica.is_damaged and not self._restripes.is_advancing(now, replica.site):
                return self._context.set_replica_state(replica, ReplicaState.DELETING)

    def _is_lasting(self, replica: Replica) -> bool:
        """Return whether the replica's site keeps the output once its draining and failed servers have stopped."""
        context = self._context
        is_intact = replica.state is ReplicaState.SEALED and context.servers.is_usable_without(
            replica, context.servers.lost
        )
        if is_intact and not context.servers.is_usable_without(replica, context.servers.retired):
            return False
        if not context.servers.uses_draining_server(replica):
            return True
        layouts = context.servers.list_active_layouts(replica.site)
        capacity = sum(map(context.space.estimate_capacity, layouts))
        can_restripe = context.space.output_sizes[replica.site] + replica.size < capacity
        has_parity = all(layout.parity_count for layout in layouts)
        return can_restripe and (has_parity or context.servers.is_usable_without(replica, context.servers.draining))
