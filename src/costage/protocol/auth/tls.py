"""TLS contexts, and the names of the files in `security_directory`."""

import contextlib
import ssl
from pathlib import Path
from typing import Any

from costage.model.errors import UsageError

CA_CERTIFICATE_FILE = "ca.pem"
"""The only file that users need."""
CA_KEY_FILE = "ca.key"
SERVICE_CERTIFICATE_FILE = "service.pem"
SERVICE_KEY_FILE = "service.key"
TOKEN_KEY_FILE = "token.key"
CAPABILITY_KEY_FILE = "capability.key"
ISSUERS_DIRECTORY = "issuers"
MAX_TLS_RECORD_SIZE = 1 << 14


class _ClientContext(ssl.SSLContext):
    """Also trusts what is added to the file later, since a worker cannot restart when the authority is rotated."""

    authority_path: Path
    _file_version: tuple[int, int] | None = None

    def load_authorities(self) -> None:
        status = self.authority_path.stat()
        if (version := (status.st_mtime_ns, status.st_size)) != self._file_version:
            self.load_verify_locations(self.authority_path)
            self._file_version = version

    def get_ca_certs(self, binary_form: bool = False) -> Any:
        with contextlib.suppress(OSError):
            self.load_authorities()
        return super().get_ca_certs(binary_form)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        with contextlib.suppress(OSError):
            self.load_authorities()
        return super().wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        with contextlib.suppress(OSError):
            self.load_authorities()
        return super().wrap_bio(*arguments, **options)


def _load_service_certificate(context: ssl.SSLContext, security_directory: str | Path) -> None:
    path = Path(security_directory, SERVICE_CERTIFICATE_FILE)
    try:
        context.load_cert_chain(path, Path(security_directory, SERVICE_KEY_FILE))
    except OSError as error:
        raise UsageError(f"cannot load the service certificate {path} and its key: {error}") from None


def create_server_context(security_directory: str | Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    _load_service_certificate(context, security_directory)
    return context


def _configure_client_context(context: ssl.SSLContext) -> None:
    # The CA signs only service certificates, and all services are equally trusted. A host name check would add
    # nothing, and every added server would need a new certificate.
    context.check_hostname = False
    # With OpenSSL 3.0, a handshake over the default group, X25519, takes five times the CPU time on both sides.
    context.set_ecdh_curve("prime256v1")


def create_authority_context(certificates: str) -> ssl.SSLContext:
    """Return a client context that trusts only `certificates`, the content of the cluster's CA file."""
    _configure_client_context(context := ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    context.load_verify_locations(cadata=certificates)
    return context


def create_client_context(security_directory: str | Path, *, with_certificate: bool = False) -> ssl.SSLContext:
    """Return a context that trusts only the cluster's CA. etcd requires `with_certificate`."""
    _configure_client_context(context := _ClientContext(ssl.PROTOCOL_TLS_CLIENT))
    path = context.authority_path = Path(security_directory, CA_CERTIFICATE_FILE).absolute()
    try:
        context.load_authorities()
    except OSError as error:
        raise UsageError(f"cannot load the CA certificate {path}: {error}") from None
    if with_certificate:
        _load_service_certificate(context, security_directory)
    return context
