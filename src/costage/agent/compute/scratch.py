"""Keeps one job from filling the file system that holds all of a site's job directories."""

import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from costage.agent.compute.directories import AttemptDirectory
from costage.model.units import format_size
from costage.worker.directory_trees import measure_directory_size, remove_tree

CHECK_INTERVAL = 1.0
_RESERVE_SIZE = 2 * 10**9
"""What a job writes to a fast disk between two checks. A small file system reserves `_RESERVE_FRACTION` instead."""
_RESERVE_FRACTION = 0.1
_LAUNCH_SIZE = 16 * 10**6


class ScratchShortage(NamedTuple):
    reason: str
    job_id: int | None
    """The running job that must end."""
    blocks_launches: bool


def has_free_space(root: Path) -> bool:
    """Return whether the reserve would be far from used."""
    total_size, _, free_size = shutil.disk_usage(root)
    return free_size >= 2 * _compute_reserve_size(total_size)


def _compute_reserve_size(total_size: int) -> float:
    return min(_RESERVE_SIZE, total_size * _RESERVE_FRACTION)


def reclaim_scratch_space(root: Path, running: Mapping[int, AttemptDirectory]) -> ScratchShortage | None:
    """Remove failed jobs' working directories while space is short, and return any shortage that remains."""
    total_size, _, free_size = shutil.disk_usage(root)
    reserve_size = _compute_reserve_size(total_size)
    if free_size >= reserve_size:
        return None
    # A smaller directory is not the cause.
    min_size = reserve_size / 2
    for path in root.glob("*/run/*/"):
        is_running = any(path.parent == directory.scratch_path for directory in list(running.values()))
        if not is_running and free_size < reserve_size and measure_directory_size(path.parent) > min_size:
            remove_tree(path)
            free_size = shutil.disk_usage(root).free
    if free_size >= reserve_size:
        return None
    reason = f"the file system of {root} has {format_size(free_size)} of {format_size(total_size)} free"
    sizes = [(measure_directory_size(directory.path), job_id) for job_id, directory in list(running.items())]
    size, job_id = max(sizes, default=(0, 0))
    blocks_launches = free_size < min(_LAUNCH_SIZE, min_size)
    if size > min_size:
        return ScratchShortage(f"{reason}, and job {job_id} uses {format_size(size)}", job_id, blocks_launches)
    return ScratchShortage(reason, None, blocks_launches)
