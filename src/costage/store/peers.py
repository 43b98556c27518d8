"""Calls to the brokers and agents, each of which holds a copy of the control state and of every segment."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import AuthenticationError, CostageError, ProtocolError, UnavailableError
from costage.protocol.api.store_api import GetPeerStatus, PeerStatus, ReadEnvironments, ReadSnapshot
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.rpc.async_client import AsyncRpcClient
from costage.protocol.rpc.base import ReplyT, Request
from costage.store.codec import decode_value
from costage.store.hedging import Failover
from costage.store.log.deltas import Checkpoint, Image

STATUS_TIMEOUT = 1.5
TRANSFER_TIMEOUT = 30.0
_MAJORITY_TIMEOUT = 5.0
_RETRY_INTERVAL = 0.1
_RECONNECTION_DELAY = 0.3


class PeerClient:
    def __init__(self, client: AsyncRpcClient, peers: Sequence[ProcessConfig]) -> None:
        self.client = client
        self.peers = peers
        self.protocol_errors: dict[str, str] = {}
        """By the name of each peer that refused the latest status request, as another release does."""
        self._failover = Failover([peer.address for peer in peers])

    async def call_any(self, request: Request[ReplyT], timeout: float) -> ReplyT:
        async def call_peer(address: str, remaining: float) -> ReplyT:
            try:
                return await self.client.call(address, request, timeout=remaining)
            except AuthenticationError as error:  # Its clock may be far off.
                raise UnavailableError(f"{address}: {error}") from None

        return await self._failover.call(type(request).__name__, call_peer, timeout, hedge_delay=1.0)

    async def get_status(self, peer: ProcessConfig, with_archive: bool = False) -> PeerStatus | None:
        try:
            status = await self.client.call(peer.address, GetPeerStatus(with_archive), timeout=STATUS_TIMEOUT)
        except ProtocolError as error:
            self.protocol_errors[peer.name] = str(error)
            return None
        except CostageError:
            status = None
        self.protocol_errors.pop(peer.name, None)
        return status

    async def collect_statuses(self) -> dict[ProcessConfig, PeerStatus]:
        """Return the status of each peer that answers."""
        statuses = await asyncio.gather(*map(self.get_status, self.peers))
        return {peer: status for peer, status in zip(self.peers, statuses, strict=True) if status}

    async def collect_site_statuses(self, own_site: str, is_witness: bool = False) -> dict[ProcessConfig, PeerStatus]:
        """Like `collect_statuses`, with the archive's positions, once `own_site`, most sites and a quorum of
        witnesses have answered, or all sites that do. `is_witness` is the caller's own status.

        Raise UnavailableError if fewer than half do: the others may have deltas that a reverted etcd member has lost.
        """

        async def ask_site(site: str) -> None:
            peers = [peer for peer in self.peers if peer.site == site]
            replies = await asyncio.gather(*(self.get_status(peer, True) for peer in peers))
            statuses.update((peer, status) for peer, status in zip(peers, replies, strict=True) if status)

        def count_answering_sites() -> int:
            return len({own_site, *(peer.site for peer in statuses)})

        statuses: dict[ProcessConfig, PeerStatus] = {}
        sites, deadline = {own_site, *(peer.site for peer in self.peers)}, time.monotonic() + _MAJORITY_TIMEOUT
        while True:
            tasks = {site: asyncio.create_task(ask_site(site)) for site in sites}
            try:
                await tasks[own_site]
                for task in asyncio.as_completed(tasks.values()):
                    await task
                    witness_sites = {peer.site for peer in statuses if statuses[peer].is_witness}
                    witness_sites.update([own_site] * is_witness)
                    if 2 * count_answering_sites() > len(sites) and 2 * len(witness_sites) >= len(sites):
                        break
            finally:
                for pending in tasks.values():
                    pending.cancel()
            if 2 * count_answering_sites() >= len(sites):
                return statuses
            if time.monotonic() > deadline:
                raise UnavailableError(f"only {count_answering_sites()} of {len(sites)} sites tell their latest delta")
            await asyncio.sleep(_RETRY_INTERVAL)

    async def fetch_environments(self, peer: ProcessConfig) -> dict[bytes, bytes]:
        """Return the encrypted environments that `peer` sends before any failure, by etcd key."""
        entries: dict[bytes, bytes] = {}
        with contextlib.suppress(CostageError):
            while part := await self.client.call(
                peer.address, ReadEnvironments(max(entries, default=b"")), timeout=TRANSFER_TIMEOUT
            ):
                entries |= part
        return entries

    async def fetch_image(self, peer: ProcessConfig) -> Image:
        part = first_part = await self.client.call(peer.address, ReadSnapshot(0), timeout=TRANSFER_TIMEOUT)
        while part.next_index is not None:
            part = await self.client.call(peer.address, ReadSnapshot(part.next_index), timeout=TRANSFER_TIMEOUT)
            if part.checkpoint != first_part.checkpoint:
                raise UnavailableError(f"{peer.name} replaced its snapshot during the transfer")
            first_part.pages.update(part.pages)
        return Image(decode_value(first_part.checkpoint, Checkpoint), first_part.pages, [])


@contextlib.asynccontextmanager
async def connect_peers(config: ClusterConfig, process: ProcessConfig | None = None) -> AsyncIterator[PeerClient]:
    """Connect to the brokers and agents other than `process`, nearest first. An operator's command passes None."""
    peers = [peer for peer in (*config.agents, *config.brokers) if peer != process]
    if process:
        peers.sort(key=lambda peer: config.get_distance(process.site, peer.site))
    issuer, name = TokenIssuer(config.security_directory), process.name if process else "admin"
    client = AsyncRpcClient(config.security_directory, lambda: issuer.get_service_token(name))
    try:
        yield PeerClient(client, peers)
    finally:
        await client.close()


async def collect_latest_statuses(
    config: ClusterConfig, process: ProcessConfig, peers: PeerClient, is_witness: bool
) -> dict[ProcessConfig, PeerStatus]:
    """Ask a majority of the sites. After a partition, TCP may delay the connections of `peers` for seconds."""
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(peers.collect_site_statuses(process.site, is_witness), _RECONNECTION_DELAY)
    async with connect_peers(config, process) as new_peers:
        return await new_peers.collect_site_statuses(process.site, is_witness)
