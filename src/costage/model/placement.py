"""Which layouts take new replicas, and which replicas the servers' present states leave usable."""

import hmac
from collections.abc import Sequence
from functools import partial

from costage.model.config import ClusterConfig
from costage.model.records import Replica, ReplicaState, Server, ServerState
from costage.model.state import Change, ClusterState
from costage.model.striping.geometry import Layout
from costage.model.striping.health import Holding, build_holding, compute_margin, is_recoverable

OUTPUT_SITE_COUNT = 2
MAX_CONTENT_ID_OFFSET = 1 << 20
"""An agent may lower the derived content id of a small output by less than this, to choose its rows."""


def derive_request_key(content_key: bytes, user: str, request_id: str) -> int:
    """Return the 63-bit key of a user's request, which for an upload is its content id. No user can predict it."""
    return int.from_bytes(hmac.digest(content_key, f"request\0{user}\0{request_id}".encode(), "sha256")[:8]) >> 1


def accepts_replicas(server: Server) -> bool:
    return (
        server.state is not ServerState.LOST and server.capacity > 0 and not (server.is_draining or server.write_error)
    )


def is_scattered(replicas: Sequence[Replica]) -> bool:
    """Return whether no replica of the file is whole, but its damaged ones may together have every block."""
    states = [replica.state for replica in replicas if replica.is_readable]
    return len(states) > 1 and ReplicaState.DAMAGED in states and ReplicaState.SEALED not in states


class ServerIndex:
    """Derived from the server and layout tables."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._active_layouts: dict[str, list[Layout]] = {}
        self.hosts: dict[str, str] = {}
        """The failure domain of each server."""
        self.lost: set[str] = set()
        self.unavailable: set[str] = set()
        """Lost or unreachable servers."""
        self.refusing: set[str] = set()
        """Lost servers, and those whose disk refuses writes."""
        self.retired: set[str] = set()
        """Lost or failed servers, whose blocks are rebuilt elsewhere."""
        self.draining: set[str] = set()
        self.slow: set[str] = set()
        self._unwritable: set[str] | None = None
        for server in state.servers.values():
            self._observe_change(None, server)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old or new, Server | Layout):
            self._active_layouts.clear()
            self._unwritable = None
        if isinstance(new, Server):
            self.hosts[new.name] = new.failure_domain
            (self.draining.add if new.is_draining else self.draining.discard)(new.name)
            (self.slow.add if new.is_disk_slow else self.slow.discard)(new.name)
            (self.lost.add if new.state is ServerState.LOST else self.lost.discard)(new.name)
            (self.unavailable.discard if new.is_reachable else self.unavailable.add)(new.name)
            (self.refusing.add if new.name in self.lost or new.write_error else self.refusing.discard)(new.name)
            is_retired = new.state in (ServerState.LOST, ServerState.FAILED)
            (self.retired.add if is_retired else self.retired.discard)(new.name)

    def list_active_layouts(self, site: str) -> list[Layout]:
        """Return the layouts for new replicas at `site`. They share no server; a single server never has parity."""
        if site not in self._active_layouts:
            uncovered = {
                name for name, server in self._state.servers.items() if server.site == site and accepts_replicas(server)
            }
            layouts = self._active_layouts[site] = []
            for _, layout in sorted(self._state.layouts.items(), reverse=True):
                if uncovered.issuperset(layout.servers) and (layout.parity_count or len(layout.servers) == 1):
                    uncovered.difference_update(layout.servers)
                    layouts.append(layout)
        return self._active_layouts[site]

    def is_layout_writable(self, layout: Layout) -> bool:
        """Return whether any file can be sealed in `layout` now."""
        return layout.tolerates_loss(self._get_unwritable_servers())

    def is_layout_fast(self, layout: Layout) -> bool:
        return layout.tolerates_loss(self.unavailable | self.slow)

    def _get_unwritable_servers(self) -> set[str]:
        """Slow servers count as unavailable, unless that leaves outputs too few sites."""
        if self._unwritable is None:
            sites = {layout.site for layout in self._state.layouts.values()} if self.slow else ()
            fast_count = sum(any(map(self.is_layout_fast, self.list_active_layouts(site))) for site in sites)
            self._unwritable = self.unavailable | self.slow if fast_count >= OUTPUT_SITE_COUNT else self.unavailable
        return self._unwritable

    def is_usable_without(self, replica: Replica, servers: set[str]) -> bool:
        """Return whether the replica can be sealed, and read whole, without `servers`."""
        if not servers:
            return True
        layout = self._state.layouts[replica.layout_id]
        return layout.is_readable(replica.content_id, replica.size, servers.intersection(layout.servers))

    def uses_draining_server(self, replica: Replica) -> bool:
        return self.uses_any_server(replica, self.draining)

    def uses_any_server(self, replica: Replica, servers: set[str]) -> bool:
        layout = self._state.layouts[replica.layout_id]
        if servers.isdisjoint(layout.servers):
            return False
        names = layout.count_piece_blocks(replica.content_id, replica.size) or layout.get_row(replica.content_id, 0)
        return not servers.isdisjoint(names)

    def is_replica_reachable(self, replica: Replica) -> bool:
        return self.is_usable_without(replica, self.unavailable)

    def is_replica_writable(self, replica: Replica) -> bool:
        """Return whether writing the replica now would seal it."""
        return self.is_usable_without(replica, self._get_unwritable_servers() | self.refusing)

    def _list_holdings(self, replicas: Sequence[Replica], missing_servers: set[str]) -> list[Holding]:
        layouts = self._state.layouts
        return [
            build_holding(layouts[each.layout_id], each.content_id, each.size, missing_servers) for each in replicas
        ]

    def may_be_recoverable(self, replicas: Sequence[Replica]) -> bool:
        """Return whether a file's readable replicas give every block, if only the lost servers lack theirs."""
        readable = [replica for replica in replicas if replica.is_readable]
        return bool(readable) and is_recoverable(readable[0].size, self._list_holdings(readable, self.lost))

    def estimate_margin(self, replicas: Sequence[Replica]) -> int:
        """Return `compute_margin` for a file's sealed replicas without the retired servers; 0 while it depends on more.

        Only agents know which single blocks await their repair, so those count as present.
        """
        if not (sealed := [replica for replica in replicas if replica.state is ReplicaState.SEALED]):
            return 0 if is_scattered(replicas) else -1
        return max(compute_margin(sealed[0].size, self._list_holdings(sealed, self.retired)), 0)

    def list_output_layouts(self, config: ClusterConfig, writer_site: str | None, content_id: int) -> list[Layout]:
        """Return one writable layout of each site, fast ones first, and then by the round trip from `writer_site`."""
        layouts = []
        for site in sorted((site.name for site in config.sites), key=partial(config.get_distance, writer_site)):
            if candidates := list(filter(self.is_layout_writable, self.list_active_layouts(site))):
                layouts.append(candidates[(content_id >> 32) % len(candidates)])
        return sorted(layouts, key=self.is_layout_fast, reverse=True) if self.slow else layouts
