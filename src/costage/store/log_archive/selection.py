"""The sans-I/O state machine that decides which log a recovery replays, and when enough servers have answered."""

from collections.abc import Collection, Mapping, Sequence

from costage.model.placement import OUTPUT_SITE_COUNT
from costage.protocol.api.store_api import Position, find_latest
from costage.protocol.block.log_archive import ArchiveListing
from costage.store.log_archive.format import LogFile, Tip, parse_history_id


def count_readmission_sites(site_count: int) -> int:
    """Return at how many sites a server's return must be stored before it counts again. Its own may not be one."""
    return max(1, min(OUTPUT_SITE_COUNT, site_count - 1))


class ChainSelector:
    """Read each log that `find_unread_log` names. `get_latest_log` is then final once no server is awaited."""

    def __init__(self, server_sites: Mapping[str, str], history_id: int | None = None) -> None:
        """With `history_id`, the logs of other histories are ignored."""
        self._server_sites = server_sites
        self._history_id = history_id
        self._logs: dict[str, dict[str, Tip | None]] = {}
        """By the name of each server that has answered, and then by the log's."""
        self._confirmed_names: set[str] = set()
        self._erased_position = Position()
        self._excluded_names: dict[Position, Collection[str]] = {}
        self._read_logs: set[tuple[str, str]] = set()
        self.has_pieces = False

    def handle_listing(self, server_name: str, listing: ArchiveListing, logs: Sequence[LogFile]) -> None:
        """`logs` are those of `listing`, decrypted."""
        logs = [log for log in logs if self._history_id in (None, parse_history_id(log.name))]
        self._logs[server_name] = {log.name: log.tip for log in logs}
        if listing.is_confirmed:
            self._confirmed_names.add(server_name)
        self._erased_position = find_latest([self._erased_position, listing.erased_position])
        self.has_pieces |= listing.piece_count > 0

    def handle_log(self, server_name: str, log_name: str, tip: Tip | None) -> None:
        """`tip` is that of the log's last record before any corrupt one."""
        self._read_logs.add((server_name, log_name))
        if tip:
            self._logs[server_name][log_name] = tip
        else:
            del self._logs[server_name][log_name]

    def handle_state(self, position: Position, excluded_names: Collection[str]) -> None:
        """Record the `ArchiveStatus` of a committed state, from a log or from a peer."""
        self._excluded_names[position] = excluded_names

    def list_holders(self) -> list[str]:
        return [name for name, logs in self._logs.items() if logs]

    def get_site_positions(self) -> dict[str, Position]:
        positions: dict[str, Position] = {}
        for name, logs in self._logs.items():
            site, tips = self._server_sites[name], filter(None, logs.values())
            positions[site] = find_latest([positions.get(site, Position()), *(tip.position for tip in tips)])
        return positions

    def list_awaited_servers(self) -> list[str]:
        """Return the silent servers, if an acknowledged delta may be only on them."""
        silent_names = self._server_sites.keys() - self._logs.keys()
        if not self.list_holders():
            # A new cluster starts although a server or a site is not ready.
            return sorted(silent_names) if self.list_possible_holders() or self.has_pieces else []
        site_count = len(set(self._server_sites.values()))
        copy_count, readmission_count = min(OUTPUT_SITE_COUNT, site_count), count_readmission_sites(site_count)
        if self._count_doubtful_sites(silent_names) < copy_count:
            return []
        # An excluded server counts again only once other servers have a later delta, or have erased one.
        position = find_latest([*self._excluded_names, *self.get_site_positions().values(), self._erased_position])
        awaited_names = silent_names.difference(self._excluded_names.get(position, ()))
        if self._count_doubtful_sites(awaited_names) < readmission_count:
            return []
        # If all servers answer, one site may be old, but not the only one that has stored a return.
        return sorted(awaited_names if readmission_count == copy_count else silent_names)

    def _count_doubtful_sites(self, silent_names: set[str]) -> int:
        """A site without a copy, or whose copies may be old, tells no more than one with a silent server."""
        sites = self._server_sites
        confirmed_sites = {sites[name] for name in self._confirmed_names.intersection(self.list_holders())}
        return len(set(sites.values()) - (confirmed_sites - {sites[name] for name in silent_names}))

    def list_possible_holders(self) -> list[str]:
        """Return the silent servers, unless so many others have answered without a copy that there is no archive."""
        silent_names = sorted(self._server_sites.keys() - self._logs.keys())
        complete_sites = set(self._server_sites.values()) - {self._server_sites[name] for name in silent_names}
        is_surveyed = len(complete_sites) >= OUTPUT_SITE_COUNT or (len(silent_names) == 1 and self._logs)
        return [] if is_surveyed else silent_names

    def get_latest_log(self, *, only_read: bool = False) -> tuple[str, str] | None:
        """Return the server and the name of the longest chain of the highest epoch."""
        ranks = [
            (tip.position.epoch, tip.position.sequence, (server_name, name) in self._read_logs, server_name, name)
            for server_name, logs in self._logs.items()
            for name, tip in logs.items()
            if tip and (not only_read or (server_name, name) in self._read_logs)
        ]
        return max(ranks)[-2:] if ranks else None

    def find_torn_log(self) -> tuple[str, str] | None:
        """A log with a torn last record may be the longest."""
        return next(((server, name) for server, logs in self._logs.items() for name in logs if not logs[name]), None)

    def find_unread_log(self) -> tuple[str, str] | None:
        """The log that seems longest may be corrupt."""
        key = self.find_torn_log() or self.get_latest_log()
        return None if key in self._read_logs else key
