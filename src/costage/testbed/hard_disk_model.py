"""The process of one modelled hard disk: a FUSE file that serves an image with a disk's delays.

It runs as a script and imports only the standard library, so that 40 of them start at once. See journal/hard-disks.md.
"""

import ctypes
import errno
import math
import mmap
import os
import select
import struct
import sys
import time
from typing import NamedTuple

TRANSFER_RATE = 200e6
POSITIONING_TIME = 0.012
"""The mean seek and rotation with one queued command."""
MAX_COMMAND_SIZE = 2**20

_DRIVE_QUEUE_DEPTH = 32
# Each doubling of the drive's queue adds this fraction of its seek rate: 163 seeks a second at depth 16.
_REORDERING_GAIN = 0.24
# The defaults of mq-deadline, Linux's scheduler for hard disks.
_SCHEDULER_QUEUE_DEPTH = 128
_BATCH_LENGTH = 16
_READ_BATCHES_PER_WRITE_BATCH = 2
_READ_EXPIRY = 0.5
_WRITE_EXPIRY = 5.0
_MAX_MERGED_COUNT = 4
# A command counts as submitted this much earlier, which cancels the latency of the loop device and of FUSE.
_TRANSPORT_LATENCY = 0.001
_STALL_POLL_INTERVAL = 0.02

_GETATTR, _OPEN, _READ, _WRITE, _RELEASE, _FSYNC, _INIT = 3, 14, 15, 16, 18, 20, 26
_FORGET, _INTERRUPT, _BATCH_FORGET = 2, 36, 42
_BIG_WRITES, _ASYNC_DIO, _MAX_PAGES = 1 << 5, 1 << 15, 1 << 22
_DIRECT_IO, _PARALLEL_DIRECT_WRITES = 1, 1 << 6
_REQUEST = struct.Struct("<4xIQ24x8xQI20x")
"""The opcode and id of `fuse_in_header`, and the offset and length of `fuse_read_in` or `fuse_write_in`."""
_REPLY_HEADER = struct.Struct("<IiQ")


class SharedState(ctypes.Structure):
    """The faults and counters of a disk, in a file that any process can map. All zeros describe a new, healthy disk."""

    _fields_ = (
        ("speed_loss", ctypes.c_double),
        ("is_failed", ctypes.c_bool),
        ("is_stalled", ctypes.c_bool),
        ("busy_time", ctypes.c_double),
        ("read_byte_count", ctypes.c_uint64),
        ("written_byte_count", ctypes.c_uint64),
        ("command_count", ctypes.c_uint64),
        ("seek_count", ctypes.c_uint64),
    )


def map_state(path: str) -> SharedState:
    with open(path, "r+b") as file:
        file.truncate(ctypes.sizeof(SharedState))
        return SharedState.from_buffer(mmap.mmap(file.fileno(), 0))


class Command(NamedTuple):
    offset: int
    length: int
    is_write: bool
    arrival_time: float
    request_id: int


class CommandQueue:
    """Orders commands as mq-deadline does. The kernel's own cannot, because a loop device never lets it queue."""

    def __init__(self) -> None:
        self._reads: list[Command] = []
        self._writes: list[Command] = []
        self._batch_source = self._reads
        self._batch_length = 0
        self._read_batch_count = 0

    def __len__(self) -> int:
        return len(self._reads) + len(self._writes)

    def add_command(self, command: Command) -> None:
        (self._writes if command.is_write else self._reads).append(command)

    def pop_command(self, head_offset: int, now: float) -> Command:
        command = self._find_next_command(head_offset) if self._batch_length < _BATCH_LENGTH else None
        command = command or self._start_batch(head_offset, now)
        self._batch_length += 1
        self._batch_source.remove(command)
        return command

    def has_full_command(self, offset: int) -> bool:
        return any(command.offset == offset and command.length == MAX_COMMAND_SIZE for command in self._batch_source)

    def _find_next_command(self, head_offset: int) -> Command | None:
        return min([command for command in self._batch_source if command.offset >= head_offset], default=None)

    def _start_batch(self, head_offset: int, now: float) -> Command:
        is_write = bool(self._writes) and (not self._reads or self._read_batch_count >= _READ_BATCHES_PER_WRITE_BATCH)
        self._read_batch_count = self._read_batch_count + 1 if self._writes and not is_write else 0
        self._batch_source = self._writes if is_write else self._reads
        self._batch_length = 0
        oldest = self._batch_source[0]
        if now - oldest.arrival_time > (_WRITE_EXPIRY if is_write else _READ_EXPIRY):
            return oldest
        return self._find_next_command(head_offset) or oldest


class Mechanism:
    """The timing of a disk, without I/O."""

    def __init__(self, state: SharedState) -> None:
        self.queue = CommandQueue()
        self._state = state
        self._head_offset = 0
        self._idle_time = 0.0

    def start_command(self) -> tuple[Command, float]:
        """Return the next command and its completion time."""
        depth = min(len(self.queue), _DRIVE_QUEUE_DEPTH)
        seek_time = POSITIONING_TIME / (1 + _REORDERING_GAIN * math.log2(depth))
        command, state = self.queue.pop_command(self._head_offset, self._idle_time), self._state
        # A short gap passes under the head.
        positioning_time = (command.offset - self._head_offset) / TRANSFER_RATE
        if not 0 <= positioning_time < seek_time:
            positioning_time = seek_time
            state.seek_count += 1
        duration = (positioning_time + command.length / TRANSFER_RATE) / (1 - state.speed_loss)
        state.busy_time += duration
        state.command_count += 1
        if command.is_write:
            state.written_byte_count += command.length
        else:
            state.read_byte_count += command.length
        self._head_offset = command.offset + command.length
        self._idle_time = max(self._idle_time, command.arrival_time) + duration
        return command, self._idle_time

    def start_transfer(self) -> tuple[list[Command], float]:
        """Like `start_command`, but the parts of a long transfer complete together, for fewer wake-ups."""
        commands = [self.start_command()[0]]
        while len(commands) < _MAX_MERGED_COUNT <= len(self.queue) and self.queue.has_full_command(self._head_offset):
            commands.append(self.start_command()[0])
        return commands, self._idle_time


class _FuseServer:
    def __init__(self, device: int, image: int, state: SharedState) -> None:
        self._device = device
        self._image = image
        self._content = memoryview(mmap.mmap(image, 0, prot=mmap.PROT_READ))
        self._buffer = memoryview(mmap.mmap(-1, MAX_COMMAND_SIZE + mmap.PAGESIZE))
        self._state = state
        self._mechanism = Mechanism(state)

    def serve_requests(self) -> None:
        poller, owner_pid = select.poll(), os.getppid()
        poller.register(self._device, select.POLLIN)
        while True:
            while not self._mechanism.queue or poller.poll(0):
                self._receive_request()
            # Without its owner, nothing else would end the stall, and the disk's users could never exit.
            while self._state.is_stalled and os.getppid() == owner_pid:
                time.sleep(_STALL_POLL_INTERVAL)
            commands, completion_time = self._mechanism.start_transfer()
            if (delay := completion_time - time.monotonic()) > 0:
                time.sleep(delay)
            for offset, length, is_write, _, request_id in commands:
                body = struct.pack("<I4x", length) if is_write else self._content[offset : offset + length]
                self._send_reply(request_id, body)

    def _send_reply(self, request_id: int, body: bytes | memoryview = b"", error_number: int = 0) -> None:
        os.writev(self._device, [_REPLY_HEADER.pack(_REPLY_HEADER.size + len(body), -error_number, request_id), body])

    def _receive_request(self) -> None:
        os.readv(self._device, [self._buffer])
        opcode, request_id, offset, length = _REQUEST.unpack_from(self._buffer)
        if opcode not in (_READ, _WRITE):
            self._answer_control_request(opcode, request_id)
        elif self._state.is_failed:
            self._send_reply(request_id, error_number=errno.EIO)
        else:
            arrival_time = time.monotonic() - _TRANSPORT_LATENCY
            if opcode == _WRITE:
                os.pwrite(self._image, self._buffer[_REQUEST.size : _REQUEST.size + length], offset)
            self._mechanism.queue.add_command(Command(offset, length, opcode == _WRITE, arrival_time, request_id))

    def _answer_control_request(self, opcode: int, request_id: int) -> None:
        if opcode == _INIT:
            version, flags = (7, 31), _BIG_WRITES | _ASYNC_DIO | _MAX_PAGES
            depths = _SCHEDULER_QUEUE_DEPTH, _SCHEDULER_QUEUE_DEPTH
            sizes = MAX_COMMAND_SIZE, MAX_COMMAND_SIZE // mmap.PAGESIZE
            self._send_reply(request_id, struct.pack("<2I4xI2HI4xH34x", *version, flags, *depths, *sizes))
        elif opcode == _GETATTR:
            valid_time, inode, size, mode, link_count = 2**31, 1, os.fstat(self._image).st_size, 0o100600, 1
            self._send_reply(request_id, struct.pack("<Q8x2Q44x2I20x", valid_time, inode, size, mode, link_count))
        elif opcode == _OPEN:
            self._send_reply(request_id, struct.pack("<8xI4x", _DIRECT_IO | _PARALLEL_DIRECT_WRITES))
        elif opcode not in (_FORGET, _INTERRUPT, _BATCH_FORGET):
            self._send_reply(request_id, error_number=0 if opcode in (_RELEASE, _FSYNC) else errno.ENOSYS)


def serve_image(image_descriptor: int, state_path: str) -> None:
    """Serve the FUSE connection on standard input until the loop device closes it."""
    try:
        _FuseServer(0, image_descriptor, map_state(state_path)).serve_requests()
    except OSError as error:
        if error.errno not in (errno.ENODEV, errno.ECONNABORTED, errno.ENOENT):
            raise


if __name__ == "__main__":
    serve_image(int(sys.argv[1]), sys.argv[2])
