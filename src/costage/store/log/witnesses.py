"""The quorum that shows whether etcd has lost acknowledged deltas: witnesses at half of the sites, or the log archive.

A witness is a broker or an agent whose memory or disk is known not to have been rolled back.
"""

from collections.abc import Mapping
from typing import NamedTuple

from costage.model.config import ClusterConfig, ProcessConfig
from costage.protocol.api.store_api import PeerStatus, Position, find_latest
from costage.store.log.deltas import LoggedState
from costage.store.log_archive.reader import ArchiveReader


class PeerSurvey(NamedTuple):
    archived_position: Position
    """The latest at the sites that have answered."""
    has_witness_quorum: bool
    """Such sites intersect every majority that has committed a delta. Otherwise all that answer may be old."""


def evaluate_statuses(config: ClusterConfig, statuses: Mapping[ProcessConfig, PeerStatus]) -> PeerSurvey:
    """`statuses` include the caller's own. An active broker has every acknowledged delta, so it is a quorum alone."""
    sites = {peer.site for peer in (*config.agents, *config.brokers)}
    witness_sites = {peer.site for peer, status in statuses.items() if status.is_witness}
    has_quorum = 2 * len(witness_sites) >= len(sites) or any(status.is_leading for status in statuses.values())
    return PeerSurvey(find_latest(status.archived_position for status in statuses.values()), has_quorum)


async def find_archived_position(reader: ArchiveReader, logged: LoggedState) -> Position:
    """Return the archive's position. Unless it follows `logged`, a quorum of the archive has nothing later."""
    unused_names = {name for name, server in logged.state.servers.items() if not server.disk_id}
    return await reader.find_position(logged.position, logged.state.archive_status.excluded_names, unused_names)
