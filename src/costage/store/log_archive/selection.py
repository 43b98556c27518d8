"""The sans-I/O state machine that decides which log a recovery replays, and when enough servers have answered."""

from collections.abc import Mapping, Sequence

from costage.model.placement import OUTPUT_SITE_COUNT
from costage.protocol.store_api import Position, find_latest
from costage.store.log_archive.format import LogFile, Tip, parse_history_id


class ChainSelector:
    """Read each log that `find_unread_log` names. `get_latest_log` is then final once no server is awaited."""

    def __init__(self, server_sites: Mapping[str, str], history_id: int | None = None) -> None:
        """With `history_id`, the logs of other histories are ignored."""
        self._server_sites = server_sites
        self._history_id = history_id
        self._logs: dict[str, dict[str, Tip | None]] = {}
        """By the name of each server that has answered, and then by the log's."""
        self._read_logs: set[tuple[str, str]] = set()
        self.has_pieces = False

    def handle_listing(self, server_name: str, logs: Sequence[LogFile], piece_count: int) -> None:
        logs = [log for log in logs if self._history_id in (None, parse_history_id(log.name))]
        self._logs[server_name] = {log.name: log.tip for log in logs}
        self.has_pieces |= piece_count > 0

    def handle_log(self, server_name: str, log_name: str, tip: Tip | None) -> None:
        """`tip` is that of the log's last record before any corrupt one."""
        self._read_logs.add((server_name, log_name))
        if tip:
            self._logs[server_name][log_name] = tip
        else:
            del self._logs[server_name][log_name]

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
        sites = set(self._server_sites.values())
        silent_names = sorted(self._server_sites.keys() - self._logs.keys())
        silent_sites = {self._server_sites[name] for name in silent_names}
        if holder_sites := {self._server_sites[name] for name in self.list_holders()}:
            # A site without a copy may have lost its disks, so it tells no more than a silent one.
            is_sufficient = len(sites - (holder_sites - silent_sites)) < min(OUTPUT_SITE_COUNT, len(sites))
        else:
            # A new cluster starts although a server or a site is not ready.
            is_sufficient = not (self.list_possible_holders() or self.has_pieces)
        return [] if is_sufficient else silent_names

    def list_possible_holders(self) -> list[str]:
        """Return the silent servers, unless one server has a copy, or so many have none that there is no archive."""
        silent_names = sorted(self._server_sites.keys() - self._logs.keys())
        complete_sites = set(self._server_sites.values()) - {self._server_sites[name] for name in silent_names}
        is_surveyed = len(complete_sites) >= OUTPUT_SITE_COUNT or (len(silent_names) == 1 and self._logs)
        return [] if is_surveyed or self.list_holders() else silent_names

    def get_latest_log(self, *, only_read: bool = False) -> tuple[str, str] | None:
        """Return the server and the name of the longest chain of the highest epoch."""
        ranks = [
            (tip.position.epoch, tip.position.sequence, (server_name, name) in self._read_logs, server_name, name)
            for server_name, logs in self._logs.items()
            for name, tip in logs.items()
            if tip and (not only_read or (server_name, name) in self._read_logs)
        ]
        return max(ranks)[-2:] if ranks else None

    def find_unread_log(self) -> tuple[str, str] | None:
        """A log with a torn last record may be the longest, and the one that seems longest may be corrupt."""
        torn_logs = [(server, name) for server, logs in self._logs.items() for name, tip in logs.items() if not tip]
        return next((key for key in [*torn_logs, self.get_latest_log()] if key not in self._read_logs), None)
