"""Draining: whether stopping some block servers is safe."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.storage.layouts import LayoutManager
from costage.broker.storage.restriping import RestripeManager
from costage.model.errors import ConflictError, UsageError
from costage.model.file_table import ReplicaColumns
from costage.model.identity import Identity
from costage.model.placement import is_scattered
from costage.model.records import Replica, ReplicaState
from costage.model.state import Change
from costage.protocol.api.admin_api import ContinueDrain, SetDraining

_LAST_COPIES = "last copies within their recall window"
_MAX_HAZARD_COUNT = 2000
"""Bounds the time for which one request blocks the broker."""
_INSPECTION_TIMEOUT = 5.0
"""An agent inspects a replica 2 s after its seal, and then counts it among its pending repairs."""


class DrainMonitor:
    def __init__(
        self,
        context: BrokerContext,
        layouts: LayoutManager,
        restripes: RestripeManager,
        copy_replicas: Callable[[float, str, list[int]], None],
    ) -> None:
        """`copy_replicas(now, site, file_ids)` copies last replicas that their site cannot keep to other sites."""
        self._copy_replicas = copy_replicas
        self._context = context
        self._layouts = layouts
        self._restripes = restripes
        self._changed_at = context.started_at
        self._changed_sequence = context.next_sequence
        self._seals: dict[str, tuple[float, int]] = {}
        """By site, the time and sequence of the latest seal of a replica that may have blocks on a draining server."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        context = self._context
        if (
            context.servers.draining
            and isinstance(new, Replica)
            and new.state is ReplicaState.SEALED
            and not (isinstance(old, Replica) and old.state is ReplicaState.SEALED)
            and (
                new.generation < self._layouts.moved_generations.get(new.site, 0)
                or not context.servers.draining.isdisjoint(context.state.layouts[new.layout_id].servers)
            )
        ):
            sealed_at = max(context.agent_report_times.values(), default=context.started_at)
            self._seals[new.site] = sealed_at, context.next_sequence

    def set_draining(self, now: float, identity: Identity, request: SetDraining) -> list[str]:
        identity.require_admin()
        servers = self._context.state.servers
        for name in request.servers:
            if name not in servers:
                raise UsageError(f"unknown block server {name!r}")
        for name in request.servers:
            if servers[name].is_draining != request.is_draining:
                self._context.apply(replace(servers[name], is_draining=request.is_draining))
                self._changed_at, self._changed_sequence = now, self._context.next_sequence
        return self.continue_drain(now, identity, ContinueDrain(request.servers)) if request.is_draining else []

    def continue_drain(self, now: float, identity: Identity, request: ContinueDrain) -> list[str]:
        identity.require_admin()
        if resumed_names := sorted(set(request.servers) - self._context.servers.draining):
            raise ConflictError(f"the drain has ended: another command resumed {', '.join(resumed_names)}")
        if any(recovery.needs_salvage for recovery in self._context.state.recoveries.values()):
            return ["the servers may have outputs that the control state lacks: run `costage admin salvage`"]
        if self._context.state.recoveries:
            # The servers may hold outputs that have no record yet.
            names = ", ".join(self._context.state.list_unsearched_servers())
            return ["the broker is searching the block servers for outputs" + (names and f", and awaits {names}")]
        sites = sorted({self._context.state.servers[name].site for name in request.servers})
        return [reason for site in sites for reason in self._list_hazards(now, site)]

    def _list_hazards(self, now: float, site: str) -> list[str]:
        context = self._context
        if not context.is_site_reachable(now, site):
            return [f"the agent of {site} is unreachable"]
        report = context.agent_reports[site]
        if now - self._changed_at < SILENCE_TIMEOUT or report.sequence < self._changed_sequence:
            return [f"the agent of {site} has not yet reported on the new layouts"]
        sealed_at, sequence = self._seals.get(site, (0.0, 0))
        if report.sequence < sequence:
            sealed_at, self._seals[site] = now, (now, sequence)
        if now - sealed_at < _INSPECTION_TIMEOUT:
            return [f"the agent of {site} has not yet inspected the newest replicas"]
        if report.pending_repair_count:
            return [f"{report.pending_repair_count} replicas at {site} are being rebuilt"]
        if job_ids := self._layouts.list_drain_blocking_jobs(site):
            return [f"the booked rates of {len(job_ids)} jobs, such as job {job_ids[0]}, need the servers of {site}"]
        if job_ids := self._layouts.list_space_blocking_jobs():
            return [f"the --output-size of {len(job_ids)} jobs, such as job {job_ids[0]}, needs the draining servers"]
        if site in self._layouts.draining_sites:
            return [f"the blocks of the draining servers at {site} are moving, one server at a time"]
        return self._move_replicas(now, site) or self._list_reader_hazards(site)

    def _list_reader_hazards(self, site: str) -> list[str]:
        """A removed or replaced output is not moved, and its agent deletes it as soon as no reader has it open."""
        files, servers = self._context.state.files, self._context.servers
        for columns in files.iterate_columns(site):
            is_deleting = columns["is_durable"] & (columns["state"] == ReplicaState.DELETING.value)
            for file_id in columns["file_id"][is_deleting].tolist():
                replicas = [
                    each for each in files.list_replicas(file_id) if servers.is_usable_without(each, servers.lost)
                ]
                if any(each.site == site for each in replicas) and not any(
                    servers.is_usable_without(each, servers.lost | servers.draining) for each in replicas
                ):
                    return [f"a removed or replaced output on the draining servers of {site} may be open"]
        return []

    def _move_replicas(self, now: float, site: str) -> list[str]:
        """Continue to move the indispensable replicas whose cells could not move, and describe them.

        Parity would replace one stopped server, but only if no other block of the stripe is corrupt.
        """
        context = self._context
        input_file_ids = {
            file_id for job_id in context.state.job_plans for file_id in context.state.jobs[job_id].file_ids
        }
        replicas: defaultdict[str, list[Replica]] = defaultdict(list)
        prefix = ""
        for replica in self._iterate_candidates(now, site, input_file_ids):
            if kind := self._classify_replica(now, replica, input_file_ids):
                if sum(map(len, replicas.values())) == _MAX_HAZARD_COUNT:
                    prefix = "at least "
                    break
                replicas[kind].append(replica)
        sealed = (replica for replica in itertools.chain(*replicas.values()) if replica.state is ReplicaState.SEALED)
        self._restripes.start_restripes(site, sealed)
        if not self._restripes.restripes[site]:
            self._copy_replicas(now, site, [replica.file_id for replica in replicas.get(_LAST_COPIES, ())])
        suffix = f"have blocks on the draining servers of {site}"
        return [f"{prefix}{len(group)} {kind} {suffix}" for kind, group in replicas.items()]

    def _iterate_candidates(self, now: float, site: str, input_file_ids: set[int]) -> Iterator[Replica]:
        """Yield the replicas on draining servers, except the bulk that the file table shows to be dispensable."""
        context, files = self._context, self._context.state.files
        layouts = context.state.layouts.values()
        layout_ids = [layout.layout_id for layout in layouts if not context.servers.draining.isdisjoint(layout.servers)]

        def select_candidates(columns: ReplicaColumns) -> list[int]:
            is_filling = columns["state"] == ReplicaState.FILLING.value
            if not (layout_ids or is_filling.any()):
                return []
            file_ids = columns["file_id"]
            is_candidate = np.isin(columns["layout_id"], layout_ids) & (
                columns["is_durable"]
                | is_filling
                | np.isin(file_ids, list(input_file_ids))
                | (files.get_recall_times(file_ids) + context.config.recall_window > now)
            )
            # A writer that started before cells moved still writes to their former servers.
            is_candidate |= is_filling & (columns["generation"] < self._layouts.moved_generations[site])
            return sorted(file_ids[is_candidate].tolist())

        for file_id in itertools.chain.from_iterable(map(select_candidates, files.iterate_columns(site))):
            replica = files.get_replica(file_id, site)
            if replica and (
                replica.state is ReplicaState.FILLING
                or (replica.is_readable and context.servers.uses_draining_server(replica))
            ):
                yield replica

    def _classify_replica(self, now: float, replica: Replica, input_file_ids: set[int]) -> str:
        """Return what makes the replica indispensable, or an empty string."""
        context = self._context
        if replica.is_durable:
            return "outputs"
        if replica.is_damaged and not context.servers.is_usable_without(replica, context.servers.refusing):
            return _LAST_COPIES if is_scattered(context.state.files.list_replicas(replica.file_id)) else ""
        if replica.file_id in input_file_ids:
            return "inputs of admitted jobs"
        recall_time = context.state.files.get_recall_time(replica.file_id)
        has_other_copy = any(
            other.state is ReplicaState.SEALED
            and context.servers.is_replica_reachable(other)
            and not context.servers.uses_draining_server(other)
            for other in context.state.files.list_replicas(replica.file_id)
        )
        if replica.state is ReplicaState.FILLING:
            return "files in transfer" if has_other_copy or replica.file_id in context.state.recalls else ""
        is_retained = recall_time is not None and now < recall_time + context.config.recall_window
        return _LAST_COPIES if is_retained and not has_other_copy else ""
