"""An agent's signed statement to the broker of which pieces of a small output the block servers have synced."""

import hmac

import msgspec

from costage.model.errors import AccessDeniedError


class WriteReceipt(msgspec.Struct, frozen=True, array_like=True):
    content_id: int
    """New for each write, so that no other write, and no other commit, refers to these pieces."""
    generation: int
    """A provisional one, of both replicas."""
    pieces: dict[int, dict[str, list[int]]]
    """By layout id and server, the block numbers."""
    signature: bytes = b""


def _compute_signature(key: bytes, user: str, size: int, receipt: WriteReceipt) -> bytes:
    fields = user, size, receipt.content_id, receipt.generation, receipt.pieces
    return hmac.digest(key, b"write receipt\0" + msgspec.msgpack.encode(fields), "sha256")


def sign_receipt(key: bytes, user: str, size: int, receipt: WriteReceipt) -> WriteReceipt:
    return msgspec.structs.replace(receipt, signature=_compute_signature(key, user, size, receipt))


def verify_receipt(key: bytes, user: str, size: int, receipt: WriteReceipt) -> None:
    """A user can reach the broker directly, and could otherwise give a name to any content id."""
    if not hmac.compare_digest(receipt.signature, _compute_signature(key, user, size, receipt)):
        raise AccessDeniedError(f"access denied: no agent has signed the receipt of content {receipt.content_id:016x}")
