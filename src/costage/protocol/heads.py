"""The first pages of a remote file, which the agent copies into the job's directory while the workers start."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from costage.model.striping.tags import verify_pages

HEAD_DIRECTORY_VARIABLE = "COSTAGE_HEAD_DIRECTORY"


class Head(msgspec.Struct, frozen=True):
    part_size: int
    """A power of two, up to the file's block size. `data` is shorter only if the file is."""
    data: bytes
    page_tags: bytes
    version: Literal[1] = 1


def get_head_path(directory: str | Path, content_id: int) -> Path:
    return Path(directory, f"{content_id:016x}")


def load_head(content_id: int, file_size: int, block_size: int) -> Head | None:
    """Return the verified head of a file, or None if it is absent or damaged."""
    try:
        path = get_head_path(os.environ[HEAD_DIRECTORY_VARIABLE], content_id)
        head = msgspec.msgpack.decode(path.read_bytes(), type=Head)
    except (KeyError, OSError, ValueError, msgspec.DecodeError):
        return None
    if head.part_size <= 0 or block_size % head.part_size:
        return None
    runs = [(0, min(head.part_size, file_size))]
    return head if verify_pages(content_id, [(0, runs)], head.data, head.page_tags) else None
