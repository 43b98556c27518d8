"""Capabilities and per-file grants, which block servers check offline with the cluster key.

A capability is public claims and a secret, the HMAC of the claims. Its holder proves possession by answering a
challenge, so the secret never crosses a connection. A grant names a user and is useless without that user's capability.
"""

import enum
import hmac
import math
import struct
import time
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from costage.model.errors import AccessDeniedError, AuthenticationError, UsageError
from costage.model.records import Capability
from costage.model.striping.geometry import PAGE_SIZE, Layout, count_blocks, get_block_size
from costage.model.striping.tags import count_pages
from costage.protocol.auth.tls import CAPABILITY_KEY_FILE
from costage.protocol.block.frames import CONNECTION_REQUEST_ID, Operation, PieceKey, encode_request_header

KEY_SIZE = 32
GRANT_SIZE = 16
PROOF_SIZE = 32

_WRITE_GRANT = struct.Struct("<II8s")
"""The page counts of the file and of the piece, and a MAC that also covers the user, the piece and the server."""
_WRITE_GRANT_ENTRY = struct.Struct(f"<QQ{GRANT_SIZE}s")
"""A generation, the hash of a server's name, and their write grant."""


class RequestClass(enum.IntEnum):
    """A block server serves lower values first."""

    RESERVED_READ = 0
    RESERVED_WRITE = 1
    """Fills, recalls and outputs of admitted jobs."""
    REPAIR = 2
    BEST_EFFORT = 3


class Claims(msgspec.Struct, frozen=True, omit_defaults=True):
    user: str
    expires_at: float
    """Unix time."""
    request_class: RequestClass = RequestClass.BEST_EFFORT
    job_id: int | None = None
    admission_order: int = 0
    """In a shortage, reserved reads with lower values are served first."""
    rate: float = 0.0
    """The reserved rate of the whole job, over all of its workers."""
    is_service: bool = False
    """A service needs no grants, and may manage the server."""
    is_delegated: bool = False
    """A block server reads for the user, so its reads continue the scans of the user's own connections."""

    def check_expiry(self) -> None:
        if self.expires_at < time.time():
            expiry = datetime.fromtimestamp(self.expires_at, UTC).isoformat(timespec="seconds")
            raise AuthenticationError(f"the capability of user {self.user!r} expired at {expiry}")


def compute_proof(secret: bytes, server_name: str, challenge: bytes) -> bytes:
    """Return the answer to `challenge`. It is valid only at the server `server_name`."""
    return hmac.digest(secret, server_name.encode() + b"\0" + challenge, "sha256")


def encode_authentication(capability: Capability, server_name: str, challenge: bytes) -> bytes:
    body = compute_proof(capability.secret, server_name, challenge) + capability.claims
    return encode_request_header(Operation.AUTHENTICATE, len(body), CONNECTION_REQUEST_ID) + body


def select_write_grant(grants: bytes, generation: int, server_name: str) -> bytes:
    """Return the grant for `generation` on `server_name` from the result of `issue_write_grants`, or no bytes."""
    key = generation, xxh3_64_intdigest(server_name.encode())
    return next((entry[2] for entry in _WRITE_GRANT_ENTRY.iter_unpack(grants) if entry[:2] == key), b"")


class CapabilityAuthority:
    """Issues and checks capabilities and grants."""

    def __init__(self, key: bytes, *other_keys: bytes) -> None:
        """During a rotation, what `other_keys` have signed is accepted too."""
        if len(key) != KEY_SIZE:
            raise UsageError(f"{CAPABILITY_KEY_FILE} has {len(key)} bytes: expected {KEY_SIZE}")
        self._key = key
        self._trusted = (self, *map(CapabilityAuthority, other_keys))

    def issue_capability(self, claims: Claims) -> Capability:
        encoded_claims = msgspec.msgpack.encode(claims)
        return Capability(encoded_claims, self._compute_secret(encoded_claims), claims.expires_at)

    def issue_service_capability(
        self, name: str, request_class: RequestClass = RequestClass.RESERVED_WRITE
    ) -> Capability:
        """Return a capability for the calling process itself. It holds the key, so an expiry would protect nothing."""
        return self.issue_capability(Claims(name, math.inf, request_class, is_service=True))

    def issue_grant(self, user: str, content_id: int) -> bytes:
        message = b"grant 1 %d %s" % (content_id, user.encode())
        return hmac.digest(self._key, message, "sha256")[:GRANT_SIZE]

    def issue_write_grants(self, user: str, content_id: int, size: int, layouts: Mapping[int, Layout]) -> bytes:
        """Permit only the pieces that a file of `size` bytes has in `layouts`, whose keys are generations."""
        entries = []
        for generation, layout in layouts.items():
            for name, numbers in layout.map_pieces(content_id, size).items():
                page_count = sum(count_pages(layout.get_block_length(size, number)) for number in numbers)
                key = PieceKey(content_id, generation)
                grant = self._compute_write_grant(user, name, key, count_pages(size), page_count)
                entries.append(_WRITE_GRANT_ENTRY.pack(generation, xxh3_64_intdigest(name.encode()), grant))
        return b"".join(entries)

    def check_proof(self, encoded_claims: bytes, proof: bytes, server_name: str, challenge: bytes) -> Claims:
        """Return the authenticated claims. The caller checks their expiry, at each request."""
        secrets = (authority._compute_secret(encoded_claims) for authority in self._trusted)
        if not any(hmac.compare_digest(proof, compute_proof(secret, server_name, challenge)) for secret in secrets):
            raise AuthenticationError(f"the capability is not valid for block server {server_name}")
        return msgspec.msgpack.decode(encoded_claims, type=Claims)

    def check_grant(self, claims: Claims, content_id: int, grant: bytes) -> None:
        for authority in self._trusted:
            if claims.is_service or hmac.compare_digest(grant, authority.issue_grant(claims.user, content_id)):
                return
        raise AccessDeniedError(f"user {claims.user!r} has no read grant for content {content_id:016x}")

    def check_write_grant(
        self, claims: Claims, server_name: str, key: PieceKey, grant: bytes, block_count: int, block_length: int
    ) -> float:
        """Check that `grant` permits writes to `key`, for a file of at least `block_count` blocks of `block_length`.

        Return the most pages that the piece may have on `server_name`.
        """
        if claims.is_service:
            return math.inf
        page_count, piece_page_count, _ = _WRITE_GRANT.unpack(grant)
        grants = (
            authority._compute_write_grant(claims.user, server_name, key, page_count, piece_page_count)
            for authority in self._trusted
        )
        if not any(hmac.compare_digest(grant, expected) for expected in grants):
            raise AccessDeniedError(f"user {claims.user!r} has no write grant for piece {key}")
        size = page_count * PAGE_SIZE
        granted_count, granted_length = count_blocks(size), min(size, get_block_size(size))
        if block_count > granted_count or block_length > granted_length:
            raise AccessDeniedError(
                f"the write to piece {key} exceeds the granted {granted_count} blocks of {granted_length} bytes"
            )
        return int(piece_page_count)

    def _compute_write_grant(self, user: str, server_name: str, key: PieceKey, *page_counts: int) -> bytes:
        message = b"write grant 3 " + msgspec.msgpack.encode([*key, *page_counts, server_name, user])
        return _WRITE_GRANT.pack(*page_counts, hmac.digest(self._key, message, "sha256"))

    def _compute_secret(self, encoded_claims: bytes) -> bytes:
        return hmac.digest(self._key, b"capability 1 " + encoded_claims, "sha256")


class ClusterKeys(NamedTuple):
    content_key: bytes
    """Derives the ids of outputs, which their pieces store, so no rotation changes it."""
    signing_keys: list[bytes]
    """The first one signs and encrypts; all of them verify and decrypt."""


def load_cluster_keys(security_directory: str | Path) -> ClusterKeys:
    """The file has the content key, and then the signing keys. Until the first rotation, one key is both."""
    content = Path(security_directory, CAPABILITY_KEY_FILE).read_bytes()
    if not content or len(content) % KEY_SIZE:
        raise UsageError(f"{CAPABILITY_KEY_FILE} has {len(content)} bytes: expected a multiple of {KEY_SIZE}")
    keys = [content[offset : offset + KEY_SIZE] for offset in range(0, len(content), KEY_SIZE)]
    return ClusterKeys(keys[0], keys[1:] or keys)


def load_authority(security_directory: str | Path) -> CapabilityAuthority:
    return CapabilityAuthority(*load_cluster_keys(security_directory).signing_keys)
