import asyncio
import select
import socket
import ssl
from contextlib import suppress

from costage.client.io_thread import run_coroutine
from costage.protocol.auth.pki import create_security_directory
from costage.protocol.auth.tls import create_client_context, create_server_context


def test_connection_that_is_cancelled_as_its_handshake_ends_logs_no_error(tmp_path, caplog):
    async def cancel_connection(client, server):
        options = {"sock": client, "ssl": create_client_context(tmp_path), "server_hostname": "server"}
        task = asyncio.create_task(asyncio.get_running_loop().create_connection(asyncio.Protocol, **options))
        while not select.select([server], [], [], 0)[0]:
            await asyncio.sleep(0)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        incoming.write(server.recv(65536))
        with suppress(ssl.SSLWantReadError):
            create_server_context(tmp_path).wrap_bio(incoming, outgoing, server_side=True).do_handshake()
        server.sendall(outgoing.read())
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    create_security_directory(tmp_path, [])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        with client, listener.accept()[0] as server:
            run_coroutine(cancel_connection(client, server))
    assert "SSL protocol" not in caplog.text


def test_exception_of_a_callback_is_logged(caplog):
    async def schedule_failure():
        asyncio.get_running_loop().call_soon(int, "no number")
        await asyncio.sleep(0)

    run_coroutine(schedule_failure())
    assert "no number" in caplog.text
