"""Keeps each site's layouts in step with its servers."""

from collections import Counter

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.reasons import WaitCause
from costage.broker.names.quotas import compute_undrained_output_size, get_free_output_size
from costage.model.jobs import JobState
from costage.model.placement import accepts_replicas
from costage.model.records import ReplicaState, Server, ServerState
from costage.model.state import Change
from costage.model.striping.domains import (
    Protection,
    assess_protection,
    build_layout,
    choose_shape,
    choose_stripes_per_row,
    divide_servers,
    replace_server,
)
from costage.model.striping.geometry import Layout
from costage.scheduler.admission.calendars import Resource
from costage.scheduler.admission.capacity import CapacityForecast

_MIN_CAPACITY_GAIN = 1.15
_BALANCED_HOST_COUNT = 5
"""The hosts that the widest stripes need."""


def _is_leaving(server: Server) -> bool:
    """A failed disk may still be readable, so its cells move as in a drain."""
    return server.is_draining or server.state is ServerState.FAILED


class LayoutManager:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._forecast = CapacityForecast(context)
        self._changed_sites = {server.site for server in context.state.servers.values()}
        self.draining_sites: set[str] = set()
        """The sites where a draining or failed server may have cells left to move."""
        self._moved_sequences = {site.name: context.state.sequence for site in context.config.sites}
        """By site, the latest delta that may have moved cells."""
        self.moved_generations = dict.fromkeys(self._moved_sequences, context.state.next_generation)
        """By site, the first generation that was created after that move. Earlier ones may be written to old cells."""
        self._current_inputs: dict[int, object] = {}
        """By layout id, the capacities and hosts for which it was last found current."""
        context.state.observers.append(self._observe_change)
        for site in sorted(self._changed_sites):
            self._create_layouts(site)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Server):
            self._changed_sites.add(new.site)

    def handle_tick(self, now: float) -> None:
        context = self._context
        for site in sorted(self._changed_sites):
            # Nothing can be rebuilt at a site that no agent reaches, and its servers may all return.
            if context.is_storage_managed(now, site):
                self._changed_sites.remove(site)
                for server in self._list_servers(site):
                    if server.state is ServerState.LOST:
                        self._move_cells(now, server)
                    elif _is_leaving(server):
                        self.draining_sites.add(site)
                self._create_layouts(site)
        for site in sorted(self.draining_sites):
            if context.is_storage_managed(now, site):
                self._continue_drain(now, site)
        for layout in list(context.state.layouts.values()):
            if not context.space.count_replicas(layout.layout_id) and not self._is_needed(layout):
                context.remove_record(Layout, layout.layout_id)
                self._current_inputs.pop(layout.layout_id, None)

    def list_drain_blocking_jobs(self, site: str) -> list[int]:
        """Return the ids of the admitted jobs whose booked rate needs the draining servers of `site`."""
        state = self._context.state
        ceiling = self._forecast.get_ceilings().get(Resource(WaitCause.BANDWIDTH, site), 0.0)
        rates = {key: rate for key, plan in state.job_plans.items() if (rate := plan.source_rates.get(site))}
        running_ids = {key for key in rates if state.job_statuses[key].state is JobState.RUNNING}
        # Admission books within the ceiling, so only jobs from before the drain can exceed it.
        is_overbooked = round(sum(map(rates.__getitem__, running_ids)) - ceiling) > 0
        return sorted(key for key in rates if round(rates[key] - ceiling) > 0 or (is_overbooked and key in running_ids))

    def list_space_blocking_jobs(self) -> list[int]:
        """Return the ids of the admitted jobs whose reserved output space needs the draining servers."""
        context = self._context
        jobs = map(context.state.jobs.__getitem__, context.state.job_plans)
        if not (
            sizes := {job.job_id: size for job in jobs if (size := context.output_reservations.get_unused_size(job))}
        ):
            return []
        is_short = compute_undrained_output_size(context) < min(sum(sizes.values()), get_free_output_size(context))
        return sorted(sizes) if is_short else []

    def _is_needed(self, layout: Layout) -> bool:
        active_layouts = self._context.servers.list_active_layouts(layout.site)
        return layout.site in self._changed_sites or any(active is layout for active in active_layouts)

    def _list_servers(self, site: str) -> list[Server]:
        return [server for _, server in sorted(self._context.state.servers.items()) if server.site == site]

    def _get_configured_data_count(self, site: str) -> int | None:
        # The servers of a site that was removed from the configuration keep their records.
        return next((item.data_count for item in self._context.config.sites if item.name == site), None)

    def _create_layouts(self, site: str) -> None:
        context = self._context
        capacities = {server.name: server.capacity for server in self._list_servers(site) if accepts_replicas(server)}
        hosts, data_count = context.servers.hosts, self._get_configured_data_count(site)
        layouts = list(filter(self._is_current, context.servers.list_active_layouts(site)))
        groups = [] if self._is_division_unsafe(layouts, capacities) else [layout.servers for layout in layouts]
        if uncovered := set(capacities).difference(*groups):
            # Joining the smallest group keeps a new server from forming a layout of its own, without parity.
            groups.sort(key=len)
            uncovered.update(*groups[:1])
            if Counter(map(hosts.get, uncovered)).most_common(1)[0][1] > len(uncovered) / _BALANCED_HOST_COUNT:
                uncovered.update(*groups)  # A new host's disks would dominate their layouts.
            for group in divide_servers({name: capacities[name] for name in uncovered}, hosts):
                context.apply(
                    build_layout(context.state.next_layout_id, site, group, hosts=hosts, data_count=data_count)
                )

    def _is_division_unsafe(self, layouts: list[Layout], capacities: dict[str, int]) -> bool:
        """Layouts from different outages may together cover all servers, although each lies on one host."""
        hosts = self._context.servers.hosts
        if len(layouts) < 2:
            return False
        best = min(self._compute_protection(layouts[0].site, group) for group in divide_servers(capacities, hosts))
        return any(best.exceeds(assess_protection(layout, hosts)) for layout in layouts)

    def _compute_protection(self, site: str, capacities: dict[str, int]) -> Protection:
        """Return what a new layout of the servers in `capacities` would survive."""
        shape = choose_shape(capacities, self._context.servers.hosts, self._get_configured_data_count(site))
        return Protection(shape.parity_count, shape.host_limit <= shape.parity_count)

    def _is_current(self, layout: Layout) -> bool:
        """Return whether a new layout of the same servers would be no better, as it is for one of format 1."""
        context, hosts = self._context, self._context.servers.hosts
        capacities = {name: context.state.servers[name].capacity for name in layout.servers}
        if (inputs := (capacities, list(map(hosts.get, capacities)))) != self._current_inputs.get(layout.layout_id):
            shape = choose_shape(capacities, hosts, self._get_configured_data_count(layout.site))
            best = self._compute_protection(layout.site, capacities)
            if best.exceeds(assess_protection(layout, hosts)) or layout.stripes_per_row < choose_stripes_per_row(
                capacities
            ):
                return False
            # After a disk's loss, a stripe that needs every host equally is limited by the smallest one.
            is_too_wide = shape.data_count < layout.data_count
            if is_too_wide and shape.data_capacity > _MIN_CAPACITY_GAIN * context.space.estimate_capacity(layout):
                return False
            self._current_inputs[layout.layout_id] = inputs
        return True

    def _continue_drain(self, now: float, site: str) -> None:
        """Move the cells of one draining server, once the site is whole, so that parity covers the move."""
        report = self._context.agent_reports[site]
        if report.pending_repair_count or report.sequence < self._moved_sequences[site]:
            return
        leaving = list(filter(_is_leaving, self._list_servers(site)))
        movable = leaving
        if self.list_drain_blocking_jobs(site) or self.list_space_blocking_jobs():
            movable = [server for server in leaving if server.state is ServerState.FAILED]
        if not any(self._move_cells(now, server) for server in movable):
            if movable != leaving:
                return
            self.draining_sites.remove(site)
        self._create_layouts(site)

    def _move_cells(self, now: float, source: Server) -> bool:
        """Give the cells of `source` to other servers in the rows that parity can rebuild; return whether any moved.

        Every other row keeps the server's name, so that its blocks are found if it returns.
        """
        context, has_moved = self._context, False
        capacities = {
            server.name: server.capacity
            for server in self._list_servers(source.site)
            if server.state is ServerState.UP and accepts_replicas(server)
        }
        other_unavailable = context.servers.unavailable - {source.name}
        for layout in list(context.state.layouts.values()):
            if layout.parity_count and source.name in layout.servers:
                pairs = zip(
                    layout.rows,
                    replace_server(layout, source.name, capacities, context.servers.hosts).rows,
                    strict=True,
                )
                rows = tuple(
                    new_row if len(other_unavailable.intersection(row)) < layout.parity_count else row
                    for row, new_row in pairs
                )
                moved, is_urgent = replace(layout, rows=rows), source.name in context.servers.retired
                if rows != layout.rows and (is_urgent or self._has_space_for_move(now, layout, moved)):
                    context.apply(moved)
                    has_moved, self._moved_sequences[source.site] = True, context.next_sequence
                    self.moved_generations[source.site] = context.state.next_generation
        return has_moved

    def _has_space_for_move(self, now: float, layout: Layout, moved: Layout) -> bool:
        """Return whether evictions and copies to other sites can make room. Otherwise a drain restripes what fits."""
        context = self._context
        if (occupancy := context.space.compute_occupancy_after_move(layout, moved)) <= 1:
            return True
        total_size, retained_size = self._sum_replica_sizes(now, layout.site)
        excess_size = retained_size - total_size / occupancy
        for site in [each.name for each in context.config.sites if each.name != layout.site]:
            if excess_size > 0:
                capacity = sum(map(context.space.estimate_capacity, context.servers.list_active_layouts(site)))
                excess_size -= max(capacity - self._sum_replica_sizes(now, site)[1], 0)
        return excess_size <= 0

    def _sum_replica_sizes(self, now: float, site: str) -> tuple[int, int]:
        """Return the size of all replicas at `site`, and that of its outputs and retained files."""
        context, total_size, retained_size = self._context, 0, 0
        for columns in context.state.files.iterate_columns(site):
            recall_times = context.state.files.get_recall_times(columns["file_id"])
            is_retained = columns["is_durable"] | (recall_times + context.config.recall_window > now)
            is_retained &= columns["state"] != ReplicaState.DELETING.value
            total_size += int(columns["size"].sum())
            retained_size += int(columns["size"][is_retained].sum())
        return total_size, retained_size
