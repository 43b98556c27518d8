"""Decides whether an etcd member may vote when the other members have no quorum from which it could catch up."""

import contextlib
import mmap
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

import msgspec

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import IntegrityError, ProtocolError
from costage.protocol.store_api import Position
from costage.store.codec import decode_value
from costage.store.log import HEAD_KEY

_HEAD_PUT_PREFIX = b"\x0a%c%b\x12" % (len(HEAD_KEY), HEAD_KEY)
"""A protobuf `PutRequest` of `HEAD_KEY`, up to the length byte of its value."""


class MemberStatus(msgspec.Struct, frozen=True):
    name: str
    position: Position | None
    """The latest delta on the member's disk, or None for an empty disk."""
    is_voting: bool = False
    is_serving: bool = False
    """A serving member tells only what it has applied. Its log may also hold the next delta."""


def _iterate_positions(path: Path) -> Iterator[Position]:
    """Yield the position of each transaction in a write-ahead log file, from the last to the first."""
    if not (offset := path.stat().st_size):
        return
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        while (offset := content.rfind(_HEAD_PUT_PREFIX, 0, offset)) >= 0:
            start = offset + len(_HEAD_PUT_PREFIX) + 1
            # A power loss may have torn the last record.
            with contextlib.suppress(IndexError, IntegrityError, ProtocolError):
                yield decode_value(content[start : start + content[start - 1]], Position)


def read_disk_position(data_directory: Path) -> Position:
    """Return the latest delta in a member's write-ahead log. etcd itself answers no read before it has had a quorum."""
    paths = sorted(data_directory.glob("member/wal/*.wal"), reverse=True)
    # The log also holds refused transactions, such as a lost election, which name an earlier delta.
    positions = (position for path in paths for position in _iterate_positions(path))
    return max(positions, key=lambda position: position.sequence, default=Position())


def explain_unsafe_vote(
    config: ClusterConfig,
    own: MemberStatus,
    others: Collection[MemberStatus],
    follower_positions: Mapping[ProcessConfig, Position],
) -> str:
    """Return why the vote of `own` could elect a leader that lacks a committed delta, or the empty string.

    `others` are the other members that answer, and `follower_positions` are those of the agents and brokers that do.
    """
    positions = {member: member.position for member in [own, *others] if member.position is not None}
    latest = max(positions.values(), key=lambda position: (position.epoch, position.sequence))
    if absent_count := len(config.etcd) - 1 - len(others):
        prefix = f"{absent_count} of {len(config.etcd)} members do not answer"
        site_count = len({process.site for process in (*config.agents, *config.brokers)})
        if 2 * (reached_count := len({process.site for process in follower_positions})) < site_count:
            return f"{prefix}, and only {reached_count} of {site_count} sites tell which delta is the latest"
        unapplied_sequences = {position.sequence + 1 for member, position in positions.items() if member.is_serving}
        for process, position in follower_positions.items():
            if latest.precedes(position) and position.sequence not in unapplied_sequences:
                return f"{prefix}, the rest end at delta {latest.sequence}, and {process.name} has {position.sequence}"
    # A member with the latest delta refuses every candidate without it, so it must be part of each quorum.
    outdated = {member for member, position in positions.items() if position.precedes(latest)}
    voter_count = 1 + sum(member.is_voting or member.name < own.name for member in outdated - {own})
    if own in outdated and 2 * voter_count > len(config.etcd):
        return f"{voter_count} members that lack delta {latest.sequence} would have a quorum"
    return ""
