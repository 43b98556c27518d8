"""Requests that make many changes in one commit."""

from collections.abc import Sequence, Sized
from typing import TypeVar

from costage.model.errors import UsageError

MAX_BATCH_LENGTH = 250
"""Bounds the time for which one request blocks the broker."""

_ItemT = TypeVar("_ItemT")


def split_batches(items: Sequence[_ItemT]) -> list[tuple[_ItemT, ...]]:
    return [tuple(items[start : start + MAX_BATCH_LENGTH]) for start in range(0, len(items), MAX_BATCH_LENGTH)]


def check_batch_length(items: Sized) -> None:
    if len(items) > MAX_BATCH_LENGTH:
        raise UsageError(f"{len(items)} changes exceed the limit of {MAX_BATCH_LENGTH} for one request")
