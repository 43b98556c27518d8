"""The gateway's TLS transport, against asyncio's TLS client."""

import asyncio
import contextlib
import random
import socket
import ssl
import threading

import pytest

from costage.access.gateway import tls_transport
from costage.model.errors import IntegrityError
from costage.protocol.auth.pki import create_security_directory
from costage.protocol.auth.tls import create_client_context
from costage.protocol.auth.tls_socket import create_bulk_server_context

CONTENT = random.Random(0).randbytes(2**21)
"""Larger than the buffers of a socket pair."""


class RecordingProtocol(asyncio.Protocol):
    def __init__(self):
        self.received, self.is_paused, self.is_lost = asyncio.StreamReader(), False, asyncio.Event()

    def data_received(self, data):
        self.received.feed_data(data)

    def pause_writing(self):
        self.is_paused = True

    def resume_writing(self):
        self.is_paused = False

    def connection_lost(self, error):
        self.is_lost.set()


class Connection:
    def __init__(self, directory):
        create_security_directory(directory, ["localhost"])
        self.server_socket, self.client_socket = socket.socketpair()
        self.protocol, self.client_context = RecordingProtocol(), create_client_context(directory)
        context = create_bulk_server_context(directory)
        self.transport = tls_transport.TlsTransport(self.server_socket, context, self.protocol)

    async def __aenter__(self):
        self.reader, self.writer = await asyncio.open_connection(
            sock=self.client_socket, ssl=self.client_context, server_hostname="localhost"
        )
        await self.check_upload()
        return self

    async def __aexit__(self, *_):
        self.writer.transport.abort()
        await self.protocol.is_lost.wait()

    async def check_upload(self):
        self.writer.write(CONTENT)
        assert await self.protocol.received.readexactly(len(CONTENT)) == CONTENT


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_buffered_and_threaded_writes_arrive_in_order(tmp_path, version):
    connection = Connection(tmp_path)
    connection.client_context.maximum_version = version
    async with connection:
        connection.transport.write(CONTENT)
        assert connection.protocol.is_paused
        download = asyncio.create_task(connection.reader.read())
        await connection.transport.send_from_thread(chunk for chunk in (b"", b"thread", memoryview(CONTENT)[1:]))
        assert not connection.protocol.is_paused
        await connection.check_upload()
        connection.transport.write(CONTENT[2:])
        connection.transport.close()
        assert await download == CONTENT + b"thread" + CONTENT[1:] + CONTENT[2:]


async def test_failed_read_ends_the_connection(tmp_path):
    def iterate_chunks():
        yield b"first"
        raise IntegrityError("no intact copy")

    async with Connection(tmp_path) as connection:
        with pytest.raises(IntegrityError):
            await connection.transport.send_from_thread(iterate_chunks())
        connection.transport.write(b"error reply")
        assert await connection.reader.read() == b"first"


async def test_abandoned_reply_is_closed_by_its_own_thread(tmp_path):
    def iterate_chunks():
        threads.append(threading.current_thread())
        try:
            while True:
                yield CONTENT
        finally:
            threads.append(threading.current_thread())

    threads = []
    async with Connection(tmp_path) as connection:
        sending = asyncio.create_task(connection.transport.send_from_thread(iterate_chunks()))
        await connection.reader.readexactly(1)
        connection.writer.transport.abort()
        with pytest.raises(ConnectionResetError):
            await sending
    assert threads == [threads[0]] * 2


async def test_descriptor_is_not_reused_while_a_cancelled_sender_runs(tmp_path):
    def iterate_chunks():
        is_readable.wait()
        yield b"late"

    is_readable = threading.Event()
    async with Connection(tmp_path) as connection:
        with contextlib.ExitStack() as stack:
            stack.callback(is_readable.set)
            sending = asyncio.create_task(connection.transport.send_from_thread(iterate_chunks()))
            await asyncio.sleep(0)
            sending.cancel()
            assert await connection.reader.read() == b""
            assert connection.server_socket.fileno() >= 0
        while connection.server_socket.fileno() >= 0:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(("data", "timeout"), [(b"", 0.01), (b"GET / HTTP/1.1\r\n\r\n", 3600)])
async def test_silent_or_cleartext_client_is_disconnected(tmp_path, monkeypatch, data, timeout):
    monkeypatch.setattr(tls_transport, "HANDSHAKE_TIMEOUT", timeout)
    connection = Connection(tmp_path)
    with connection.client_socket:
        connection.client_socket.sendall(data)
        await connection.protocol.is_lost.wait()
    assert connection.server_socket.fileno() < 0
