"""Columns over all file ids, so that planning a job costs a few NumPy operations whatever its file count."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import numpy.typing as npt

from costage.broker.context import BrokerContext
from costage.broker.storage.space import Integers
from costage.model.records import Recall, RecallCompletion, RecallDeferral, Replica, ReplicaState, Server
from costage.model.state import Change
from costage.model.striping.bulk import DegradedLayout
from costage.model.striping.geometry import Layout

SiteMasks = npt.NDArray[np.unsignedinteger[Any]]
"""One bit for each site, in the order of the configuration."""
Booleans = npt.NDArray[np.bool_]
Floats = npt.NDArray[np.float64]
_MAX_COMPLETED_COUNT = 10_000


class ReplicaColumns:
    """Derived from the control state. Every column is indexed by file id."""

    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self.site_bits = {site.name: 1 << index for index, site in enumerate(context.config.sites)}
        self.mask_type = np.min_scalar_type(sum(self.site_bits.values()))
        self.sealed: SiteMasks = np.zeros(0, self.mask_type)
        self.incomplete: SiteMasks = np.zeros(0, self.mask_type)
        """Filling or damaged."""
        self.damaged: SiteMasks = np.zeros(0, self.mask_type)
        self.unrecoverable: SiteMasks = np.zeros(0, self.mask_type)
        self.durable: SiteMasks = np.zeros(0, self.mask_type)
        self.pending: SiteMasks = np.zeros(0, self.mask_type)
        """Space is promised, and the replica is created once the evictions for it are confirmed."""
        self.pinned: SiteMasks = np.zeros(0, self.mask_type)
        self.user_pins: SiteMasks = np.zeros(0, self.mask_type)
        """Those of `stage --pin`, whereas `pinned` has those of bookings."""
        self.user_pin_sizes: dict[str, int] = {}
        """By site, their footprint."""
        self.waiting_counts = np.zeros(0, np.int16)
        """How many distinct datasets of waiting jobs have the file."""
        self.is_recalling: Booleans = np.zeros(0, np.bool_)
        self.is_deferred: Booleans = np.zeros(0, np.bool_)
        """The file has a `RecallDeferral`."""
        self.sizes: Integers = np.zeros(0, np.int64)
        self.retention_ends: Floats = np.zeros(0)
        self.use_times: Floats = np.zeros(0)
        """In the future for a file that a retry may need."""
        self.spool_movers: dict[int, str] = {}
        """By file id, the mover that keeps the delivered file in its spool."""
        self.seal_counts = dict.fromkeys(self.site_bits, 0)
        """By site, the cached replicas that were sealed in this process."""
        self.version = 0
        """Changes with every change of the control state."""
        self._live_mask: int | None = None
        self._undrained_mask: int | None = None
        self._refusing_mask: int | None = None
        self._impaired_sites: dict[str, bool] | None = None
        self._degraded_layouts: dict[int, DegradedLayout] = {}
        self._load_state()
        self._retained_ids = [np.flatnonzero(self.retention_ends > context.started_at)]
        self._completed_ids: list[int] = []
        context.state.observers.append(self._observe_change)

    def _load_state(self) -> None:
        state = self._context.state
        self.extend_columns(state.next_file_id)
        for columns in state.files.iterate_columns():
            site_bits = np.array([self.site_bits.get(site, 0) for site in columns.sites], self.mask_type)
            file_ids, states, bits = columns["file_id"], columns["state"], site_bits.take(columns["site_number"])
            self.extend_columns(int(file_ids.max(initial=0)))
            is_sealed, is_deleting = states == ReplicaState.SEALED.value, states == ReplicaState.DELETING.value
            np.add.at(self.sealed, file_ids, bits * is_sealed)
            np.add.at(self.incomplete, file_ids, bits * ~(is_sealed | is_deleting))
            is_unrecoverable = states == ReplicaState.UNRECOVERABLE.value
            is_damaged = is_unrecoverable | (states == ReplicaState.DAMAGED.value)
            np.add.at(self.damaged, file_ids[is_damaged], bits[is_damaged])
            np.add.at(self.unrecoverable, file_ids[is_unrecoverable], bits[is_unrecoverable])
            np.add.at(self.durable, file_ids, bits * columns["is_durable"])
            self.sizes[file_ids] = columns["size"]
        for first_id, recall_times in state.files.iterate_recall_times():
            file_ids = first_id + np.flatnonzero(recall_times)
            self.extend_columns(int(file_ids.max(initial=0)))
            self.use_times[file_ids] = recall_times[file_ids - first_id]
            self.retention_ends[file_ids] = self.use_times[file_ids] + self._context.config.recall_window
        for recall in state.recalls.values():
            self._observe_change(None, recall)
        for deferral in state.recall_deferrals.values():
            self._observe_change(None, deferral)

    def extend_columns(self, file_id: int) -> None:
        """Make `file_id` a valid index."""
        if file_id >= len(self.sizes):
            for name, column in list(vars(self).items()):
                if isinstance(column, np.ndarray):
                    extended = np.zeros(file_id + file_id // 4 + 1024, column.dtype)
                    extended[: len(column)] = column
                    setattr(self, name, extended)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        self.version += 1
        match new or old:
            case Replica(file_id=file_id, site=site) if site in self.site_bits:
                self.extend_columns(file_id)
                self.seal_counts[site] += isinstance(new, Replica) and new.is_readable and not new.is_durable
                for replica in (old, new):
                    if isinstance(replica, Replica):
                        self._toggle_replica(replica)
            case Recall(file_id=file_id):
                self.extend_columns(file_id)
                self.is_recalling[file_id] = new is not None
            case RecallDeferral(file_id=file_id):
                self.extend_columns(file_id)
                self.is_deferred[file_id] = new is not None
            case RecallCompletion(file_id=file_id, completed_at=completed_at):
                self.extend_columns(file_id)
                self.retention_ends[file_id] = completed_at + self._context.config.recall_window
                self.use_times[file_id] = completed_at
                self._completed_ids.append(file_id)
                if len(self._completed_ids) > _MAX_COMPLETED_COUNT:
                    self.list_retained_files(completed_at)
            case Server() | Layout():
                self._impaired_sites = self._live_mask = self._undrained_mask = self._refusing_mask = None
                self._degraded_layouts.clear()

    def _toggle_replica(self, replica: Replica) -> None:
        file_id, bit = replica.file_id, self.site_bits[replica.site]
        self.sizes[file_id] = replica.size
        if replica.state is ReplicaState.SEALED:
            self.sealed[file_id] ^= bit
        elif replica.state is not ReplicaState.DELETING:
            self.incomplete[file_id] ^= bit
        if replica.is_damaged:
            self.damaged[file_id] ^= bit
            self.unrecoverable[file_id] ^= bit * (replica.state is ReplicaState.UNRECOVERABLE)
        if replica.is_durable:
            self.durable[file_id] ^= bit

    def list_retained_files(self, now: float) -> Integers:
        """Return the ids of the files whose recall window is open, possibly with repetitions."""
        file_ids = np.concatenate([*self._retained_ids, np.array(self._completed_ids, np.int64)])
        self._retained_ids, self._completed_ids = [file_ids[self.retention_ends[file_ids] > now]], []
        return self._retained_ids[0]

    def build_mask(self, sites: Iterable[str]) -> int:
        return sum(self.site_bits[site] for site in sites)

    def list_sites(self, masks: SiteMasks) -> list[str]:
        """Return the sites that are in any of `masks`."""
        union = int(np.bitwise_or.reduce(masks))
        return [site for site, bit in self.site_bits.items() if union & bit]

    def get_live_mask(self) -> int:
        """Return the sites with a server that is not lost. No replica at another site can be filled."""
        if self._live_mask is None:
            servers, lost = self._context.state.servers, self._context.servers.lost
            sites = {server.site for name, server in servers.items() if name not in lost}
            self._live_mask = self.build_mask(sites & self.site_bits.keys())
        return self._live_mask

    def get_undrained_mask(self) -> int:
        """Return the sites where stopping the draining and failed servers would make no replica unreadable."""
        if self._undrained_mask is None:
            servers = self._context.servers
            leaving = servers.draining | servers.retired
            running, stopped = leaving - servers.unavailable, leaving | servers.unavailable
            sites = {
                layout.site
                for layout in self._context.state.layouts.values()
                if running.intersection(layout.servers) and not layout.tolerates_loss(stopped)
            }
            self._undrained_mask = self.build_mask(self.site_bits.keys() - sites)
        return self._undrained_mask

    def _get_impaired_sites(self) -> dict[str, bool]:
        """Return the sites where a sealed replica may be unreadable, each with whether all its servers are down."""
        if self._impaired_sites is None:
            state, servers = self._context.state, self._context.servers
            live_sites = {server.site for server in state.servers.values() if server.name not in servers.unavailable}
            self._impaired_sites = {
                layout.site: layout.site not in live_sites
                for layout in state.layouts.values()
                if layout.site in self.site_bits
                and not servers.is_layout_writable(layout)
                and self._context.space.count_replicas(layout.layout_id)
            }
        return self._impaired_sites

    def get_reachable(self, file_ids: Integers) -> SiteMasks:
        """Return the sites where each file is sealed and can be read now."""
        masks = self.sealed[file_ids]
        for site, is_down in self._get_impaired_sites().items():
            bit = self.site_bits[site]
            if is_down:
                masks ^= masks & bit
                continue
            if len(positions := np.flatnonzero(masks & bit)):
                masks[positions[self._find_unreadable(file_ids[positions], site)]] ^= bit
        return masks

    def _find_unreadable(self, file_ids: Integers, site: str) -> Booleans:
        """`ServerIndex.is_replica_reachable`, negated, for many files."""
        state, servers = self._context.state, self._context.servers
        rows, is_unreadable = state.files.get_rows(file_ids, site), np.zeros(len(file_ids), np.bool_)
        for layout_id in np.unique(rows["layout_id"]).tolist():
            if servers.is_layout_writable(layout := state.layouts[layout_id]):
                continue
            if layout_id not in self._degraded_layouts:
                self._degraded_layouts[layout_id] = DegradedLayout(layout, servers.unavailable)
            members = np.flatnonzero(rows["layout_id"] == layout_id)
            content_ids, sizes = (rows[name][members].astype(np.int64) for name in ("content_id", "size"))
            is_unreadable[members] = self._degraded_layouts[layout_id].find_unreadable_files(content_ids, sizes)
        return is_unreadable

    def get_filling(self, file_ids: Integers) -> SiteMasks:
        """Return `incomplete` without the damaged replicas whose servers may refuse a repair in place."""
        if self._refusing_mask is None:
            refusing, layouts = self._context.servers.refusing, self._context.state.layouts.values()
            sites = {each.site for each in layouts if not each.tolerates_loss(refusing)}
            self._refusing_mask = self.build_mask(sites & self.site_bits.keys())
        masks = self.incomplete[file_ids]
        if self._refusing_mask:
            masks ^= self.damaged[file_ids] & self._refusing_mask
        return masks

    def find_scattered_files(self, file_ids: Integers) -> Booleans:
        """`is_scattered` for many files."""
        damaged = self.damaged[file_ids]
        is_scattered: Booleans = damaged & (damaged - 1) > 0
        if is_scattered.any():
            is_scattered &= (damaged != self.unrecoverable[file_ids]) & (self.sealed[file_ids] == 0)
        return is_scattered

    def find_stored_files(self, file_ids: Integers) -> Booleans:
        """Return which files need no recall, because the disks have all their blocks."""
        return (self.sealed[file_ids] > 0) | self.find_scattered_files(file_ids)

    def find_needed_fragments(self, file_ids: Integers) -> Booleans:
        """Return which files have damaged replicas whose blocks a repair may need."""
        is_needed: Booleans = self.damaged[file_ids] > 0
        if len(damaged_ids := file_ids[is_needed]):
            is_repairable = self.find_stored_files(damaged_ids) | (self.durable[damaged_ids] > 0)
            is_needed[is_needed] = is_repairable & (self.get_reachable(damaged_ids) == 0)
        return is_needed

    def find_spooled_files(self, file_ids: Integers) -> Booleans:
        """Return which files a mover can deliver again without a tape read."""
        return np.isin(file_ids, np.fromiter(self.spool_movers, np.int64))

    def find_cold_files(self, file_ids: Integers) -> Booleans:
        """Return which files are not stored, and have no recall under way or about to start."""
        return np.logical_not(self.find_stored_files(file_ids) | self.pending[file_ids] | self.is_recalling[file_ids])
