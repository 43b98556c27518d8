"""Finding and ending the processes and mounts that belong to a testbed."""

import os
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from costage.testbed import linux

MEMBER_VARIABLE = "COSTAGE_TESTBED_MEMBER"
"""Holds the testbed's directory in the environment of the services, the commands at sites, and their descendants."""

_KILL_TIMEOUT = 30.0


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.Error:
        return False


def get_environment(process: psutil.Process) -> dict[str, str]:
    try:
        return process.environ()
    except (psutil.Error, OSError):
        return {}


def list_marked_processes(directory: Path) -> list[psutil.Process]:
    processes = []
    for pid in psutil.pids():
        with suppress(psutil.Error):
            process = psutil.Process(pid)
            if pid != os.getpid() and get_environment(process).get(MEMBER_VARIABLE) == str(directory):
                processes.append(process)
    return processes


def kill_processes(list_processes: Callable[[], Iterable[psutil.Process]]) -> None:
    """Kill until `list_processes` has no live process, since one may fork between the listing and the signal."""
    deadline = time.monotonic() + _KILL_TIMEOUT
    while (processes := list(filter(is_alive, list_processes()))) and time.monotonic() < deadline:
        mount_directories = list(filter(None, map(_find_mount_directory, processes)))
        # All stop first, so that none observes another's death, as in a power loss.
        for action in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with suppress(psutil.Error):
                    action(process)
        for directory in mount_directories:
            with suppress(OSError, subprocess.CalledProcessError):
                linux.detach_mount(directory)
        wait_for_exit(processes, 1.0)


def _find_mount_directory(process: psutil.Process) -> str | None:
    """Return the directory that a fusermount3 process would unmount if it were not killed too."""
    with suppress(psutil.Error, IndexError):
        if process.name() == "fusermount3":
            return process.cmdline()[-1]
    return None


def terminate_processes(processes: list[psutil.Process], timeout: float) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.terminate()
    wait_for_exit(processes, timeout)


def wait_for_exit(processes: list[psutil.Process], timeout: float) -> None:
    """Unlike `psutil.wait_procs`, leave the exit statuses to the parents, and do not wait for them to be collected."""
    deadline = time.monotonic() + timeout
    while any(map(is_alive, processes)) and time.monotonic() < deadline:
        time.sleep(0.01)


def detach_mounts(directory: Path) -> None:
    """Remove the FUSE mounts and hard disks that killed processes have left under `directory`."""
    for mount in psutil.disk_partitions(all=True):
        is_own_type = mount.fstype.startswith("fuse") or mount.device.startswith("/dev/loop")
        if is_own_type and directory in Path(mount.mountpoint).parents:
            with suppress(OSError):  # Its finalizer may be removing it too.
                linux.detach_mount(mount.mountpoint)
