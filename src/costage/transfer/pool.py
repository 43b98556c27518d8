"""The connections of one process and capability to block servers."""

import ssl
from collections.abc import Sequence

from costage.model.records import Capability
from costage.transfer.connection import BlockConnection, ServerEndpoint


class ConnectionPool:
    """Use it from one event loop. Connections to servers outside `site` use `tls_context`.

    If the link to a server's site is cut, one of `forwarders` at a third site carries the connection. One of `gateways`
    carries any connection that does not open directly, so only a client outside every site may pass them.
    """

    def __init__(
        self,
        site: str,
        capability: Capability,
        tls_context: ssl.SSLContext,
        forwarders: Sequence[ServerEndpoint] = (),
        gateways: Sequence[ServerEndpoint] = (),
    ) -> None:
        self.site = site
        self.capability = capability
        self._tls_context = tls_context
        self._forwarders = forwarders
        self._gateways = gateways
        self._connections: dict[tuple[str, int], BlockConnection] = {}

    def get_connection(self, server: ServerEndpoint, stream_index: int = 0) -> BlockConnection:
        """Return a connection that is open or opening. Each `stream_index` is a separate TCP stream.

        A failed connection is replaced at once, so the caller must back off between retries.
        """
        connection = self._connections.get((server.name, stream_index))
        if connection is not None and connection.server.address != server.address:
            connection.abort(f"the server moved to {server.address}")
        if connection is None or connection.error is not None or connection.is_superseded:
            tls_context = None if server.site == self.site else self._tls_context
            is_link_cut = connection is not None and connection.is_link_cut
            connection = BlockConnection(
                server, self.site, self.capability, tls_context, self._forwarders, is_link_cut, self._gateways
            )
            self._connections[server.name, stream_index] = connection
        return connection

    def set_capability(self, capability: Capability) -> None:
        """Renew the capability, on open connections too."""
        if capability != self.capability:
            self.capability = capability
            for connection in self._connections.values():
                connection.set_capability(capability)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.abort()
        self._connections.clear()
