"""The kernel's record of a connection tells an HTTP client's timeout from its cancellation."""

import fcntl
import os
import socket
import termios
import time
from collections import namedtuple

import pytest

from costage.access.gateway.tls_transport import TlsTransport
from costage.testbed import wait_until
from costage.worker.metering.gateway_connections import SCAN_INTERVAL, GatewayConnections

Gateway = namedtuple("Gateway", "address")


def test_connection_that_is_closed_before_its_first_byte_is_a_timeout():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        gateway = Gateway(f"127.0.0.1:{listener.getsockname()[1]}")
        connections = GatewayConnections([gateway], {3: os.getpid()})
        with socket.create_connection(listener.getsockname()):
            for _ in range(2):
                connections.scan_sockets()
                time.sleep(SCAN_INTERVAL)
            assert not connections.handshake_timeout_times
        times = wait_until(lambda: connections.scan_sockets() or connections.handshake_timeout_times)
    assert list(times) == [(3, gateway)]


@pytest.mark.parametrize("is_timeout", [False, True])
def test_stall_of_a_body_counts_only_until_the_client_closes(is_timeout):
    transport = TlsTransport.__new__(TlsTransport)
    transport._is_waiting, transport._abandoned_wait_time = True, 0.0
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        transport._socket, started_at = listener.accept()[0], time.monotonic()
        transport._socket.send(b"x")
        client.recv(1)
        # A retransmission would restart the kernel's clock, so the stall begins once the byte is acknowledged.
        wait_until(lambda: fcntl.ioctl(transport._socket, termios.TIOCOUTQ, bytes(4)) == bytes(4))
        time.sleep(0.5 * is_timeout)
    # `open_time` includes the arrival of the FIN, so no scheduling delay can move the result out of its bounds.
    assert transport._socket.recv(1) == b""
    open_time = time.monotonic() - started_at
    time.sleep(0.5)
    with transport._socket:
        assert 0.4 * is_timeout <= transport.measure_abandoned_wait() <= open_time + 0.25
