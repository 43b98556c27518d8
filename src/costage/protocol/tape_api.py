"""Requests between movers."""

from costage.model.records import FileInfo
from costage.protocol.rpc_base import Request


class ReadSpoolBlock(Request[bytes], frozen=True):
    """The reply is empty unless the mover's spool has the block intact. The file may be incomplete and unverified."""

    file: FileInfo
    block_number: int
