"""Creation of the cluster's certificates and keys."""

import contextlib
import datetime
import ipaddress
import re
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from costage.model.config import ClusterConfig, split_address
from costage.model.durable import write_file
from costage.model.errors import UsageError
from costage.protocol.auth import tls

CERTIFICATE_LIFETIME = datetime.timedelta(days=3650)
_EXPIRY_MARGIN = datetime.timedelta(days=30)
_CA_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "costage cluster CA")])
_SERVICE_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "costage-service")])


def list_hosts(config: ClusterConfig) -> list[str]:
    addresses = [process.address for process in config.list_processes()]
    addresses += [member.peer_address or member.address for member in config.etcd]
    return sorted({split_address(address)[0] for address in addresses})


def create_security_directory(directory: str | Path, hosts: Iterable[str]) -> None:
    """Create the keys that are missing, and issue the service certificate for `hosts`.

    Existing keys are kept, so a call with more hosts invalidates no token and no certificate.
    """
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    ca_path = directory / tls.CA_CERTIFICATE_FILE
    if ca_path.exists():
        ca_key = load_private_key(directory / tls.CA_KEY_FILE)
    else:
        ca_key = _ensure_private_key(directory / tls.CA_KEY_FILE)
        _write_certificate(ca_path, _start_certificate(ca_key, ca_key), ca_key)
    service_certificate = (
        _start_certificate(_ensure_private_key(directory / tls.SERVICE_KEY_FILE), ca_key)
        .add_extension(x509.SubjectAlternativeName(_encode_hosts({"localhost", "127.0.0.1", *hosts})), critical=False)
        .add_extension(
            x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]), critical=False
        )
    )
    _write_certificate(directory / tls.SERVICE_CERTIFICATE_FILE, service_certificate, ca_key)
    _ensure_private_key(directory / tls.TOKEN_KEY_FILE)
    if not (directory / tls.CAPABILITY_KEY_FILE).exists():
        write_file(directory / tls.CAPABILITY_KEY_FILE, secrets.token_bytes(32), 0o600)


def load_private_keys(path: Path) -> list[ec.EllipticCurvePrivateKey]:
    """During a rotation a file has two keys, of which the first one signs."""
    try:
        blocks = re.split(rb"(?<=-----\n)(?=-----BEGIN)", path.read_bytes())
        keys = [serialization.load_pem_private_key(block, password=None) for block in blocks]
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot load the private key {path}: {error}") from None
    curve_keys = [key for key in keys if isinstance(key, ec.EllipticCurvePrivateKey)]
    if len(curve_keys) < len(keys):
        raise UsageError(f"{path} is not an elliptic curve private key")
    return curve_keys


def load_private_key(path: Path) -> ec.EllipticCurvePrivateKey:
    return load_private_keys(path)[0]


def list_expiring_certificates(directory: str | Path) -> list[str]:
    """Return a message for the signing authority and for the service certificate if it expires soon."""
    messages = []
    for name, command in ((tls.CA_CERTIFICATE_FILE, "rotate-keys"), (tls.SERVICE_CERTIFICATE_FILE, "init")):
        path = Path(directory, name)
        try:
            expires_at = x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
        except (OSError, ValueError) as error:
            messages.append(f"cannot load {path}: {getattr(error, 'strerror', error)}")
            continue
        if expires_at < (now := datetime.datetime.now(datetime.UTC)) + _EXPIRY_MARGIN:
            verb = "expired" if expires_at < now else "expires"
            messages.append(f"{path} {verb} on {expires_at:%Y-%m-%d}: run `costage admin {command}`")
    return messages


def _ensure_private_key(path: Path) -> ec.EllipticCurvePrivateKey:
    if not path.exists():
        content = ec.generate_private_key(ec.SECP256R1()).private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        write_file(path, content, 0o600)
    return load_private_key(path)


def _encode_hosts(hosts: Iterable[str]) -> Iterator[x509.GeneralName]:
    """XRootD's client compares even an IP address only with the DNS names."""
    for host in sorted(hosts):
        with contextlib.suppress(ValueError):
            yield x509.IPAddress(ipaddress.ip_address(host))
        if ":" not in host:
            yield x509.DNSName(host)


def _start_certificate(key: ec.EllipticCurvePrivateKey, ca_key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    is_ca = key is ca_key
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_CA_NAME if is_ca else _SERVICE_NAME)
        .issuer_name(_CA_NAME)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - datetime.timedelta(days=1))
        .not_valid_after(now + CERTIFICATE_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=is_ca, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()), critical=False)
    )


def _write_certificate(path: Path, builder: x509.CertificateBuilder, ca_key: ec.EllipticCurvePrivateKey) -> None:
    write_file(path, builder.sign(ca_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM), 0o644)
