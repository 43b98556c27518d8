"""Suspends the system calls that open a file, lock it or change a name, until a listener resumes them."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

from costage.model.linux import call_libc

_CALL_NAMES = (
    "open creat openat openat2 truncate ftruncate unlink unlinkat rename renameat renameat2 link linkat "
    "flock fcntl connect io_uring_setup mmap"
)
_CALL_NUMBERS = {  # By AUDIT_ARCH_*, with 0 for a missing call.
    0xC000003E: (2, 85, 257, 437, 76, 77, 87, 263, 82, 264, 316, 86, 265, 73, 72, 42, 425, 9),  # X86_64
    0x40000003: (5, 8, 295, 437, 193, 194, 10, 301, 38, 302, 353, 9, 303, 143, 221, 362, 425, 192),  # I386
    0xC00000B7: (0, 0, 56, 437, 45, 46, 0, 35, 0, 38, 276, 0, 37, 32, 25, 203, 425, 222),  # AARCH64
}
_CALL_TABLES = {
    architecture: {number: name for number, name in zip(numbers, _CALL_NAMES.split(), strict=True) if number}
    for architecture, numbers in _CALL_NUMBERS.items()
}
_SECCOMP_CALL_NUMBERS = {"x86_64": 317, "aarch64": 277}
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _POINTER_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 8, 16
"""In `struct seccomp_data`."""
FLAGS_INDEXES = {"open": 1, "openat": 2}
WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_TRUNC
_INTERNET_ADDRESS_SIZES = 16, 28
_MAX_LIBC_SIZE = 2 << 20
_BPF_JUMP_IF_GREATER = 0x25
_BPF_LOAD, _BPF_JUMP_IF_EQUAL, _BPF_JUMP_IF_SET, _BPF_RETURN = 0x20, 0x15, 0x45, 0x06
_RET_ALLOW, _RET_USER_NOTIF, _RET_ERRNO = 0x7FFF0000, 0x7FC00000, 0x50000
_Instruction = tuple[int, int, int, int]
"""An opcode, the numbers of instructions to skip if true and if false, and an operand."""
_ALLOW, _NOTIFY = (_BPF_RETURN, 0, 0, _RET_ALLOW), (_BPF_RETURN, 0, 0, _RET_USER_NOTIF)
_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER = 1
_FLAG_SPEC_ALLOW, _FLAG_NEW_LISTENER, _FLAG_TSYNC_ESRCH, _FLAG_WAIT_KILLABLE_RECV = 4, 8, 16, 32
_IOCTL_RECEIVE, _IOCTL_SEND = 0xC0502100, 0xC0182101
_NOTIFICATION = struct.Struct("=QI4xiI8x6Q")
_RESPONSE = struct.Struct("=QqiI")


class SystemCall(NamedTuple):
    notification_id: int
    thread_id: int
    name: str
    arguments: list[int]


def _build_argument_test(index: int, opcode: int, operands: Sequence[int], action: _Instruction) -> list[_Instruction]:
    tests = (instruction for operand in operands for instruction in ((opcode, 0, 1, operand), action))
    return [(_BPF_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * index), *tests]


def _build_own_call_test() -> list[_Instruction]:
    """Allow this process's libc, whose `free` may open a file under the GIL that the listener needs."""
    address = ctypes.cast(ctypes.CDLL(None).open, ctypes.c_void_p).value or 0
    first, last = max(address - _MAX_LIBC_SIZE, 0), address + _MAX_LIBC_SIZE
    program = []
    for high_word in {first >> 32, last >> 32}:
        program += [
            (_BPF_LOAD, 0, 0, _POINTER_OFFSET + 4),
            (_BPF_JUMP_IF_EQUAL, 0, 4, high_word),
            (_BPF_LOAD, 0, 0, _POINTER_OFFSET),
            (_BPF_JUMP_IF_GREATER, 0, 2, max(first - (high_word << 32), 0)),
            (_BPF_JUMP_IF_GREATER, 1, 0, min(last - (high_word << 32), 0xFFFFFFFF)),
            _ALLOW,
        ]
    return program


def _build_call_filter(name: str, traces_reads: bool, traces_mappings: bool) -> list[_Instruction]:
    match name:
        case "open" | "openat":
            program = _build_argument_test(FLAGS_INDEXES[name], _BPF_JUMP_IF_SET, [WRITE_FLAGS], _NOTIFY)
            if not traces_reads:
                return [*program, _ALLOW]
            program += _build_argument_test(FLAGS_INDEXES[name], _BPF_JUMP_IF_SET, [os.O_DIRECTORY | os.O_PATH], _ALLOW)
            return [*program, *_build_own_call_test(), _NOTIFY]
        case "mmap" if not traces_mappings:
            return [_ALLOW]
        case "mmap":
            is_shared = (_BPF_JUMP_IF_EQUAL, 1, 0, mmap.MAP_SHARED)
            program = [(_BPF_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * 3), is_shared, _ALLOW]
            return [*program, *_build_argument_test(2, _BPF_JUMP_IF_SET, [mmap.PROT_WRITE], _NOTIFY), _ALLOW]
        case "fcntl":
            return [*_build_argument_test(1, _BPF_JUMP_IF_EQUAL, [fcntl.F_SETLKW, fcntl.F_OFD_SETLKW], _NOTIFY), _ALLOW]
        case "connect":
            return [*_build_argument_test(2, _BPF_JUMP_IF_EQUAL, _INTERNET_ADDRESS_SIZES, _ALLOW), _NOTIFY]
        case "io_uring_setup":
            # Its operations bypass the filter. Libraries fall back to system calls, as on a kernel without it.
            return [(_BPF_RETURN, 0, 0, _RET_ERRNO | errno.ENOSYS)]
    return [_NOTIFY]


def _build_filter(traces_reads: bool, traces_mappings: bool) -> list[_Instruction]:
    program = [(_BPF_LOAD, 0, 0, _ARCHITECTURE_OFFSET)]
    for architecture, table in _CALL_TABLES.items():
        section = [(_BPF_LOAD, 0, 0, _NUMBER_OFFSET)]
        for number, name in table.items():
            body = _build_call_filter(name, traces_reads, traces_mappings)
            section += [(_BPF_JUMP_IF_EQUAL, 0, len(body), number), *body]
        program += [(_BPF_JUMP_IF_EQUAL, 0, len(section) + 1, architecture), *section, _ALLOW]
    return [*program, _ALLOW]


class SystemCallListener:
    def __init__(self, traces_reads: bool, traces_mappings: bool) -> None:
        """Filter this thread and its future descendants, which can then gain no privileges. Raises OSError."""
        if (machine := os.uname().machine) not in _SECCOMP_CALL_NUMBERS:
            raise OSError(errno.ENOSYS, f"seccomp: unsupported architecture {machine}")
        instructions = _build_filter(traces_reads, traces_mappings)
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in instructions))
        program = struct.pack("HP", len(instructions), ctypes.addressof(code))
        call_libc("prctl", _PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))

        def install_filter(flags: int) -> int:
            arguments = _SECCOMP_CALL_NUMBERS[machine], _SET_MODE_FILTER, flags | _FLAG_SPEC_ALLOW | _FLAG_NEW_LISTENER
            return call_libc("syscall", *map(ctypes.c_long, arguments), program)

        try:
            self._descriptor = install_filter(_FLAG_WAIT_KILLABLE_RECV)  # Linux 5.19
        except OSError:
            # TSYNC_ESRCH has no effect here, but fails before Linux 5.7. Before 5.5, no call could continue.
            self._descriptor = install_filter(_FLAG_TSYNC_ESRCH)

    def receive_call(self) -> SystemCall:
        while True:
            # ENOENT: a signal has interrupted the call.
            with contextlib.suppress(FileNotFoundError, InterruptedError):
                fcntl.ioctl(self._descriptor, _IOCTL_RECEIVE, buffer := bytearray(_NOTIFICATION.size))
                notification_id, thread_id, number, architecture, *arguments = _NOTIFICATION.unpack(buffer)
                return SystemCall(notification_id, thread_id, _CALL_TABLES[architecture][number], arguments)

    def resume_call(self, call: SystemCall, error_number: int = 0) -> None:
        """Let the kernel execute `call`, or fail it with `error_number`. A repetition has no effect."""
        response = _RESPONSE.pack(call.notification_id, 0, -error_number, not error_number)
        while True:
            try:
                fcntl.ioctl(self._descriptor, _IOCTL_SEND, response)
            except InterruptedError:
                continue
            except (FileNotFoundError, BlockingIOError):
                pass
            return
