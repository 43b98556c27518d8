"""TLS for bulk data, by the OpenSSL of the `cryptography` wheel, which has the vector AES instructions.

It encrypts a whole buffer in one call without the GIL, where `ssl` returns after each record. See journal/block-cpu.md.
"""

import functools
import socket
import ssl
from pathlib import Path

from OpenSSL import SSL, crypto
from OpenSSL._util import ffi, lib

from costage.model.errors import UsageError
from costage.model.striping.tags import Buffer
from costage.protocol.auth.tls import MAX_TLS_RECORD_SIZE, SERVICE_CERTIFICATE_FILE, SERVICE_KEY_FILE

_MODE_ENABLE_PARTIAL_WRITE = 1
_TLS12_CIPHERS = b"ECDHE+AESGCM:ECDHE+CHACHA20"


def create_bulk_server_context(security_directory: str | Path) -> SSL.Context:
    context, path = SSL.Context(SSL.TLS_SERVER_METHOD), Path(security_directory, SERVICE_CERTIFICATE_FILE)
    context.set_min_proto_version(SSL.TLS1_2_VERSION)
    context.set_cipher_list(_TLS12_CIPHERS)
    context.set_options(SSL.OP_NO_RENEGOTIATION | SSL.OP_NO_COMPRESSION)
    context.clear_mode(_MODE_ENABLE_PARTIAL_WRITE)
    try:
        context.use_certificate_chain_file(path)
        context.use_privatekey_file(Path(security_directory, SERVICE_KEY_FILE))
    except SSL.Error as error:
        raise UsageError(f"cannot load the service certificate {path} and its key: {error}") from None
    return context


@functools.lru_cache(maxsize=8)
def _create_client_context(ca_certificates: tuple[bytes, ...]) -> SSL.Context:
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
    """Raises the errors of a non-blocking socket. Only one thread may use it at a time."""

    def __init__(self, connection: socket.socket, context: SSL.Context | ssl.SSLContext) -> None:
        """A server passes its bulk context. A client passes the `ssl` context whose authorities it trusts."""
        if isinstance(context, ssl.SSLContext):
            # A rotation adds a CA to `context` while the process runs.
            self._tls = SSL.Connection(_create_client_context(tuple(context.get_ca_certs(True))), connection)
            self._tls.set_connect_state()
        else:
            self._tls = SSL.Connection(context, connection)
            self._tls.set_accept_state()
        self._receive_error: OSError | None = None

    def continue_handshake(self) -> bool:
        """Return whether it is complete. Its messages always fit in the socket's buffer."""
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise _convert_error(error) from None
        return True

    def send(self, data: Buffer) -> int:
        """Send all of `data`. After BlockingIOError a part may have left, so the next call must start with `data`."""
        try:
            return self._tls.send(data)
        except SSL.Error as error:
            raise _convert_error(error) from None

    def recv_into(self, buffer: memoryview) -> int:
        """Read records until `buffer` is full or the socket is empty. Polling misses the rest of a divided record."""
        if self._receive_error:
            raise self._receive_error
        count, length, read, handle = 0, len(buffer), lib.SSL_read, self._tls._ssl
        try:
            with ffi.from_buffer(buffer, require_writable=True) as address:
                while count < length:
                    # pyOpenSSL's method allocates and copies each record, so it only raises the error of a failure.
                    size = read(handle, address + count, length - count)
                    count += size if size > 0 else self._tls.recv_into(buffer[count:], MAX_TLS_RECORD_SIZE)
        except SSL.WantReadError:
            if not count:
                raise BlockingIOError from None
        except SSL.Error as error:
            if not count:
                raise _convert_error(error) from None
            self._receive_error = _convert_error(error)  # The bytes before it may name its cause.
        return count

    def has_buffered_data(self) -> bool:
        """Return whether `recv_into` has a result although the socket is not readable."""
        return bool(self._tls.pending() or self._receive_error)


def _convert_error(error: SSL.Error) -> OSError:
    if isinstance(error, SSL.WantReadError | SSL.WantWriteError):
        return BlockingIOError()
    if isinstance(error, SSL.SysCallError | SSL.ZeroReturnError):
        return ConnectionResetError(f"the TLS connection was closed: {error}")
    return ssl.SSLError(str(error))
