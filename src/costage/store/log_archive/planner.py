"""The sans-I/O state machine that decides which servers get the log, when, and which deltas count as archived.

A server counts only for a complete copy: an image, every later delta, and the segments that they name. A recovery
does not wait for the servers that its state excludes, so those count again only once other servers have stored that.
"""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from costage.model.placement import OUTPUT_SITE_COUNT, accepts_replicas
from costage.model.records import ArchiveStatus, Server
from costage.protocol.api.store_api import Position
from costage.store.log_archive.format import LogFile
from costage.store.log_archive.selection import count_readmission_sites

COPIES_PER_SITE = 2
SYNC_INTERVAL = 2.0
"""Deltas that nobody awaits are collected for this long."""
OVERDUE_TIMEOUT = 1.0
"""After a call has taken this long, another server of the site gets a copy."""
MIN_REWRITE_SIZE = 4 << 20
MAX_IMAGE_AGE = 86400.0
"""Bounds how long a copy keeps deleted environments, and how long its corruption goes unnoticed."""
MAX_RETAINED_COUNT = 5000
MAX_RETAINED_SIZE = 64 << 20
_MIN_HEDGE_DELAY, _MAX_HEDGE_DELAY = 0.05, 0.5
_RETRY_DELAY = 0.5
_CLEANUP_DELAY = 10.0
_MIN_REWRITE_INTERVAL = 60.0
_SELECTION_INTERVAL = 0.1


class CommittedDelta(NamedTuple):
    previous_digest: bytes
    position: Position
    data: bytes
    environments: Mapping[bytes, bytes] = {}
    segment_ids: Sequence[str] = ()
    committed_at: float = -math.inf


class InspectCopy(NamedTuple):
    """Supersede every earlier call, and find the server's latest log."""

    server: Server


class RewriteCopy(NamedTuple):
    """Store the present state as a new log, with its segments. Only then delete the server's other files."""

    server: Server


class ExtendCopy(NamedTuple):
    server: Server
    log: LogFile
    deltas: list[CommittedDelta]


class EraseCopy(NamedTuple):
    server: Server
    position: Position


Command = InspectCopy | RewriteCopy | ExtendCopy | EraseCopy


@dataclass
class _Copy:
    name: str
    log: LogFile | None = None
    is_inspected: bool = False
    command: Command | None = None
    command_started_at: float = 0.0
    call_started_at: float = math.inf
    latency: float = 0.0
    overdue_at: float = -math.inf
    rewritten_at: float = -math.inf

    @property
    def position(self) -> Position:
        return self.log.tip.position if self.log and self.log.tip else Position()

    def is_overdue(self, now: float) -> bool:
        return now > self.call_started_at + OVERDUE_TIMEOUT


class ArchivePlanner:
    """Call `take_commands` after every event, and at `get_wakeup_time`. Each server runs one command at a time."""

    def __init__(
        self,
        now: float,
        servers: Mapping[str, Server],
        deltas: Sequence[CommittedDelta],
        list_configured_sites: Callable[[], set[str]],
        status: ArchiveStatus,
    ) -> None:
        """`deltas` are the latest ones, at least one. `servers` is the state's table, and may change."""
        self.archived_sequence = 0
        """Synced at two sites, or at two servers of a cluster with one site."""
        self.stored_sequence = 0
        """The same, unless the servers of at most one site answer. It is then what those servers have synced."""
        self.status = status
        """The latest committed one."""
        self._return_sequence = deltas[-1].position.sequence
        """Of a delta in which none of the returning servers is excluded."""
        self._servers = servers
        self._list_configured_sites = list_configured_sites
        self._deltas = deque(deltas)
        self._retained_size = sum(len(delta.data) for delta in deltas)
        self._started_at, self._next_selection_time = now, now
        # Any server may have a copy from an earlier term.
        self._copies = {name: _Copy(name) for name in servers}
        self._holder_names = set(servers)
        self._target_names: set[str] = set()
        self._failure_times: dict[str, float] = {}
        self._requests: deque[tuple[int, float]] = deque()
        self._hedge_time = math.inf
        self._sites: dict[str, list[Server]] = {}

    def add_delta(self, delta: CommittedDelta) -> None:
        deltas = self._deltas
        while deltas and (len(deltas) >= MAX_RETAINED_COUNT or self._retained_size > MAX_RETAINED_SIZE):
            self._retained_size -= len(deltas.popleft().data)
        deltas.append(delta)
        self._retained_size += len(delta.data)

    def handle_status(self, now: float, status: ArchiveStatus) -> None:
        """Call this after `add_delta` of the delta that has `status`."""
        if status.returning_names - self.status.returning_names:
            self._return_sequence = self._deltas[-1].position.sequence
            self.request_sync(now, self._return_sequence)
        self.status, self._next_selection_time = status, now

    def plan_status(self, now: float) -> ArchiveStatus:
        """Return the record to commit, if it differs from `status`. At most one may be uncommitted."""
        old, sequences = self.status, self._collect_site_sequences(self._is_voter)
        # Each site keeps a voter with a copy, which can store the return of the others.
        covered_sites = self._collect_site_sequences(
            lambda name: self._is_voter(name) and self._servers[name].is_reachable
        )
        excluded_names = frozenset(
            name
            for name, server in self._servers.items()
            if not server.is_reachable
            and (server.site in covered_sites or (name in old.excluded_names and not self._is_responsive(now, name)))
        )
        returning_names = old.excluded_names | old.returning_names
        site_count = sum(max(each) >= self._return_sequence for each in sequences.values())
        if old.returning_names and site_count >= count_readmission_sites(len(self._list_configured_sites())):
            returning_names = old.excluded_names
        return replace(old, excluded_names=excluded_names, returning_names=returning_names - excluded_names)

    def _is_voter(self, name: str) -> bool:
        return name not in self.status.excluded_names and name not in self.status.returning_names

    def _is_responsive(self, now: float, name: str) -> bool:
        return name in self._copies and self._copies[name].is_inspected and not self._copies[name].is_overdue(now)

    def _get_demerits(self, server: Server) -> tuple[bool, bool]:
        return not self._is_voter(server.name), not accepts_replicas(server) or server.is_disk_slow

    def request_sync(self, now: float, sequence: int) -> None:
        if sequence > (self._requests[-1][0] if self._requests else self.archived_sequence):
            if len(self._requests) == MAX_RETAINED_COUNT:
                self._requests.pop()
            self._requests.append((sequence, now))

    def handle_call(self, now: float, name: str, *, is_running: bool) -> None:
        """A command reports the start and the end of each of its calls, so that a long transfer is not overdue."""
        self._copies[name].call_started_at = now if is_running else math.inf

    def handle_success(self, now: float, name: str, log: LogFile | None, *, has_files: bool = True) -> None:
        copy = self._copies[name]
        command, duration = copy.command, now - copy.command_started_at
        copy.log, copy.is_inspected, copy.command, copy.call_started_at = log, True, None, math.inf
        if isinstance(command, RewriteCopy):
            copy.rewritten_at = now
        else:
            copy.latency = (copy.latency + duration) / 2 if copy.latency else duration
        if not isinstance(command, InspectCopy):
            self._failure_times.pop(name, None)
        if not isinstance(command, ExtendCopy):
            self._next_selection_time = now
        if not has_files:
            self._holder_names.discard(name)

    def handle_failure(self, now: float, name: str) -> None:
        del self._copies[name]
        self._failure_times[name], self._next_selection_time = now, now

    def list_lagging_sites(self, sequence: int) -> list[str]:
        sequences = self._collect_site_sequences(self._is_voter)
        return sorted(site for site in self._sites if max(sequences[site], default=0) < sequence)

    def get_wakeup_time(self) -> float:
        return min(self._next_selection_time, self._hedge_time)

    def take_commands(self, now: float) -> list[Command]:
        if now >= self._next_selection_time:
            self._select_servers(now)
        self._advance_sequences(now)
        urgent_names, commands = self._select_urgent_names(now), []
        for copy in list(self._copies.values()):
            if copy.command is None and (command := self._plan_command(now, copy, copy.name in urgent_names)):
                copy.command, copy.command_started_at = command, now
                commands.append(command)
                if isinstance(command, RewriteCopy):
                    self._holder_names.add(copy.name)
        return commands

    def _is_current(self, copy: _Copy) -> bool:
        """Return whether the retained deltas continue the copy."""
        position, head = copy.position, self._deltas[-1].position
        if position.sequence >= head.sequence:
            # An image from etcd may contain a delta whose commit has yet to return.
            return position == head or (position.sequence > head.sequence and position.epoch == head.epoch)
        index = position.sequence + 1 - self._deltas[0].position.sequence
        return bool(copy.log) and index >= 0 and self._deltas[index].previous_digest == position.digest

    def _list_copies(self, site: str) -> list[_Copy]:
        return [self._copies[server.name] for server in self._sites.get(site, ()) if server.name in self._copies]

    def _select_servers(self, now: float) -> None:
        self._next_selection_time = now + _SELECTION_INTERVAL
        self._sites, self._target_names = {}, set()
        for server in self._servers.values():
            self._sites.setdefault(server.site, []).append(server)
        for site in self._sites:
            self._add_copies(now, site)
            self._select_targets(now, site)

    def _add_copies(self, now: float, site: str) -> None:
        responsive = [self._servers[copy.name] for copy in self._list_copies(site) if not copy.is_overdue(now)]

        def get_rank(server: Server) -> tuple[object, ...]:
            shares_host = any(server.failure_domain == other.failure_domain for other in responsive)
            failed_at = self._failure_times.get(server.name, -math.inf)
            return self._get_demerits(server), failed_at, not server.is_reachable, shares_host, server.name

        candidates = [server for server in self._sites[site] if server.name not in self._copies]
        if sum(not any(self._get_demerits(each)) for each in responsive) >= COPIES_PER_SITE:
            candidates = [server for server in candidates if server.name in self._holder_names]
        for server in sorted(candidates, key=get_rank):
            idle_time = now - self._failure_times.get(server.name, -math.inf)
            count = sum(self._get_demerits(each) <= self._get_demerits(server) for each in responsive)
            needs_cleanup = server.name in self._holder_names and server.is_reachable and idle_time > _CLEANUP_DELAY
            if needs_cleanup or (count < COPIES_PER_SITE and idle_time > _RETRY_DELAY):
                self._copies[server.name] = _Copy(server.name)
                responsive.append(server)

    def _select_targets(self, now: float, site: str) -> None:
        """Choose the servers that keep their copies, and forget the others that have no file."""
        copies, hosts = self._list_copies(site), set()

        def get_rank(copy: _Copy) -> tuple[object, ...]:
            server, is_filled = self._servers[copy.name], self._is_current(copy) or type(copy.command) is RewriteCopy
            history = copy.overdue_at, self._failure_times.get(copy.name, -math.inf)
            return self._get_demerits(server), not is_filled, server.failure_domain in hosts, history, copy.name

        candidates = [copy for copy in copies if copy.is_inspected and not copy.is_overdue(now)]
        for _ in range(min(COPIES_PER_SITE, len(candidates))):
            candidates.remove(target := min(candidates, key=get_rank))
            hosts.add(self._servers[target.name].failure_domain)
            self._target_names.add(target.name)
        for copy in copies:
            if copy.is_overdue(now):
                copy.overdue_at = now
            elif copy in candidates and not (copy.command or copy.name in self._holder_names):
                del self._copies[copy.name]

    def _collect_site_sequences(self, is_included: Callable[[str], bool]) -> defaultdict[str, list[int]]:
        sequences = defaultdict(list)
        for copy in filter(self._is_current, self._copies.values()):
            if is_included(copy.name) and not isinstance(copy.command, EraseCopy):
                sequences[self._servers[copy.name].site].append(copy.position.sequence)
        return sequences

    def _is_answering(self, now: float, server: Server) -> bool:
        copy = self._copies.get(server.name)
        if server.name in self._failure_times:
            return False
        if copy and not copy.is_overdue(now) and (copy.is_inspected or now < self._started_at + OVERDUE_TIMEOUT):
            return True
        return server.is_reachable

    def _advance_sequences(self, now: float) -> None:
        answering_sites = [
            site for site, servers in self._sites.items() if any(self._is_answering(now, each) for each in servers)
        ]

        def find_sequences(is_included: Callable[[str], bool], accepts_one_site: bool) -> list[int]:
            sequences = self._collect_site_sequences(is_included)
            found = sorted(map(max, sequences.values()), reverse=True)[OUTPUT_SITE_COUNT - 1 :][:1]
            if accepts_one_site and len(answering_sites) == 1:
                servers = [each for each in self._sites[answering_sites[0]] if is_included(each.name)]
                count = min(COPIES_PER_SITE, sum(self._is_answering(now, server) for server in servers))
                found += sorted(sequences[answering_sites[0]], reverse=True)[count - 1 : count]
            return found

        # A recovery asks the configured servers, so a site that is only drained or lost still counts.
        is_only_site = len(answering_sites) == 1 and self._list_configured_sites() <= set(answering_sites)
        archived = find_sequences(self._is_voter, is_only_site)
        stored = find_sequences(lambda name: True, True) if answering_sites else [self._deltas[-1].position.sequence]
        self.archived_sequence = max([self.archived_sequence, *archived])
        self.stored_sequence = max([self.stored_sequence, self.archived_sequence, *stored])
        while self._requests and self._requests[0][0] <= self.archived_sequence:
            self._requests.popleft()

    def _select_urgent_names(self, now: float) -> set[str]:
        """An awaited delta goes to the fastest server of the two fastest sites, and to all if one of them is late."""
        self._hedge_time = math.inf
        if not self._requests:
            return set()
        fastest: dict[str, _Copy] = {}
        for copy in sorted(filter(self._is_current, self._copies.values()), key=lambda copy: copy.latency):
            is_busy = copy.is_overdue(now) or isinstance(copy.command, RewriteCopy | EraseCopy)
            if self._is_voter(copy.name) and not is_busy:
                fastest.setdefault(self._servers[copy.name].site, copy)
        primaries = list(fastest.values())[:OUTPUT_SITE_COUNT]
        if len(primaries) == OUTPUT_SITE_COUNT:
            # A request may have to wait for one call before its own.
            delay = min(_MIN_HEDGE_DELAY + 2.5 * primaries[-1].latency, _MAX_HEDGE_DELAY)
            if now < (hedge_time := self._requests[0][1] + delay):
                self._hedge_time = hedge_time
                return {copy.name for copy in primaries}
        return set(self._copies)

    def _plan_command(self, now: float, copy: _Copy, is_urgent: bool) -> Command | None:
        server = self._servers[copy.name]
        if not copy.is_inspected:
            return InspectCopy(server)
        is_target, others = copy.name in self._target_names, self._list_copies(server.site)
        if not is_target and copy.name in self._holder_names:
            targets = [other for other in others if other.name in self._target_names and self._is_current(other)]
            if sum(not copy.position.sequence > each.position.sequence for each in targets) == COPIES_PER_SITE or (
                len(targets) == COPIES_PER_SITE and not self._is_current(copy)
            ):
                return EraseCopy(server, copy.position)
        if not (copy.log and copy.log.tip and self._is_current(copy)):
            # A server that has yet to answer may have a copy, which spares the transfer.
            is_surveyed = all(other.is_inspected or other.is_overdue(now) for other in others)
            return RewriteCopy(server) if is_target and is_surveyed else None
        index = copy.position.sequence + 1 - self._deltas[0].position.sequence
        tip, is_awaited = copy.log.tip, is_urgent and copy.position.sequence < self._requests[-1][0]
        is_old = now > tip.image_time + MAX_IMAGE_AGE and now > copy.rewritten_at + _MIN_REWRITE_INTERVAL
        is_large = copy.log.size - tip.image_size > max(MIN_REWRITE_SIZE, tip.image_size)
        if is_target and (is_old or is_large) and not any(type(other.command) is RewriteCopy for other in others):
            return RewriteCopy(server)
        if index < len(self._deltas) and (is_awaited or now >= self._deltas[index].committed_at + SYNC_INTERVAL):
            count = len(self._deltas) - index
            return ExtendCopy(server, copy.log, list(itertools.islice(reversed(self._deltas), count))[::-1])
        return None
