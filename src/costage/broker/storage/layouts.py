"""Keeps each site's layouts in step with its servers."""

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.layout import MAX_SERVER_COUNT, Layout, build_layout, replace_server
from costage.model.placement import accepts_replicas
from costage.model.records import Server, ServerState
from costage.model.state import Change


class LayoutManager:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._changed_sites = {server.site for server in context.state.servers.values()}
        context.state.observers.append(self._observe_change)
        for site in sorted(self._changed_sites):
            self._create_layouts(site)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Server):
            self._changed_sites.add(new.site)

    def handle_tick(self, now: float) -> None:
        context = self._context
        for site in sorted(self._changed_sites):
            # Without its agent nothing can be written or rebuilt at a site, and its servers may all return.
            if context.is_site_reachable(now, site):
                self._changed_sites.remove(site)
                self._replace_servers(site)
                self._create_layouts(site)
        for layout in list(context.state.layouts.values()):
            if not context.space.count_replicas(layout.layout_id) and not self._is_needed(layout):
                context.remove_record(Layout, layout.layout_id)

    def _is_needed(self, layout: Layout) -> bool:
        active_layouts = self._context.servers.list_active_layouts(layout.site, parity=bool(layout.parity_count))
        return layout.site in self._changed_sites or any(active is layout for active in active_layouts)

    def _list_servers(self, site: str) -> list[Server]:
        return [server for _, server in sorted(self._context.state.servers.items()) if server.site == site]

    def _create_layouts(self, site: str) -> None:
        context = self._context
        capacities = {server.name: server.capacity for server in self._list_servers(site) if accepts_replicas(server)}
        groups = [layout.servers for layout in context.servers.list_active_layouts(site)]
        if uncovered := set(capacities).difference(*groups):
            # Joining the smallest group keeps a new server from forming a layout of its own, without parity.
            names = sorted(uncovered.union(*sorted(groups, key=len)[:1]))
            group_count = -(-len(names) // MAX_SERVER_COUNT)
            for index in range(group_count):
                group = {name: capacities[name] for name in names[index::group_count]}
                data_count = context.config.get_site(site).data_count
                context.apply(build_layout(context.state.next_layout_id, site, group, data_count=data_count))
        plain_groups = [layout.servers for layout in context.servers.list_active_layouts(site, parity=False)]
        for layout in context.servers.list_active_layouts(site):
            if layout.servers not in plain_groups:
                group = {name: capacities[name] for name in layout.servers}
                context.apply(build_layout(context.state.next_layout_id, site, group, parity=False))

    def _replace_servers(self, site: str) -> None:
        """Move the cells of lost and draining servers, in the rows that parity can rebuild.

        Every other row keeps the server's name, so that its blocks are found if it returns.
        """
        context = self._context
        servers = self._list_servers(site)
        capacities = {
            server.name: server.capacity
            for server in servers
            if server.state is ServerState.UP and accepts_replicas(server)
        }
        for name in (server.name for server in servers if server.state is ServerState.LOST or server.is_draining):
            other_unavailable = context.servers.unavailable - {name}
            for layout in list(context.state.layouts.values()):
                if layout.parity_count and name in layout.servers:
                    pairs = zip(layout.rows, replace_server(layout, name, capacities).rows, strict=True)
                    rows = tuple(new_row if other_unavailable.isdisjoint(row) else row for row, new_row in pairs)
                    if rows != layout.rows:
                        context.apply(replace(layout, rows=rows))
