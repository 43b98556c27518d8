"""Decides whether an etcd member may vote when the other members have no quorum from which it could catch up."""

import contextlib
import operator
import re
from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import IntegrityError, ProtocolError
from costage.protocol.api.store_api import Position
from costage.store.codec import decode_value
from costage.store.log.deltas import HEAD_KEY

_HEAD_PATTERN = re.compile(
    re.escape(b"\x0a%c%b" % (len(HEAD_KEY), HEAD_KEY)) + rb"(?:\x12|(?:[\x10\x18\x20][\x80-\xff]*.){3}\x2a)(.)",
    re.DOTALL,
)
"""A protobuf `PutRequest` or `KeyValue` of `HEAD_KEY`, up to the length byte of its value."""
_MAX_RECORD_SIZE = 256
_CHUNK_SIZE = 4 * 2**20

_get_order_key = operator.attrgetter("epoch", "sequence")


class MemberStatus(msgspec.Struct, frozen=True):
    name: str
    position: Position | None
    """The latest delta on the member's disk, or None for an empty disk."""
    is_voting: bool = False
    is_serving: bool = False
    """A serving member tells only what it has applied. Its log may also hold the next delta."""
    is_confirmed: bool = False
    """The disk is known to have everything that the member has acknowledged."""
    has_unknown_position: bool = False
    """Its launcher has become etcd, which answers no read before it has had a quorum."""


def _read_positions(path: Path) -> list[Position]:
    """Return each value of `HEAD_KEY` in a file of etcd, which a running etcd may truncate or remove meanwhile."""
    positions, content = [], b""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        while chunk := file.read(_CHUNK_SIZE):
            content = content[-_MAX_RECORD_SIZE:] + chunk
            for match in _HEAD_PATTERN.finditer(content):
                # A power loss may have torn the last record.
                with contextlib.suppress(IntegrityError, ProtocolError):
                    positions.append(decode_value(content[match.end() : match.end() + match[1][0]], Position))
    return positions


def read_disk_position(data_directory: Path) -> Position:
    """Return the latest delta on a member's disk. etcd itself answers no read before it has had a quorum.

    Only the backend has the deltas of a received Raft snapshot, and those of purged write-ahead log files.
    """
    paths = [*data_directory.glob("member/wal/*.wal"), data_directory / "member/snap/db"]
    # The log also holds refused transactions: a lost election names an earlier delta, a fenced leader an earlier epoch.
    positions = (position for path in paths for position in _read_positions(path))
    return max(positions, key=_get_order_key, default=Position())


def explain_unsafe_vote(
    config: ClusterConfig,
    own: MemberStatus,
    others: Collection[MemberStatus],
    follower_positions: Mapping[ProcessConfig, Position],
) -> str:
    """Return why the vote of `own` could elect a leader that lacks a committed delta, or the empty string.

    `others` are the other members that answer, and `follower_positions` are those of the agents and brokers that do.
    """
    known = [member for member in others if not member.has_unknown_position]
    # Raft itself is safe among confirmed disks, whatever their positions.
    if len(known) < len(others) and all(member.is_confirmed for member in [own, *known] if member.position):
        return ""
    others = known
    positions = {member: member.position for member in [own, *others] if member.position is not None}
    latest = max(positions.values(), key=_get_order_key)
    if absent_count := len(config.etcd) - 1 - len(others):
        prefix = f"{absent_count} of {len(config.etcd)} members do not answer"
        site_count = len({process.site for process in (*config.agents, *config.brokers)})
        if 2 * (reached_count := len({process.site for process in follower_positions})) < site_count:
            return f"{prefix}, and only {reached_count} of {site_count} sites tell which delta is the latest"
        unapplied_sequences = {position.sequence + 1 for member, position in positions.items() if member.is_serving}
        for process, position in follower_positions.items():
            if latest.precedes(position) and position.sequence not in unapplied_sequences:
                return f"{prefix}, the rest end at delta {latest.sequence}, and {process.name} has {position.sequence}"
        # Agents and brokers can only object. Those of one site are rolled back together, and the others may be behind.
        for member in positions:
            if not member.is_confirmed and (member == own or member.is_voting):
                return (
                    f"{prefix}, and {member.name} has rebooted or was restored, so its disk may be old. If they never"
                    f" return, run `costage admin confirm-disk {member.name}` on its host"
                )
    # A member with the latest delta refuses every candidate without it, so it must be part of each quorum.
    outdated = {member for member, position in positions.items() if position.precedes(latest)}
    voter_count = 1 + sum(member.is_voting or member.name < own.name for member in outdated - {own})
    if own in outdated and 2 * voter_count > len(config.etcd):
        return f"{voter_count} members that lack delta {latest.sequence} would have a quorum"
    return ""
