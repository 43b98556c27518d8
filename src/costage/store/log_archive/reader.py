"""The asyncio shell of the `ChainSelector`: finds and loads the latest state that the block servers have."""

import asyncio
import logging
from collections.abc import Collection, Sequence

from costage.model.errors import CostageError, ProtocolError, UnavailableError
from costage.model.records import ArchiveStatus
from costage.model.segments import Segment
from costage.protocol.api.store_api import Position, find_latest
from costage.protocol.block.log_archive import ArchiveListing, Fence
from costage.store.catalog.segment_store import compute_segment_id
from costage.store.codec import decode_value
from costage.store.log_archive.client import ArchiveClient
from costage.store.log_archive.copies import load_table
from costage.store.log_archive.format import ArchiveCodec, Chain, get_segment_name, parse_history_id
from costage.store.log_archive.selection import ChainSelector
from costage.transfer.connection import ServerEndpoint
from costage.transfer.pool import ConnectionPool

_LISTING_TIMEOUT = 10.0
_POSITION_TIMEOUT = 2.0
_CALL_TIMEOUT = 60.0

_logger = logging.getLogger(__name__)


def _require_servers(silent_names: list[str]) -> None:
    if silent_names:
        raise UnavailableError(
            f"the recovery of the control state awaits the block servers {', '.join(silent_names)}: "
            "start them, or remove those that are gone from the configuration file"
        )


class ArchiveReader:
    """Serves one attempt. After UnavailableError, another reader asks all servers again."""

    def __init__(
        self, pool: ConnectionPool, servers: Sequence[ServerEndpoint], content_key: bytes, history_id: int | None = None
    ) -> None:
        """With `history_id`, the logs of other histories are ignored."""
        self._pool = pool
        self._servers = {server.name: server for server in servers}
        self._codec = ArchiveCodec(content_key)
        self._selector = ChainSelector({server.name: server.site for server in servers}, history_id)
        self._history_id = history_id or 0
        self._holder_names: list[str] = []
        self._outdated_names: set[str] = set()
        """The servers that refuse the request, as those of an earlier release do."""
        self.highest_epoch = 0
        """Of any leader that has reached one of the servers."""

    @property
    def has_pieces(self) -> bool:
        return self._selector.has_pieces

    async def list_positions(self, timeout: float, fence: Fence | None = None) -> dict[str, Position]:
        """Return the latest position at each site that answers. With `fence`, no earlier leader extends one."""

        async def list_logs(server: ServerEndpoint) -> None:
            client = ArchiveClient(self._pool, server, fence)
            try:
                listing: ArchiveListing = await asyncio.wait_for(client.list_logs(persists_fence=bool(fence)), timeout)
            except ProtocolError:
                self._outdated_names.add(server.name)
            except (CostageError, TimeoutError) as error:
                _logger.debug("cannot list the archived logs of %s: %s", server.name, error)
            else:
                logs = list(map(self._codec.describe_log, listing.logs))
                self._selector.handle_listing(server.name, listing, logs)
                self.highest_epoch = max(self.highest_epoch, listing.epoch)

        await asyncio.gather(*map(list_logs, self._servers.values()))
        return self._selector.get_site_positions()

    async def find_position(
        self, position: Position, excluded_names: Collection[str], unused_names: set[str]
    ) -> Position:
        """Return the latest position of any copy. That needs a quorum only if it does not follow `position`.

        `excluded_names` are those of the state at `position`. `unused_names` have never answered an agent.
        """
        selector = self._selector
        selector.handle_state(position, excluded_names)
        await self.list_positions(_POSITION_TIMEOUT)
        while key := selector.find_torn_log():
            await self._read_log(*key)
        if not position.precedes(latest := find_latest(selector.get_site_positions().values())):
            if selector.list_holders():
                _require_servers(selector.list_awaited_servers())
            else:  # The state of an earlier release has pieces, but no archive yet.
                _require_servers(sorted(set(selector.list_possible_holders()) - unused_names - self._outdated_names))
        return latest

    async def find_chain(
        self, fence: Fence | None = None, position: Position | None = None, excluded_names: Collection[str] = ()
    ) -> Chain | None:
        """Return the latest chain with all pages of its image, or None if the archive is empty.

        `position` and `excluded_names` are those of the caller's own state.
        """
        selector, chains = self._selector, {}
        selector.handle_state(position or Position(), excluded_names)
        await self.list_positions(_LISTING_TIMEOUT, fence)
        while key := selector.find_unread_log():
            chains[key] = await self._read_log(*key)
            chains = {key: each for key, each in chains.items() if key == selector.get_latest_log(only_read=True)}
        _require_servers(selector.list_awaited_servers())
        if (key := selector.get_latest_log()) is None:
            return None
        self._select_source(*key)
        return chains[key]

    async def _read_log(self, server_name: str, log_name: str) -> Chain | None:
        chain = await self._load_chain(server_name, log_name)
        self._selector.handle_log(server_name, log_name, chain.tip if chain else None)
        if chain:
            state = await asyncio.to_thread(load_table, chain.image, ArchiveStatus)
            self._selector.handle_state(chain.tip.position, state.archive_status.excluded_names)
        return chain

    def _select_source(self, server_name: str, log_name: str) -> None:
        self._history_id = parse_history_id(log_name)
        self._holder_names = sorted(self._selector.list_holders(), key=lambda name: name != server_name)

    async def _load_chain(self, server_name: str, log_name: str) -> Chain | None:
        self._select_source(server_name, log_name)
        if chain := await asyncio.to_thread(self._codec.decode_log, await self._read_file(server_name, log_name)):
            for segment_id in chain.image.checkpoint.page_segments.values():
                if (data := await self.read_segment(segment_id)) is None:
                    return None
                for name, page in decode_value(data, Segment).pages.items():
                    chain.image.pages.setdefault(name, page)
        else:
            _logger.error("the archived log %s on %s is corrupt", log_name, server_name)
        return chain

    async def _read_file(self, server_name: str, name: str) -> bytes:
        client, loop = ArchiveClient(self._pool, self._servers[server_name]), asyncio.get_running_loop()
        try:
            async with asyncio.timeout(None) as timeout:
                client.call_listener = lambda is_running: timeout.reschedule(loop.time() + _CALL_TIMEOUT)
                return await client.read_file(name)
        except (CostageError, TimeoutError) as error:
            raise UnavailableError(f"cannot read {name} from {server_name}: {error or 'timeout'}") from None

    async def read_segment(self, segment_id: str) -> bytes | None:
        """Return a segment of the chain, or None if every copy lacks it or is corrupt."""
        failure = None
        for server_name in self._holder_names:
            try:
                stored = await self._read_file(server_name, get_segment_name(self._history_id, segment_id))
            except UnavailableError as error:
                failure = error
                continue
            data = await asyncio.to_thread(self._codec.decode_segment, stored)
            if data is not None and compute_segment_id(data) == segment_id:
                return data
        if failure:
            raise failure
        _logger.error("the log archive has no intact copy of segment %s", segment_id)
        return None
