"""Which copies exist, and which are lost as the promises define it: damaged, or unreachable for the timeout."""

import math

from costage.model.records import Replica, ReplicaState, Server, ServerState
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.content import is_recoverable
from tests.simulation.simulator.invariants import InvariantError

_DETECTION_TIME = 4.0
"""A process that can be reached for this long has been heard: an earlier probe or report has timed out by then."""


class CopyChecker:
    """A copy is named by its site and its piece key."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.sizes = {file.content_id: file.size for file in cluster.files}
        self.impaired = {}
        """The copies of which a fault took a block, as an ordered set."""
        self.lost = set()
        """The impaired copies that were unreadable at some time."""
        self.once_lost = set()
        """The names of the servers that have counted as lost at some time."""
        self._unreachable_times = {}
        self._contact_times = {}
        cluster.state.observers.append(self._observe_change)
        cluster.controller.call_periodically(0.5, self._sample_reachability)

    def _sample_reachability(self):
        cluster, network, now = self._cluster, self._cluster.network, self._cluster.kernel.now
        leader = None if network.error_rate else cluster.find_leader()
        agents = [agent for agent in cluster.agents if leader and network.can_call(agent, leader) and agent.state]
        for process in [*cluster.servers.values(), *cluster.movers]:
            if process.name in cluster.servers:
                is_readable = process.disk_failure != "EIO"
                peers = (agent for agent in agents if is_readable and process.name in agent.state.servers)
            else:
                peers = [leader] if leader else []
            if not any(network.can_call(peer, process) for peer in peers):
                self._unreachable_times[process.name] = now
            elif now - self._unreachable_times.setdefault(process.name, now) > _DETECTION_TIME:
                self._contact_times[process.name] = now - _DETECTION_TIME

    def may_be_lost(self, name):
        silence = self._cluster.kernel.now - self._contact_times.get(name, -math.inf)
        return silence >= self._cluster.config.server_lost_timeout

    def list_pieces(self, site, key, is_usable=lambda server: True):
        servers = self._cluster.list_servers(site)
        return [server.disk.pieces[key] for server in servers if key in server.disk.pieces and is_usable(server)]

    def is_stored(self, site, key, is_usable=lambda server: True):
        return is_recoverable(self.sizes[key.content_id], self.list_pieces(site, key, is_usable))

    def is_scattered(self, file_id, is_usable=lambda server: True):
        """Return whether the file has damaged replicas at several sites, which together give every block."""
        replicas = [replica for replica in self._cluster.state.files.list_replicas(file_id) if replica.is_damaged]
        copies = [(replica.site, PieceKey(replica.content_id, replica.generation)) for replica in replicas]
        pieces = [piece for copy in copies for piece in self.list_pieces(*copy, is_usable)]
        return len(replicas) > 1 and is_recoverable(replicas[0].size, pieces)

    def check_deletion(self, server, key, piece):
        """Only a committed tombstone may cost a replica a block, or an empty output its manifest."""
        state = self._cluster.state
        for replica in state.files.iterate_replicas(server.site):
            if (replica.content_id, replica.generation) == key and replica.state is ReplicaState.SEALED:
                is_needed = server.name in state.layouts[replica.layout_id].get_row(key.content_id, 0)
                if replica.size:
                    was_stored = is_recoverable(replica.size, [piece, *self.list_pieces(server.site, key)])
                    is_needed = was_stored and not self.is_stored(server.site, key)
                if is_needed and not self.detect_loss(server.site, key):
                    raise InvariantError("deleted live piece", f"{server.name} deleted a piece of {replica}")

    def is_counted(self, server):
        record = self._cluster.state.servers.get(server.name)
        return record is None or record.state is not ServerState.LOST

    def record_damage(self, server, keys):
        self.impaired.update(dict.fromkeys((server.site, key) for key in keys))
        for site, key in self.impaired:
            if site == server.site:
                self.detect_loss(site, key, is_new=key in keys)

    def detect_loss(self, site, key, *, is_new=False):
        """Return whether faults have ever made the copy unreadable."""
        copy = site, key
        if copy in self.impaired and (is_new or copy not in self.lost) and not self.is_stored(*copy, self.is_counted):
            self._cluster.kernel.trace("TRUTH: lost", site, key)
            self.lost.add(copy)
            self._cluster.recalls.permit_repeat(key.content_id)
            self._cluster.durability.record_site_failure(site, key.content_id)
        return copy in self.lost

    def _observe_change(self, old, new):
        if isinstance(new, Server) and new.state is ServerState.LOST and old.state is not ServerState.LOST:
            self._cluster.event_counts["lost server"] += 1
            self.once_lost.add(new.name)
            if not self.may_be_lost(new.name):
                raise InvariantError("premature loss", f"{new.name} was reachable within server_lost_timeout")
            server = self._cluster.servers[new.name]
            self.record_damage(server, list(server.disk.pieces))
        elif isinstance(new, Replica) and (old is None or (old.state, old.generation) != (new.state, new.generation)):
            copy = new.site, PieceKey(new.content_id, new.generation)
            self._cluster.event_counts[f"{new.state.name.lower()} replica"] += 1
            if new.state is ReplicaState.SEALED and not (self.is_stored(*copy) or self.detect_loss(*copy)):
                raise InvariantError("false seal", f"the disks have never held all blocks of {new}")
            if old and old.is_damaged and old.generation == new.generation:
                return
            if new.state is ReplicaState.DAMAGED and not new.size:
                row = self._cluster.state.layouts[new.layout_id].get_row(new.content_id, 0)
                if self.list_pieces(*copy, lambda server: server.name in row and self.is_counted(server)) and (
                    not self.detect_loss(*copy)
                ):
                    raise InvariantError("false damage", f"a server that is not lost holds the empty {new}")
                self._cluster.durability.record_site_failure(new.site, new.content_id)
            elif new.state is ReplicaState.DAMAGED:
                for server in self._cluster.list_servers(new.site):
                    if copy[1] in server.disk.pieces and not self.is_counted(server):
                        self.impaired[copy] = None
                # Readers cannot use blocks on former servers. That permits no recall while those blocks exist.
                servers = self._cluster.state.servers
                lost_names = {name for name, server in servers.items() if server.state is ServerState.LOST}
                is_readable = self._cluster.state.layouts[new.layout_id].is_readable(
                    new.content_id, new.size, lost_names
                )
                if not self.detect_loss(*copy) and self.is_stored(*copy) and is_readable:
                    raise InvariantError("false damage", f"the disks hold all blocks of {new}")
                if copy in self.lost:
                    self._cluster.recalls.permit_repeat(new.content_id)
