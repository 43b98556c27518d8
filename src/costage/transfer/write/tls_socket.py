"""A TLS client that encrypts a whole block in one call without the GIL, where `ssl` returns after each 16 KiB.

Its OpenSSL, from the `cryptography` wheel, also has the vector AES instructions. See journal/write-path.md.
"""

import functools
import socket
import ssl
from collections.abc import Callable
from typing import Any, TypeVar

from OpenSSL import SSL, crypto

_MODE_ENABLE_PARTIAL_WRITE = 1

_ResultT = TypeVar("_ResultT")


@functools.lru_cache(maxsize=8)
def _create_context(ca_certificates: tuple[bytes, ...]) -> SSL.Context:
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_verify(SSL.VERIFY_PEER)
    context.clear_mode(_MODE_ENABLE_PARTIAL_WRITE)
    store = context.get_cert_store()
    assert store is not None
    for certificate in ca_certificates:
        store.add_cert(crypto.load_certificate(crypto.FILETYPE_ASN1, certificate))
    return context


class TlsSocket:
    """Raises the errors of a non-blocking socket. After BlockingIOError, `send` needs the same buffer again."""

    def __init__(self, connection: socket.socket, client_context: ssl.SSLContext) -> None:
        # A rotation adds a CA to `client_context` while the process runs.
        self._tls = SSL.Connection(_create_context(tuple(client_context.get_ca_certs(binary_form=True))), connection)
        self._tls.set_connect_state()

    def do_handshake(self) -> None:
        _call_openssl(self._tls.do_handshake)

    def send(self, data: memoryview) -> int:
        return _call_openssl(self._tls.send, data)

    def recv_into(self, buffer: Any) -> int:
        return _call_openssl(self._tls.recv_into, buffer)


def _call_openssl(function: Callable[..., _ResultT], *arguments: object) -> _ResultT:
    try:
        return function(*arguments)
    except (SSL.WantReadError, SSL.WantWriteError):
        raise BlockingIOError from None
    except (SSL.SysCallError, SSL.ZeroReturnError) as error:
        raise ConnectionResetError(f"the TLS connection was closed: {error}") from None
    except SSL.Error as error:
        raise ssl.SSLError(str(error)) from None
