"""Restores a backup from any point of a finished run, with the real `BrokerCore`, `LabelWriter` and `PieceSearch`.

They work on copies of the final disks, some of which answer only after their servers are lost. No agent runs meanwhile.
Each restore runs twice: under one leader, and with a failover before each pass and after its listing of the servers.
"""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

from costage.broker.core import BrokerCore
from costage.broker.recovery import labels, names, search
from costage.model.errors import UnavailableError
from costage.model.records import ReplicaRemoval, ReplicaState, UploadManifest
from costage.protocol.admin_api import SetDraining
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import InventoryPage, PieceInfo
from costage.protocol.service_api import AgentReport, ServerHeartbeat
from costage.store import backup
from costage.store.namespace import Namespace
from costage.store.recovery import begin_recovery
from tests.simulation.simulator.brokers import CONTENT_KEY, SERVICE
from tests.simulation.simulator.content import StoredBlock, is_recoverable
from tests.simulation.simulator.invariants import InvariantError


class MockServerAdmin:
    def __init__(self, restore, server):
        if server.name not in restore.reachable_names:
            raise UnavailableError(f"{server.name} does not answer")
        self._restore, self._name, self._disk = restore, server.name, restore.disks[server.name]

    async def describe_pieces(self, keys):
        pieces, manifests, values = self._disk.pieces, self._restore.manifests, self._restore.labels
        return [
            PieceInfo(
                key, sorted(pieces[key]), 0, manifests.get(key.content_id, b""), values.get((self._name, key), b"")
            )
            for key in keys
            if key in pieces
        ]

    async def list_expired_markers(self, start_index):
        return []

    async def list_inventory(self, after_key):
        return InventoryPage("", await self.describe_pieces(sorted(self._disk.pieces)), None)

    async def list_tombstones(self, after_key):
        return [] if after_key else sorted(self._disk.tombstones)

    async def delete_pieces(self, keys):
        self._disk.tombstones |= frozenset(keys)
        for key in keys:
            self._disk.pieces.pop(key, None)

    async def record_tombstones(self, keys):
        self._disk.tombstones |= frozenset(keys)

    async def write_labels(self, values):
        self._restore.labels.update({(self._name, label.key): label.value for label in values})
        return [label.key for label in values if label.key not in self._disk.pieces]

    async def copy_file(self, request):
        content_id, size, disks = request.content_id, request.size, self._restore.disks
        server_names, pieces = {server.name for server in request.servers}, []
        for source in request.sources:
            for name, numbers in source.layout.map_blocks(content_id, size).items():
                piece = disks[name].pieces.get((content_id, source.generation), {}) if name in server_names else {}
                blocks = {number: piece[number] for number in numbers if number in piece}
                # The tags refuse what a wrong stripe width decodes.
                pieces.append(
                    {n: each for n, each in blocks.items() if n >= 0 or each.data_count == source.layout.data_count}
                )
        if not is_recoverable(size, pieces):
            raise UnavailableError(f"the sources lack a block of content {content_id:016x}")
        layout, key = request.destination.layout, PieceKey(content_id, request.destination.generation)
        for name, numbers in layout.map_pieces(content_id, size).items():
            if name in server_names:
                disks[name].pieces[key] = dict.fromkeys(numbers, StoredBlock(size, layout.data_count))


class Restore:
    """It stands in for the broker's `CoreRunner` and its connection pool."""

    wait_for_commit = AsyncMock()

    def __init__(self, cluster, has_failovers):
        self._has_failovers = has_failovers
        self._cluster, self._now = cluster, cluster.find_leader().get_leader_time()
        self._servers = [server for server in cluster.list_servers() if server.disk_failure != "EIO"]
        self.disks = {server.name: server.copy_disk() for server in self._servers}
        self.reachable_names, self.labels, self.manifests = set(self.disks), {}, {}
        for output in cluster.state.outputs.values():
            spec = cluster.durability.commits[output.checksum].spec
            fields = spec.path, spec.size, output.checksum, True, output.saved_at, output.owner, spec.upload_id
            self.manifests[output.content_id] = UploadManifest(*fields, is_staged=spec.is_staged).encode()

    def apply_changes(self, changes):
        for change in changes:
            self.core.context.apply(change)

    def _load_state(self, sequence):
        state = self._cluster.load_state(sequence)
        catalog = self._cluster.catalog
        self.follower = SimpleNamespace(state=state, catalog=catalog, namespace=Namespace(catalog, state))
        return state

    def _advance_time(self, duration):
        for _ in range(int(duration)):
            self._now += 1.0
            for site in self._cluster.broker_sites:
                heartbeats = tuple(
                    ServerHeartbeat(
                        each.name, each.config.address, each.config.capacity, each.config.rate, each.disk.disk_id
                    )
                    for each in self._servers
                    if each.site == site and each.name in self.reachable_names
                )
                self.core.handle_request(self._now, SERVICE, AgentReport(site, 0, heartbeats))
            self.core.handle_tick(self._now)

    async def _run_pass(self):
        if self._has_failovers:
            # The agents confirm deletions during the election.
            replicas = self.follower.state.files.iterate_replicas()
            deleted = [each for each in replicas if each.state is ReplicaState.DELETING]
            self.apply_changes(ReplicaRemoval(each.file_id, each.site) for each in deleted)
            self._search = search.PieceSearch(self, CONTENT_KEY, self)
        with contextlib.suppress(UnavailableError):
            await self._search.run_pass()

    async def _run_search(self):
        for _ in range(2):
            self._advance_time(2)
            if self._has_failovers:
                with patch.object(search.PieceSearch, "_identify_archive_files", side_effect=UnavailableError("")):
                    await self._run_pass()
            await self._run_pass()

    async def restore_backup(self, sequence, early_names, before_late_servers):
        cluster = self._cluster
        outputs = self._load_state(len(cluster.etcd.deltas)).outputs.values()
        await asyncio.gather(*await labels.LabelWriter(self, self)._write_batch([each.file_id for each in outputs]))
        state = self._load_state(sequence)
        self.reachable_names = self.disks.keys() & early_names
        cluster.kernel.trace("RESTORE of delta", state.sequence, "reaches", sorted(self.reachable_names))
        backup.fail_unfinished_jobs(state)
        backup.forget_transfers(state)
        backup.add_new_servers(state, cluster.config)
        begin_recovery(state, cluster.etcd.epoch + 1, self._now)
        self.core = BrokerCore(cluster.config, state, self.follower.namespace, CONTENT_KEY, self._now)
        self._search = search.PieceSearch(self, CONTENT_KEY, self)
        state.observers += [
            lambda old, new: self._search.observe_change(old, new),
            lambda old, new: cluster.kernel.trace("RESTORE", new or ("removes", old)),
        ]
        await self._run_search()
        self._advance_time(cluster.config.server_lost_timeout + 2)
        if gone_names := tuple(name for name in state.servers if name not in self.disks):
            self.core.handle_request(self._now, SERVICE, SetDraining(gone_names, True))
        await self._run_search()
        before_late_servers(self.core, self._now)
        self.reachable_names = set(self.disks)
        await self._run_search()

    def _is_stored(self, file):
        replicas = self.follower.state.files.list_replicas(file.file_id)
        keys = {
            each.site: (each.content_id, each.generation)
            for each in replicas
            if each.state is not ReplicaState.DELETING
        }
        pieces = (self.disks[server.name].pieces.get(keys.get(server.site)) for server in self._servers)
        return not file.size or is_recoverable(file.size, list(filter(None, pieces)))

    def check_outputs(self, removed_paths):
        restored = {output.content_id: output for output in self.follower.state.outputs.values()}
        for expected in self._cluster.state.outputs.values():
            if expected.path in removed_paths:
                continue
            output = restored.get(expected.content_id)
            if not (output and self._is_stored(output)):
                raise InvariantError("unrestored output", f"the restored state has no copy of {expected}")
            if output.path != expected.path:
                raise InvariantError("unrestored name", f"{expected} was restored as {output.path}")


def check_restore(cluster, sequence, early_names, before_late_servers=lambda core, now: None, removed_paths=()):
    """Restore the delta `sequence`, and return the outputs' paths. At first, only `early_names` answer."""
    with (
        patch.object(search, "ServerAdmin", MockServerAdmin),
        patch.object(labels, "ServerAdmin", MockServerAdmin),
        patch.object(search._logger, "disabled", True),
        patch.object(names._logger, "disabled", True),
    ):
        restores = [Restore(cluster, has_failovers) for has_failovers in (False, True)]
        for restore in restores:
            asyncio.run(restore.restore_backup(sequence, early_names, before_late_servers))
            restore.check_outputs(removed_paths)
    return {path for restore in restores for path in restore.follower.state.outputs}
