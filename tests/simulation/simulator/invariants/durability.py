"""Promise 2: an acknowledged output is on disk at two sites, and survives the failure of either."""

from collections import Counter, defaultdict

from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import Output, ReplicaState
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.content import is_recoverable
from tests.simulation.simulator.invariants import InvariantError


class DurabilityChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        self.commits = {}
        """By checksum, which is unique, the commit requests that clients have sent."""
        self._committed_outputs = {}
        self._removal_counts = Counter()
        self.destroyed_outputs = []
        """Those that their owners removed after both sites had lost them."""
        self._failed_sites = defaultdict(set)
        """By content id, the sites that have lost a copy since the output last had two."""
        cluster.state.observers.append(self._observe_change)
        cluster.controller.call_periodically(1.0, self._forget_repaired_failures)

    def record_commit_request(self, commit):
        self.commits[commit.checksum] = commit

    def record_removal_request(self, path):
        self._removal_counts[path] += 1

    def record_site_failure(self, site, content_id):
        self._failed_sites[content_id].add(site)

    def has_double_failure(self, output):
        return len(self._failed_sites[output.content_id]) > 1

    def list_sealed_sites(self, output, is_usable=None):
        copies = self._cluster.copies
        is_usable = is_usable or copies.is_counted
        return [
            replica.site
            for replica in self._cluster.state.files.list_replicas(output.file_id)
            if replica.state is ReplicaState.SEALED
            and replica.is_durable
            and copies.is_stored(replica.site, PieceKey(replica.content_id, replica.generation), is_usable)
        ]

    def _forget_repaired_failures(self):
        for output in self._cluster.state.outputs.values():
            if self._failed_sites[output.content_id] and len(self.list_sealed_sites(output)) >= OUTPUT_SITE_COUNT:
                self._cluster.event_counts["repaired output"] += 1
                self._failed_sites[output.content_id].clear()

    def was_moved_aside(self, output):
        state, directory = self._cluster.state, f"/outputs/{output.owner}/earlier-attempts/{output.job_id}/"
        is_moved = any(
            each.file_id == output.file_id and each.path.startswith(directory) for each in state.outputs.values()
        )
        return is_moved and output.attempt < state.job_statuses[output.job_id].attempt

    def was_moved(self, output):
        return self.was_moved_aside(output) or self._cluster.catalog.get_files([output.file_id])

    def _observe_change(self, old, new):
        if isinstance(old, Output) and new is None and not self.was_moved(old):
            self._removal_counts[old.path] -= 1
            if self._removal_counts[old.path] < 0:
                raise InvariantError("lost name", f"{old.path} was removed more often than requested")
            if self.has_double_failure(old):
                self.destroyed_outputs.append(old)
        if isinstance(new, Output):
            first = self._committed_outputs.setdefault(new.checksum, new)
            if first.file_id != new.file_id:
                raise InvariantError("repeated commit", f"{new} was committed before, as {first}")
            if first is new:
                self._check_copies(self.commits[new.checksum], new)

    def _check_copies(self, commit, output):
        copies = self._cluster.copies
        replicas = commit.replicas or self._cluster.state.files.list_replicas(output.file_id)
        keys = {replica.site: PieceKey(output.content_id, replica.generation) for replica in replicas}
        sites = [site for site, key in keys.items() if copies.is_stored(site, key) or copies.detect_loss(site, key)]
        if len(sites) < OUTPUT_SITE_COUNT:
            raise InvariantError("unsafe commit", f"{output} is on disk only at {sites}")

    def check_acknowledgement(self, commit, output):
        self._cluster.event_counts["saved output"] += 1
        if self._committed_outputs.get(commit.checksum) != output or output.size != commit.spec.size:
            raise InvariantError("uncommitted reply", f"the log lacks the acknowledged {output}")

    def check_deletion(self, server, key, piece):
        """The cluster has deleted `piece`, which must not cost a saved output one of its last two copies."""
        cluster, copies = self._cluster, self._cluster.copies
        for output in cluster.state.outputs.values():
            if output.content_id != key.content_id or copies.is_stored(server.site, key):
                continue
            if not is_recoverable(output.size, [piece, *copies.list_pieces(server.site, key)]):
                continue
            copies.detect_loss(server.site, key)
            sites = self._failed_sites[key.content_id] | {
                other.site
                for other in cluster.list_servers()
                for other_key in other.disk.pieces
                if other_key.content_id == key.content_id and copies.is_stored(other.site, other_key)
            }
            if len(sites) < OUTPUT_SITE_COUNT:
                raise InvariantError("unsafe deletion", f"{server.name} deleted {key}, which leaves {sorted(sites)}")
