"""A modelled hard disk below a real file system, for any program. It needs root, but no testbed.

ext4 -- loop device -- FUSE file (hard_disk_model) -- sparse image
"""

import fcntl
import os
import subprocess
import sys
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Self

import msgspec

from costage.model.errors import CostageError, UsageError
from costage.testbed import hard_disk_model, linux
from costage.testbed.finalizer import HELPER_ENVIRONMENT, Finalizer
from costage.testbed.waiting import wait_until

# Room for tags, the journal and inode tables, and enough free space for contiguous allocation.
_IMAGE_SIZE_RATIO = 1.15
_MIN_IMAGE_SIZE = 2**28
_FORMAT_OPTIONS = ("-q", "-m0", "-Tdefault", "-b4096", "-Enodiscard,lazy_itable_init=1,lazy_journal_init=1")
# Removing a mount point also removes its copies in other mount namespaces.
_DETACH_SCRIPT = 'umount --lazy --no-canonicalize "$1" "$2"; rmdir "$1"; rm "$2"'
_DETACH_TIMEOUT = 10.0
# What current kernels choose for a rotational disk. It also caps each POSIX_FADV_WILLNEED.
_DEFAULT_READ_AHEAD_SIZE = 2**23


class DiskCounters(msgspec.Struct, frozen=True):
    """Totals since the disk's image was created."""

    busy_time: float
    read_byte_count: int
    written_byte_count: int
    command_count: int
    seek_count: int

    def __sub__(self, earlier: Self) -> "DiskCounters":
        return DiskCounters(*(getattr(self, name) - getattr(earlier, name) for name in self.__struct_fields__))


def find_hard_disk_obstacle() -> str | None:
    """Return why this process cannot attach a hard disk, if it cannot."""
    if os.geteuid() == 0 and all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")):
        return None
    return "modelled hard disks need root, /dev/fuse and loop devices"


def check_speed_fraction(fraction: float) -> None:
    if not 0 < fraction <= 1:
        raise UsageError(f"invalid speed fraction {fraction}: expected a number above 0 and at most 1")


def _try_lock(descriptor: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def _run_tool(*command: str | Path) -> None:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, env=HELPER_ENVIRONMENT)
    if result.returncode:
        raise CostageError(f"{command[0]} exited with status {result.returncode}: {result.stderr.strip()}")


class HardDisk:
    """One process attaches and detaches the disk. Any process may read its counters and inject faults."""

    def __init__(self, image_path: Path, mount_directory: Path) -> None:
        self.image_path = image_path.absolute()
        self.mount_directory = mount_directory.absolute()
        self._state_path = Path(f"{self.image_path}.state")
        self._fuse_path = Path(f"{self.image_path}.fuse")

    @cached_property
    def _state(self) -> hard_disk_model.SharedState:
        return hard_disk_model.map_state(str(self._state_path))

    def attach(self, capacity: int) -> Self:
        """Mount the disk, without faults, until `detach` or this process's exit. An existing image keeps its size."""
        if obstacle := find_hard_disk_obstacle():
            raise UsageError(obstacle)
        if not self.image_path.exists():
            self._create_image(capacity)
        with self.image_path.open("r+b", buffering=0) as image:
            # The model inherits the lock. After a crash, its predecessor may still be writing.
            try:
                wait_until(partial(_try_lock, image.fileno()), _DETACH_TIMEOUT)
            except TimeoutError:
                raise UsageError(f"the hard disk {self.image_path} is already attached") from None
            self.mount_directory.mkdir(parents=True, exist_ok=True)
            if self.mount_directory.is_mount() or any(self.mount_directory.iterdir()):
                raise UsageError(f"cannot mount a hard disk on {self.mount_directory}: it is mounted or not empty")
            self.set_speed(1.0)
            self._state.is_failed = False
            self._finalizer = Finalizer(_DETACH_SCRIPT, self.mount_directory, self._fuse_path)
            try:
                self._start_model(image.fileno())
                self._mount_file_system()
            except BaseException:
                self._finalizer.run()
                raise
        self.helper_pids = [self._finalizer.pid, self._model.pid]
        return self

    def _create_image(self, capacity: int) -> None:
        self.image_path.parent.mkdir(parents=True, exist_ok=True)
        self._state_path.write_bytes(b"")
        partial_path = Path(f"{self.image_path}.partial")
        with partial_path.open("wb") as image:
            image.truncate(_MIN_IMAGE_SIZE + round(capacity * _IMAGE_SIZE_RATIO / 2**20) * 2**20)
        _run_tool("mkfs.ext4", *_FORMAT_OPTIONS, partial_path)
        partial_path.rename(self.image_path)

    def _start_model(self, image_descriptor: int) -> None:
        self._fuse_path.touch()
        with open("/dev/fuse", "r+b", buffering=0) as device:
            linux.mount_fuse_file(self._fuse_path, device.fileno())
            self._model = subprocess.Popen(
                [sys.executable, "-I", "-S", hard_disk_model.__file__, str(image_descriptor), self._state_path],
                stdin=device,
                stdout=subprocess.DEVNULL,
                pass_fds=[image_descriptor],
                cwd="/",
                env=HELPER_ENVIRONMENT,
                start_new_session=True,
            )

    def _mount_file_system(self) -> None:
        _run_tool("mount", "-text4", "-oloop,noatime,noinit_itable", self._fuse_path, self.mount_directory)
        # From here on the kernel releases the loop device, and then the FUSE connection, with the file system.
        linux.detach_mount(str(self._fuse_path))
        _run_tool("losetup", "--direct-io=on", f"/dev/{self._find_device_directory().name}")
        self._set_queue_parameter("scheduler", "none")
        self._set_queue_parameter("rotational", 1)
        self._set_queue_parameter("max_sectors_kb", hard_disk_model.MAX_COMMAND_SIZE // 1024)
        self.set_read_ahead(_DEFAULT_READ_AHEAD_SIZE)
        with suppress(FileNotFoundError):
            (self.mount_directory / "lost+found").rmdir()

    def _find_device_directory(self) -> Path:
        if not self.mount_directory.is_mount():
            raise UsageError(f"no hard disk is mounted on {self.mount_directory}")
        device = self.mount_directory.stat().st_dev
        return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()

    def _set_queue_parameter(self, name: str, value: int | str) -> None:
        (self._find_device_directory() / "queue" / name).write_text(str(value))

    def detach(self) -> None:
        """Unmount the disk. A process that still has one of its files open gets I/O errors."""
        self.set_speed(1.0)
        self._finalizer.run()
        with suppress(subprocess.TimeoutExpired):
            self._model.wait(_DETACH_TIMEOUT)
        self._model.kill()
        self._model.wait()

    def delete_image(self) -> None:
        self.image_path.unlink()
        self._state_path.unlink()

    def set_read_ahead(self, size: int) -> None:
        """Set `read_ahead_kb`, for the files that are opened afterwards."""
        self._set_queue_parameter("read_ahead_kb", size // 1024)

    def set_speed(self, fraction: float) -> None:
        """Make seeks and transfers take `1 / fraction` times as long. At 0, no command completes."""
        if fraction:
            check_speed_fraction(fraction)
        self._state.is_stalled, self._state.speed_loss = not fraction, 1 - (fraction or 1)

    @property
    def is_stalled(self) -> bool:
        return bool(self._state.is_stalled)

    def fail(self) -> None:
        """Answer every command with EIO until the next `attach`. The page cache is dropped so that readers notice."""
        self._state.is_failed = True
        self._drop_clean_pages()

    @property
    def is_failed(self) -> bool:
        return bool(self._state.is_failed)

    def drop_page_cache(self) -> None:
        _run_tool("sync", "--file-system", self.mount_directory)
        self._drop_clean_pages()

    def _drop_clean_pages(self) -> None:
        for directory, _, names in os.walk(self.mount_directory):
            for name in names:
                with suppress(OSError), open(os.open(Path(directory, name), os.O_RDONLY | os.O_NONBLOCK)) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def get_counters(self) -> DiskCounters:
        return DiskCounters(*(getattr(self._state, name) for name in DiskCounters.__struct_fields__))
