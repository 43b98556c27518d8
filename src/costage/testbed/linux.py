"""The testbed's namespaces, mounts and child processes."""

import ctypes
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable, Collection
from pathlib import Path

from costage.model.linux import call_libc, set_parent_death_signal

CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
_MNT_DETACH = 2
_PR_SET_NAME = 15


def unshare_namespaces(flags: int) -> None:
    call_libc("unshare", flags)


def join_namespace(descriptor: int) -> None:
    call_libc("setns", descriptor, 0)


def join_namespaces(paths: list[str]) -> None:
    directory = os.getcwd()  # Joining a mount namespace resets it.
    for descriptor in [os.open(path, os.O_RDONLY) for path in paths]:
        join_namespace(descriptor)
        os.close(descriptor)
    os.chdir(directory)


def detach_mount(path: str) -> None:
    try:
        call_libc("umount2", os.fsencode(path), _MNT_DETACH)
    except PermissionError:
        subprocess.run(["fusermount3", "-u", "-z", path], check=True)


def mount_fuse_file(path: Path, device_descriptor: int) -> None:
    options = f"fd={device_descriptor},rootmode=100000,user_id=0,group_id=0,allow_other"
    call_libc("mount", b"costage-disk", bytes(path), b"fuse", ctypes.c_ulong(0), options.encode())


def isolate_network() -> bool:
    """Move to a new network namespace, and return whether that needed new user and mount namespaces too."""
    try:
        unshare_namespaces(CLONE_NEWNET)
        return False
    except PermissionError:
        user_id, group_id = os.geteuid(), os.getegid()
        unshare_namespaces(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWNET)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
        return True


def redirect_output(log_path: Path) -> None:
    with log_path.open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)


def fork_child(name: str, run: Callable[[], object], inherited_descriptors: Collection[int] = ()) -> int:
    """Call `run` in a child process that dies with its parent, and return the child's pid."""
    if pid := os.fork():
        return pid
    exit_status = 1
    try:
        set_parent_death_signal(signal.SIGKILL)
        call_libc("prctl", _PR_SET_NAME, name.encode())
        # With autogroup scheduling, all services of one session would together get the CPU share of a single job.
        os.setsid()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        first_descriptor = 3
        for descriptor in [*sorted(inherited_descriptors), os.sysconf("SC_OPEN_MAX")]:
            os.closerange(first_descriptor, descriptor)
            first_descriptor = descriptor + 1
        run()
        exit_status = 0
    except SystemExit as error:
        exit_status = int(bool(error.code))
    except BaseException:
        traceback.print_exc()
        sys.stderr.flush()
    finally:
        os._exit(exit_status)
