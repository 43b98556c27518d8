"""The hard disks and memory limits of a testbed's hosts, which its supervisor owns."""

import os

from costage.testbed.configuration import DirectoryLayout, ServerHost
from costage.testbed.hard_disk import HardDisk
from costage.testbed.memory_limit import MemoryLimit


class Hardware:
    def __init__(self, layout: DirectoryLayout) -> None:
        self.disks: dict[str, HardDisk] = {}
        """By process name."""
        self.memory_limits: dict[str, MemoryLimit] = {}
        """By host."""
        self._layout = layout

    def add_host(self, host: ServerHost) -> None:
        if host.entry.hard_disk:
            size = host.entry.get_memory_size() * host.entry.count
            self.memory_limits[host.address] = MemoryLimit(f"{os.getpid()}-{host.address}").create(size)
            for name in host.server_names:
                self.add_disk(name, host.entry.capacity)

    def add_disk(self, name: str, capacity: int) -> None:
        self.disks[name] = self._layout.get_hard_disk(name).attach(capacity)

    def end_stall(self, name: str) -> None:
        """A killed process exits only when its disk commands have completed."""
        if name in self.disks and self.disks[name].is_stalled:
            self.disks[name].set_speed(1.0)

    def remove_disk(self, name: str) -> None:
        if disk := self.disks.pop(name, None):
            disk.detach()
            disk.delete_image()

    def list_helper_pids(self) -> set[int]:
        owners: list[HardDisk | MemoryLimit] = [*self.disks.values(), *self.memory_limits.values()]
        return {pid for owner in owners for pid in owner.helper_pids}

    def release(self) -> None:
        while self.memory_limits:
            self.memory_limits.popitem()[1].remove()
        while self.disks:
            self.disks.popitem()[1].detach()
