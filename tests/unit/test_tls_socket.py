import socket
import ssl

import pytest

from costage.protocol.auth import tls
from costage.protocol.auth.tls_socket import TlsSocket, create_bulk_server_context
from tests.block_servers import BlockServers


@pytest.fixture
async def security_directory(tmp_path):
    async with BlockServers(tmp_path) as cluster:
        return cluster.security_directory


@pytest.fixture
def sockets():
    client_socket, server_socket = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with client_socket, server_socket:
        yield client_socket, server_socket


def connect_sockets(sockets, client_directory, server_directory):
    client = TlsSocket(sockets[0], tls.create_client_context(client_directory))
    server = TlsSocket(sockets[1], create_bulk_server_context(server_directory))
    while not (client.continue_handshake() & server.continue_handshake()):
        pass
    return client, server


def test_rest_of_a_divided_record_is_reported_as_buffered(sockets, security_directory):
    client, server = connect_sockets(sockets, security_directory, security_directory)
    server.send(content := bytes(range(256)) * 200)
    buffer = memoryview(bytearray(2 * len(content)))
    assert client.recv_into(buffer[:50_000]) == 50_000 and client.has_buffered_data()
    assert client.recv_into(buffer[50_000:]) == len(content) - 50_000 and not client.has_buffered_data()
    assert buffer[: len(content)] == content
    with pytest.raises(BlockingIOError):
        client.recv_into(buffer)


@pytest.mark.parametrize("error_type", [ssl.SSLError, ConnectionResetError])
def test_bytes_before_a_forged_record_or_a_close_arrive_and_none_after(sockets, security_directory, error_type):
    client, server = connect_sockets(sockets, security_directory, security_directory)
    server.send(b"reason")
    if error_type is ssl.SSLError:
        sockets[1].send(b"\x17\x03\x03\x00\x20" + bytes(32))
        server.send(b"later")
    else:
        sockets[1].close()
    buffer = memoryview(bytearray(100))
    assert buffer[: client.recv_into(buffer)] == b"reason" and client.has_buffered_data()
    with pytest.raises(error_type):
        client.recv_into(buffer)


async def test_client_rejects_the_certificate_of_another_cluster(sockets, security_directory, tmp_path_factory):
    async with BlockServers(tmp_path_factory.mktemp("other")) as other:
        with pytest.raises(ssl.SSLError, match="certificate verify failed"):
            connect_sockets(sockets, security_directory, other.security_directory)
