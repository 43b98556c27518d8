"""Fault injection. Each fault is followed by its undo. Where `name` is that of a process, it may also be a host."""

import errno
import math
import resource
import shutil
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import msgspec

from costage.model.config import load_config, split_address
from costage.model.errors import UsageError
from costage.model.paths import normalize_path
from costage.testbed import corruption
from costage.testbed.configuration import DirectoryLayout, has_hard_disk
from costage.testbed.control import call_supervisor
from costage.testbed.status import ProcessStatus
from costage.testbed.tape import DriveFault, TapeLibrary
from costage.testbed.topology import Server, load_topology
from costage.testbed.waiting import wait_until

Targets = str | Sequence[str]
"""Names of sites, hosts or processes."""

_DEFAULT_SERVER = Server()


def _list_targets(targets: Targets) -> list[str]:
    return [targets] if isinstance(targets, str) else list(targets)


class Faults:
    def __init__(self, layout: DirectoryLayout) -> None:
        self._layout = layout

    def _call_supervisor(self, method: str, *arguments: object) -> Any:
        return call_supervisor(self._layout.root, method, *arguments)

    def list_target_processes(self, name: str) -> list[ProcessStatus]:
        """Return the processes that a fault on `name` affects."""
        return msgspec.convert(self._call_supervisor("list_target_processes", name), list[ProcessStatus])

    def _call_for_processes(self, method: str, name: str, *arguments: object) -> None:
        for process in self.list_target_processes(name):
            self._call_supervisor(method, process.name, *arguments)

    def kill_process(self, name: str) -> None:
        """Send SIGKILL, and wait for the exit."""
        self._call_for_processes("kill_process", name)

    def restart_process(self, name: str) -> None:
        """Start the process if it is down. This does not wait until it is ready."""
        self._call_for_processes("start_process", name)

    def pause_process(self, name: str) -> None:
        """Send SIGSTOP. The kernel still accepts connections, so the process is also a mute peer."""
        self._call_for_processes("set_paused", name, True)

    def resume_process(self, name: str) -> None:
        self._call_for_processes("set_paused", name, False)

    def slow_server(self, name: str, fraction: float = 0.2) -> None:
        """Cap the network interface of the server's host at `fraction` of its rate."""
        self._call_supervisor("set_server_speed", name, fraction)

    def restore_server(self, name: str) -> None:
        self.slow_server(name, 1.0)

    def _list_hard_disk_users(self, name: str) -> list[str]:
        first, *_ = processes = self.list_target_processes(name)
        if not has_hard_disk(self._layout, load_topology(self._layout.topology), first.name, first.role):
            remedy = "set `hard_disk = true` in its `servers` entry, or add its role to `hard_disk_roles`"
            raise UsageError(f"{name} has no modelled hard disk: {remedy}")
        return [process.name for process in processes]

    def slow_disk(self, name: str, fraction: float = 0.2) -> None:
        """Run a modelled hard disk at `fraction` of its speed. At 0 it stalls, until the undo or its process's kill."""
        for process_name in self._list_hard_disk_users(name):
            self._layout.get_hard_disk(process_name).set_speed(fraction)

    def restore_disk_speed(self, name: str) -> None:
        self.slow_disk(name, 1.0)

    def fail_disk(self, name: str) -> None:
        """Make a modelled hard disk return EIO. Its server keeps running."""
        for process_name in self._list_hard_disk_users(name):
            self._layout.get_hard_disk(process_name).fail()

    def recover_disk(self, name: str) -> None:
        """Mount a failed disk again with what it had stored, and restart its server unless a fault has killed it."""
        for process_name in self._list_hard_disk_users(name):
            self._call_supervisor("recover_disk", process_name)

    def skew_clock(self, name: str, offset: float) -> None:
        """Add `offset` seconds to the Unix time of a service, also after its restart."""
        self._call_for_processes("set_clock_offset", name, offset)

    def restore_clock(self, name: str) -> None:
        self.skew_clock(name, 0.0)

    def add_server(
        self, site: str, capacity: int = _DEFAULT_SERVER.capacity, rate: float = _DEFAULT_SERVER.rate
    ) -> str:
        """Add a block server to the configuration file, start it, and return its name."""
        return str(self._call_supervisor("add_server", site, capacity, rate))

    def remove_server(self, name: str) -> None:
        """Remove the last server or host of a site, and its disks."""
        for process in reversed(self.list_target_processes(name)):
            self._call_supervisor("remove_server", process.name)
            with suppress(FileNotFoundError):
                shutil.rmtree(process.data_directory)

    def erase_disk(self, name: str) -> None:
        """Kill a process of any role and empty its data directory. `restart_process` brings it back."""
        self.kill_process(name)
        self._call_for_processes("detach_mounts", name)
        for process in self.list_target_processes(name):
            # The directory itself may be a mount point.
            for path in Path(process.data_directory).iterdir():
                if path.is_dir() and not path.is_symlink():
                    _remove_busy_directory(path)
                else:
                    path.unlink()

    def _get_backup_directory(self, process: ProcessStatus, kind: str) -> Path:
        return self._layout.faults / f"{process.name}.{kind}"

    def snapshot_disk(self, name: str) -> None:
        """Copy the data directory for `roll_back_disk`. The process is paused meanwhile."""
        processes = self.list_target_processes(name)
        with ExitStack() as stack:
            for process in processes:
                if process.state == "running":
                    self.pause_process(process.name)
                    stack.callback(self.resume_process, process.name)
            for process in processes:
                snapshot = self._get_backup_directory(process, "snapshot")
                shutil.rmtree(snapshot, ignore_errors=True)
                _copy_data_directory(process.data_directory, snapshot)

    def roll_back_disk(self, name: str) -> None:
        """Kill the process and restore its latest `snapshot_disk`. `restart_process` brings it back."""
        processes = self.list_target_processes(name)
        snapshots = {process.data_directory: self._get_backup_directory(process, "snapshot") for process in processes}
        if not all(map(Path.exists, snapshots.values())):
            raise UsageError(f"cannot roll back {name}: its disk has no snapshot")
        self.erase_disk(name)
        for data_directory, snapshot in snapshots.items():
            shutil.copytree(snapshot, data_directory, symlinks=True, dirs_exist_ok=True)

    def fill_disk(self, name: str, file_size_limit: int = 0) -> None:
        """Fail each write of the process beyond offset `file_size_limit` of a file, also after a restart."""
        self._call_for_processes("set_file_size_limit", name, file_size_limit)

    def free_disk(self, name: str) -> None:
        self.fill_disk(name, resource.RLIM_INFINITY)

    def corrupt_disk(self, name: str, mode: corruption.Mode = "flip", piece_count: int | None = None) -> list[Path]:
        """Damage `piece_count` pieces of each block server, by default all, and return their paths."""
        paths = []
        for process in self.list_target_processes(name):
            backup_directory = self._get_backup_directory(process, "intact")
            paths += corruption.corrupt_pieces(Path(process.data_directory), backup_directory, mode, piece_count)
        return paths

    def repair_disk(self, name: str) -> None:
        """Restore the damaged pieces that the server has not replaced or removed."""
        for process in self.list_target_processes(name):
            corruption.restore_pieces(Path(process.data_directory), self._get_backup_directory(process, "intact"))

    def degrade_link(
        self,
        first_site: str,
        second_site: str,
        *,
        rate: float | None = None,
        round_trip: float | None = None,
        loss: float | None = None,
    ) -> None:
        """Change both directions of a link. An omitted condition takes its value in the topology."""
        changes = {"rate": rate, "round_trip": round_trip, "loss": loss}
        self._call_supervisor(
            "set_link", first_site, second_site, {key: changes[key] for key in changes if changes[key] is not None}
        )

    def restore_link(self, first_site: str, second_site: str) -> None:
        self.degrade_link(first_site, second_site)

    def partition_network(self, side: Targets, other_side: Targets = (), *, one_way: bool = False) -> None:
        """Silently drop packets between two groups, or with `one_way` only those that `side` sends.

        `other_side` defaults to all other hosts. An agent's host also runs its site's clients. Partitions accumulate.
        """
        self._call_supervisor("set_partition", _list_targets(side), _list_targets(other_side), one_way, True)

    def heal_network(self, side: Targets = (), other_side: Targets = (), *, one_way: bool = False) -> None:
        """End the partition with these arguments, or without arguments every partition."""
        if side:
            self._call_supervisor("set_partition", _list_targets(side), _list_targets(other_side), one_way, False)
        else:
            self._call_supervisor("heal_network")

    def _list_site_processes(self, site: str) -> list[str]:
        config = load_config(self._layout.config)
        return [process.name for process in config.list_processes() if process.site == config.get_site(site).name]

    def destroy_site(self, site: str) -> None:
        """Kill the site's services, workers and clients at once, and erase its disks. Cartridges survive."""
        self._call_supervisor("kill_site", site)
        for name in self._list_site_processes(site):
            self.erase_disk(name)

    def restore_site(self, site: str) -> None:
        """Start every process of the site that is down."""
        for name in self._list_site_processes(site):
            self.restart_process(name)

    def _set_drive_fault(self, name: str, fault: DriveFault, is_active: bool) -> None:
        movers = load_config(self._layout.config).movers
        drives = (mover.drive for mover in movers if name in (mover.drive, mover.name, split_address(mover.address)[0]))
        drive = next(drives, None)
        if drive is None:
            raise UsageError(f"unknown drive {name!r}: the drives are {', '.join(mover.drive for mover in movers)}")
        TapeLibrary(self._layout.tape).set_drive_fault(drive, fault, is_active)

    def fail_drive(self, name: str, *, stalled: bool = False) -> None:
        """Make each operation of a drive, given by its own name or its mover's, fail or (`stalled`) block."""
        self._set_drive_fault(name, "stalled" if stalled else "failed", True)

    def repair_drive(self, name: str) -> None:
        self._set_drive_fault(name, "failed", False)
        self._set_drive_fault(name, "stalled", False)

    def corrupt_tape(self, path: str, read_count: float = math.inf) -> None:
        """Flip a bit in the next `read_count` tape reads of `path`, by default in all."""
        TapeLibrary(self._layout.tape).corrupt_file(normalize_path(path), read_count)


def _remove_busy_directory(path: Path) -> None:
    """Workers outlive their agent, and keep creating files in its directory."""

    def try_removal() -> bool:
        shutil.rmtree(path, ignore_errors=True)
        return not path.exists()

    wait_until(try_removal)


def _copy_data_directory(source: str | Path, target: Path) -> None:
    """Workers are not paused with their agent, and may remove files meanwhile."""
    try:
        shutil.copytree(source, target, symlinks=True, ignore=_list_uncopyable_names)
    except shutil.Error as error:
        if not all(message.startswith(f"[Errno {errno.ENOENT}]") for _, _, message in error.args[0]):
            raise


def _list_uncopyable_names(directory: str, names: list[str]) -> list[str]:
    paths = [Path(directory, name) for name in names]
    return [path.name for path in paths if path.is_socket() or path.is_fifo() or path.is_mount()]
