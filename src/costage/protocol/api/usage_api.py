"""Operators' queries of an agent's accounting. Each record is at one agent, so a caller asks all of them."""

from typing import Literal

import msgspec

from costage.protocol.rpc.base import Request


class FileUsage(msgspec.Struct, frozen=True):
    """One saved version of an output, or what a site's servers sent of one file to one user and job in a UTC day."""

    time: float
    action: Literal["read", "save"]
    user: str
    job_id: int | None
    path: str
    """Empty if the file had lost its name before it was recorded."""
    content_id: int
    size: int


class UserUsage(msgspec.Struct):
    user: str
    read_file_count: int = 0
    read_size: int = 0
    saved_file_count: int = 0
    saved_size: int = 0


class GetUsageTotals(Request[list[UserUsage]], frozen=True):
    user: str | None
    first_day: int
    """Counted from 1970-01-01, UTC."""


class FileUsagePage(msgspec.Struct, frozen=True):
    records: list[FileUsage]
    cursor: int | None


class ListFileUsage(Request[FileUsagePage], frozen=True):
    user: str | None
    first_day: int
    cursor: int = 0
