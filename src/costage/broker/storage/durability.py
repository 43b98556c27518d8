"""Keeps every saved output sealed at two sites."""

import itertools

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.storage.replicas import ReplicaTracker
from costage.model.layout import Layout
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import Replica, ReplicaState, Server, Upload, UploadState
from costage.model.state import Change

_REPAIR_BATCH_SIZE = 100
_SCAN_PAGE_COUNT = 200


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
    return int(capacity * context.config.output_fraction) - context.space.output_sizes[site]


class OutputRepairer:
    def __init__(self, context: BrokerContext, tracker: ReplicaTracker) -> None:
        self._context = context
        self._tracker = tracker
        self._uploading_file_ids = {
            upload.file_id for upload in context.state.uploads.values() if upload.state is UploadState.OPEN
        }
        self._pending_file_ids: dict[int, None] = {}
        """Outputs to examine, in turn."""
        self.under_replicated_file_ids: set[int] = set()
        self._scan = context.state.files.iterate_irregular_outputs(OUTPUT_SITE_COUNT)
        for site in sorted({context.state.servers[name].site for name in context.servers.draining}):
            self._queue_outputs(site)
        context.state.observers.append(self._observe_change)

    def _queue_outputs(self, site: str) -> None:
        pages = self._context.state.files.iterate_columns(site, 1)
        self._scan = itertools.chain(
            self._scan, (sorted(page["file_id"][page["is_durable"]].tolist()) for page in pages)
        )

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.is_durable:
            self._pending_file_ids[new.file_id] = None
        elif isinstance(old, Server) and isinstance(new, Server) and new.is_draining > old.is_draining:
            self._queue_outputs(new.site)
        elif isinstance(new, Upload):
            if new.state is UploadState.OPEN:
                self._uploading_file_ids.add(new.file_id)
            else:
                self._uploading_file_ids.discard(new.file_id)

    def handle_tick(self, now: float) -> None:
        # A new leader first hears which sites are reachable.
        if now - self._context.started_at < SILENCE_TIMEOUT:
            return
        for file_ids in itertools.islice(self._scan, _SCAN_PAGE_COUNT):
            self._pending_file_ids.update(dict.fromkeys(file_ids))
        for file_id in list(itertools.islice(self._pending_file_ids, _REPAIR_BATCH_SIZE)):
            is_safe = file_id in self._uploading_file_ids or self._repair_output(now, file_id)
            del self._pending_file_ids[file_id]
            if is_safe:
                self.under_replicated_file_ids.discard(file_id)
            else:
                self.under_replicated_file_ids.add(file_id)
                self._pending_file_ids[file_id] = None

    def _repair_output(self, now: float, file_id: int) -> bool:
        """Take the next step, and return whether the output is sealed at two sites or was removed."""
        context = self._context
        all_replicas = context.state.files.list_replicas(file_id)
        replicas = [replica for replica in all_replicas if replica.state is not ReplicaState.DELETING]
        if not any(replica.is_durable for replica in replicas):
            return True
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
            is_progressing = context.is_site_reachable(now, replica.site) and context.servers.is_replica_reachable(
                replica
            )
            if len(required) < OUTPUT_SITE_COUNT and replica not in required and is_progressing:
                required.append(replica)
        for replica in replicas:
            is_durable = replica in required or (replica.is_durable and not is_safe)
            if is_durable != replica.is_durable:
                context.apply(replace(replica, is_durable=is_durable))
        if len(required) < OUTPUT_SITE_COUNT:
            occupied_sites = {replica.site for replica in all_replicas}
            candidates = [
                layout
                for layout in context.servers.list_output_layouts(
                    context.config, replicas[0].site, replicas[0].content_id
                )
                if layout.site not in occupied_sites and context.is_site_reachable(now, layout.site)
            ]
            layouts = choose_output_layouts(context, replicas[0], candidates, OUTPUT_SITE_COUNT - len(required))
            for layout in layouts:
                context.create_replica(replicas[0], layout, is_durable=True)
            if not layouts and any(map(context.servers.is_replica_reachable, sealed)):
                self._vacate_site(now, replicas)
        return is_safe

    def _is_lasting(self, replica: Replica) -> bool:
        """Return whether the replica's site keeps the output once its draining servers have stopped."""
        context = self._context
        if not context.servers.uses_draining_server(replica):
            return True
        capacity = sum(map(context.space.estimate_capacity, context.servers.list_active_layouts(replica.site)))
        can_restripe = context.space.output_sizes[replica.site] + replica.size < capacity
        return can_restripe and context.servers.is_usable_without(replica, context.servers.draining)

    def _vacate_site(self, now: float, replicas: list[Replica]) -> None:
        """Delete a replica that lost servers have damaged. It is the last resort, since they may yet return."""
        context = self._context
        for replica in replicas:
            is_sealable = context.servers.is_usable_without(replica, context.servers.lost)
            if not is_sealable and self._tracker.can_replace_replicas(now, replica.site):
                return context.set_replica_state(replica, ReplicaState.DELETING)
