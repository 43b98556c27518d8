"""Readers of /proc. Each returns nothing for a process that has ended, or that belongs to another account."""

import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path


def read_process_file(process_id: int, name: str) -> bytes:
    try:
        return Path(f"/proc/{process_id}/{name}").read_bytes()
    except OSError:
        return b""


def read_process_link(process_id: int, name: str) -> str:
    try:
        return os.readlink(f"/proc/{process_id}/{name}")
    except OSError:
        return ""


def list_process_directory(process_id: int, name: str) -> list[str]:
    try:
        return os.listdir(f"/proc/{process_id}/{name}")
    except OSError:
        return []


def read_named_fields(process_id: int, name: str) -> dict[bytes, bytes]:
    """Return the first word of each line's value, in a file such as `status`."""
    return dict(re.findall(rb"^(\w+):[ \t]+(\w+)", read_process_file(process_id, name), re.MULTILINE))


def read_stat_fields(process_id: int) -> dict[int, bytes]:
    return parse_stat_fields(read_process_file(process_id, "stat"))


def parse_stat_fields(line: bytes) -> dict[int, bytes]:
    """Return the fields that follow the program's name, by their numbers in proc_pid_stat(5)."""
    return dict(enumerate(line.rpartition(b")")[2].split(), start=3))


def get_program_name(process_id: int) -> str:
    return read_process_file(process_id, "comm").decode(errors="replace").strip()


def is_write_descriptor(process_id: int, number: str) -> bool:
    return bool(int(read_named_fields(process_id, f"fdinfo/{number}").get(b"flags", b"0"), 8) & os.O_ACCMODE)


def list_descendants(root_id: int) -> list[int]:
    """Return parents before their children."""
    return list(iterate_process_tree(root_id))[1:]


def iterate_process_tree(root_id: int) -> Iterator[int]:
    """Find a process's children only after the caller has examined it, so a descriptor that it passes on is seen."""
    process_ids = [root_id]
    for process_id in process_ids:
        yield process_id
        for thread_id in list_process_directory(process_id, "task"):
            process_ids += map(int, read_process_file(process_id, f"task/{thread_id}/children").split())


def raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 is below one descriptor for each connection, share or open output."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
