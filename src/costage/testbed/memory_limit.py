"""A bound on the page cache and process memory of a host, as a memory cgroup. It needs root."""

from pathlib import Path
from typing import Self

from costage.model.errors import CostageError
from costage.testbed.finalizer import Finalizer

_CGROUP_ROOT = "/sys/fs/cgroup"
# A cgroup is removable only without members, and a killed one may still wait for a disk.
_REMOVAL_SCRIPT = 'until rmdir "$1" || [ ! -d "$1" ]; do kill -KILL $(cat "$1/cgroup.procs"); sleep 0.05; done'


def _find_parent_cgroup() -> tuple[Path, str]:
    """Return the directory for new cgroups, and the name of their limit's file."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in paths:
        return Path(f"{_CGROUP_ROOT}/memory{paths['memory']}"), "memory.limit_in_bytes"
    # In version 2, a cgroup that has processes cannot limit its children.
    return Path(f"{_CGROUP_ROOT}{Path(paths['']).parent}"), "memory.max"


def join_cgroup(directory: str | Path) -> None:
    Path(directory, "cgroup.procs").write_text("0")


class MemoryLimit:
    """`name` must be unique on the machine."""

    def __init__(self, name: str) -> None:
        parent, self._limit_name = _find_parent_cgroup()
        self.directory = parent / f"costage-{name}"

    def create(self, size: int) -> Self:
        """Create the cgroup. `remove`, or the exit of the calling process, kills its members and removes it."""
        self._finalizer = Finalizer(_REMOVAL_SCRIPT, self.directory)
        self.helper_pids = [self._finalizer.pid]
        try:
            self.directory.mkdir(exist_ok=True)
            (self.directory / self._limit_name).write_text(str(size))
        except OSError as error:
            self.remove()
            raise CostageError(f"cannot bound the page cache with a memory cgroup: {error}") from None
        return self

    def join(self) -> None:
        join_cgroup(self.directory)

    def remove(self) -> None:
        self._finalizer.run()
