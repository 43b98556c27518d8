"""Places the recalls of readers without a job, and the recalls that lost their destination."""

import itertools

import numpy as np

from costage.broker.context import BrokerContext
from costage.model.disk_monitor import describe_slow_disk
from costage.model.errors import QuotaExceededError, UsageError
from costage.model.identity import Identity
from costage.model.paths import is_output_path
from costage.model.placement import is_scattered
from costage.model.records import FileInfo, Recall, Replica, ReplicaState, Server
from costage.model.state import Change
from costage.model.striping.geometry import Layout
from costage.model.units import format_duration, format_size
from costage.protocol.api.stage_api import StageFiles, StagingEstimate
from costage.protocol.api.user_api import MAX_LOCATE_PATH_COUNT
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.cache.eviction import RECALLABLE, UNNEEDED, UNPINNED, UNRETAINED, Allowance
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.staging import Stager, list_contents
from costage.scheduler.tape.estimate import TapeEstimate
from costage.scheduler.tape.queue import CartridgeLoad, TapeQueue, get_cartridge
from costage.scheduler.tape.quotas import RecallQuotas

_COPY_BATCH_SIZE = 100
MAX_FILL_COUNT = 8
"""The fills for readers without a job that a site has at once. They share its disks and links with those of jobs."""


class BestEffortStager:
    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaColumns,
        tape: TapeQueue,
        space: SpacePlanner,
        stager: Stager,
        quotas: RecallQuotas,
    ) -> None:
        self._context, self._index, self._tape = context, index, tape
        self._space, self._stager, self._quotas = space, stager, quotas
        self._unchecked_ids: set[int] | None = None
        """The files whose recalls may lack a destination; None for all."""
        self._fill_ids: dict[str, list[int]] = {}
        self._context.state.observers.append(self._observe_change)
        stager.copy_replicas = self.copy_replicas

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        is_tombstone = (
            isinstance(new, Replica) and new.state is ReplicaState.DELETING and self._index.is_recalling[new.file_id]
        )
        is_unplaced = isinstance(new, Recall) and (
            self._index.damaged[new.file_id] or not self._stager.get_destination(new)
        )
        if isinstance(new, Server | Layout):
            self._unchecked_ids = None
        elif isinstance(new, Replica | Recall) and (is_tombstone or is_unplaced) and self._unchecked_ids is not None:
            self._unchecked_ids.add(new.file_id)

    def stage_files(self, now: float, identity: Identity, request: StageFiles) -> list[StagingEstimate]:
        if len(request.file_ids) > MAX_LOCATE_PATH_COUNT:
            raise UsageError(
                f"{len(request.file_ids)} files exceed the limit of {MAX_LOCATE_PATH_COUNT} in one request"
            )
        quotas = self._quotas
        files = self._context.namespace.get_files(request.file_ids)
        self._index.extend_columns(max(files, default=0))
        if request.should_copy:
            site = self._context.config.get_site(request.site or "").name
            filling_ids = {key for key, file in files.items() if self._start_fill(now, identity, file, site)}
            return [StagingEstimate(f"a copy to {site}" * (key in filling_ids)) for key in request.file_ids]
        file_ids = np.array(list(files), np.int64)
        cold_files = [
            files[file_id]
            for file_id in file_ids[self._index.find_cold_files(file_ids) & ~self._index.is_deferred[file_ids]].tolist()
            if file_id not in self._context.state.file_failures and not is_output_path(files[file_id].path)
        ]
        for file in files.values():
            identity.require_stat(file.path)
        for file in cold_files:
            identity.require_stage(file.path)
        cold_size = sum(file.size for file in cold_files)
        if quotas.find_user_time(now, identity.user, cold_size) > now:
            raise QuotaExceededError(
                f"{cold_files[0].path}: the read {quotas.describe_excess(identity.user, cold_size)}"
            )
        self._index.use_times[file_ids] = now
        self._stager.keep_transfers(files)
        obstacles = self._recall_files(now, identity.user, cold_files, request.site)
        tape = TapeEstimate(now, self._context.config.tape, self._tape)
        estimates = {
            file_id: obstacles.get(file_id) or self._estimate_wait(now, files[file_id], tape)
            for file_id in file_ids[self._index.get_reachable(file_ids) == 0].tolist()
        }
        return [estimates.get(file_id, StagingEstimate("")) for file_id in request.file_ids]

    def _start_fill(self, now: float, identity: Identity, file: FileInfo, site: str) -> bool:
        """Copy a cached file to `site` without evicting any retained one, and return whether it is on its way."""
        identity.require_read(file.path)
        index, bit = self._index, self._index.site_bits[site]

        def is_filling(file_id: int) -> bool:
            return bool((index.incomplete[file_id] ^ index.damaged[file_id] | index.pending[file_id]) & bit)

        fill_ids = self._fill_ids[site] = list(filter(is_filling, self._fill_ids.get(site, ())))
        index.use_times[file.file_id] = max(index.use_times[file.file_id], now)
        if (
            not (is_filling(file.file_id) or index.sealed[file.file_id] & bit)
            and len(fill_ids) < MAX_FILL_COUNT
            and index.get_reachable(np.array([file.file_id]))[0]
            and site in self._list_sites(now, site)
            and self.request_spare_replicas(now, site, [file], Allowance())
        ):
            fill_ids.append(file.file_id)
        return is_filling(file.file_id)

    def _list_sites(self, now: float, first_site: str | None) -> list[str]:
        """Return the writable sites in order of the round trip from `first_site`."""
        layouts = self._context.servers.list_output_layouts(self._context.config, first_site, 0)
        sites = [layout.site for layout in layouts if self._context.is_site_reachable(now, layout.site)]
        return sorted(sites, key=self._context.is_tape_path_slow)

    def _request_replicas(
        self, now: float, site: str, files: list[FileInfo], allowance: Allowance = UNRETAINED
    ) -> bool:
        """Request a replica of each of `files` if `site` has the space for all of them."""
        space, stager, index = self._space.cache, self._stager, self._index
        filling = index.get_filling(np.array([file.file_id for file in files], np.int64))
        if new_files := list(itertools.compress(files, filling & index.site_bits[site] == 0)):
            demand = space.compute_demand(site, list_contents(new_files)) + stager.compute_pending_demand(site)
            if space.select_victims(now, site, demand, allowance) is None:
                return False
        stager.request_replicas(now, site, files, allowance)
        return True

    def request_spare_replicas(
        self, now: float, site: str, files: list[FileInfo], allowance: Allowance = UNRETAINED
    ) -> bool:
        """Like `_request_replicas`, but only in space that no queued job has claimed."""
        size = sum(file.size for file in files)
        if size > self._space.get_spare_size(site) or not self._request_replicas(now, site, files, allowance):
            return False
        self._space.use_spare_size(site, size)
        return True

    def _get_recall_limit(self, site: str) -> float:
        return self._context.config.best_effort_fraction * self._space.cache.estimate_capacity(site)

    def _find_limit_time(self, now: float, user: str, site: str, size: int) -> float:
        return self._quotas.find_best_effort_time(now, user, site, size, self._get_recall_limit(site))

    def _recall_files(
        self, now: float, user: str, files: list[FileInfo], reader_site: str | None
    ) -> dict[int, StagingEstimate]:
        """Start the recalls of cold files, and return what each of the remaining files waits for."""
        sites = self._list_sites(now, reader_site)
        for allowance, site in itertools.product((UNRETAINED, UNNEEDED), sites):
            files = files and self._recall_to_site(now, user, files, site, allowance)
        return {file.file_id: self._describe_obstacle(now, user, file, sites) for file in files}

    def _recall_to_site(
        self, now: float, user: str, files: list[FileInfo], site: str, allowance: Allowance
    ) -> list[FileInfo]:
        """Return the files that do not fit. It bisects, as each space check is linear in the pending replicas."""
        size = sum(file.size for file in files)
        # The limit admits an oversized file when it is the only one, but must not admit an oversized batch.
        is_allowed = len(files) == 1 or size <= self._get_recall_limit(site)
        if (
            is_allowed
            and self._find_limit_time(now, user, site, size) <= now
            and self.request_spare_replicas(now, site, files, allowance)
        ):
            self._quotas.charge_recalls(now, user, {file.file_id: file.size for file in files}, site)
            return []
        if len(files) == 1:
            return files
        halves = files[: len(files) // 2], files[len(files) // 2 :]
        return [file for half in halves for file in self._recall_to_site(now, user, half, site, allowance)]

    def _describe_obstacle(self, now: float, user: str, file: FileInfo, sites: list[str]) -> StagingEstimate:
        config = self._context.config
        limit_times = [time for site in sites if (time := self._find_limit_time(now, user, site, file.size)) > now]
        capacities = [
            sum(server.capacity for server in config.servers if server.site == site.name) for site in config.sites
        ]
        largest_capacity = max([*capacities, *map(self._context.space.get_capacity, self._index.site_bits)])
        if file.size > largest_capacity:
            raise QuotaExceededError(
                f"{file.path}: {format_size(file.size)} exceed the largest cache, {format_size(largest_capacity)}"
            )
        text = f"{format_size(file.size)} of cache space for its recall from tape"
        if limit_times:
            text += f" (reads outside jobs may fill {config.best_effort_fraction:.0%} of a cache in a recall window)"
        return StagingEstimate(text, min(limit_times) - now if limit_times else None)

    def _estimate_wait(self, now: float, file: FileInfo, tape: TapeEstimate) -> StagingEstimate:
        config = self._context.config
        if self._index.is_deferred[file.file_id]:
            text = "the end of its recall window, because its disk copy was evicted from a full cache"
            return StagingEstimate(text, max(float(self._index.retention_ends[file.file_id]) - now, 0))
        if is_scattered(self._context.state.files.list_replicas(file.file_id)):
            return StagingEstimate("a repair from the damaged copies at several sites")
        if self._index.sealed[file.file_id] or is_output_path(file.path):
            timeout = format_duration(config.server_lost_timeout)
            return StagingEstimate(f"unreachable block servers, which count as lost after {timeout}")
        if not self._tape.get_drives(now):
            return StagingEstimate(
                f"a tape drive (0 of {len(config.movers)} movers are reachable with a working drive)"
            )
        if (recall := self._context.state.recalls.get(file.file_id)) and recall.mover in self._context.slow_movers:
            return StagingEstimate(f"a recall from tape, but {describe_slow_disk(recall.mover)}")
        end = max(tape.estimate_ends({get_cartridge(file): CartridgeLoad(file.size, 0)}, {}), default=now)
        return StagingEstimate(f"a recall of {format_size(file.size)} from tape", max(end - now, 0))

    def copy_replicas(
        self, now: float, source_site: str, file_ids: list[int], allowance: Allowance = UNRETAINED
    ) -> None:
        """Request a replica at another site for the next batch of those files that have no transfer under way."""
        index, all_ids = self._index, np.array(file_ids, np.int64)
        idle_ids = all_ids[(index.get_filling(all_ids) | index.pending[all_ids]) & index.get_live_mask() == 0].tolist()
        sites = self._list_sites(now, source_site)
        for file in self._context.namespace.get_files(itertools.islice(idle_ids, _COPY_BATCH_SIZE)).values():
            for site in sites:
                is_candidate = not index.sealed[file.file_id] & index.site_bits[site]
                if is_candidate and self.request_spare_replicas(now, site, [file], allowance):
                    break

    def redirect_recalls(self, now: float) -> None:
        """Give a new destination to each recall whose replica was discarded or cannot be sealed at present."""
        if (file_ids := self._unchecked_ids) == set():
            return
        recalls = [
            recall
            for file_id, recall in self._context.state.recalls.items()
            if (file_ids is None or file_id in file_ids) and not self._stager.has_usable_destination(recall)
        ]
        files = self._context.namespace.get_files(recall.file_id for recall in recalls)
        self._unchecked_ids = {recall.file_id for recall in recalls}
        for recall in recalls:
            # A job requests no replica that is already filling, so that one must also end a recall's buffering.
            if recall.file_id in self._stager.buffered_ids:
                if self._index.incomplete[recall.file_id] and self._stager.redirect_to_existing_replica(recall):
                    self._stager.buffered_ids.remove(recall.file_id)
                continue
            if self._stager.redirect_to_existing_replica(recall) or self._index.pending[recall.file_id]:
                continue
            index, file_id = self._index, recall.file_id
            present = index.sealed[file_id] | index.incomplete[file_id] ^ index.damaged[file_id]
            # The file waits in its spool rather than evict a queued job's data, while any job will release space.
            is_overdue = now > recall.requested_at + self._context.config.server_lost_timeout
            # Only a full spool, which stops its drive, justifies the loss of a queued job's retained files.
            # An admitted job then releases nothing, since it may wait for that drive.
            is_blocking = (
                is_overdue
                and not self._space.has_workers
                and any(
                    stall_time > self._context.config.server_lost_timeout and not self._tape.deferred_ids.get(mover)
                    for mover, stall_time in self._tape.stall_times.items()
                )
            )
            is_stuck = is_blocking or (is_overdue and not self._context.state.job_plans)
            allowances = [UNNEEDED, *[RECALLABLE] * bool(index.pinned[file_id] or is_stuck), *[UNPINNED] * is_blocking]
            for allowance, site in itertools.product(allowances, self._list_sites(now, recall.site)):
                bit = index.site_bits[site]
                # A damaged replica that cannot be replaced yet stays, and is no destination.
                if (
                    not present & bit
                    and self._request_replicas(now, site, [files[file_id]], allowance)
                    and not index.damaged[file_id] & bit
                ):
                    break
