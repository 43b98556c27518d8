"""Suspends the system calls that open a file for writing, lock it or change a name, until a listener resumes them."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

from costage.model.linux import call_libc

_CALL_NAMES = (
    "open creat openat openat2 truncate ftruncate unlink unlinkat rename renameat renameat2 link linkat "
    "flock fcntl connect io_uring_setup"
)
_CALL_NUMBERS = {  # By AUDIT_ARCH_*, with 0 for a missing call.
    0xC000003E: (2, 85, 257, 437, 76, 77, 87, 263, 82, 264, 316, 86, 265, 73, 72, 42, 425),  # X86_64
    0x40000003: (5, 8, 295, 437, 193, 194, 10, 301, 38, 302, 353, 9, 303, 143, 221, 362, 425),  # I386
    0xC00000B7: (0, 0, 56, 437, 45, 46, 0, 35, 0, 38, 276, 0, 37, 32, 25, 203, 425),  # AARCH64
}
_CALL_TABLES = {
    architecture: {number: name for number, name in zip(numbers, _CALL_NAMES.split(), strict=True) if number}
    for architecture, numbers in _CALL_NUMBERS.items()
}
_SECCOMP_CALL_NUMBERS = {"x86_64": 317, "aarch64": 277}
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
"""In `struct seccomp_data`."""
_INTERNET_ADDRESS_SIZES = 16, 28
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


def _build_call_filter(name: str) -> list[_Instruction]:
    match name:
        case "open" | "openat":
            index = 1 if name == "open" else 2
            return [*_build_argument_test(index, _BPF_JUMP_IF_SET, [os.O_ACCMODE | os.O_TRUNC], _NOTIFY), _ALLOW]
        case "fcntl":
            return [*_build_argument_test(1, _BPF_JUMP_IF_EQUAL, [fcntl.F_SETLKW, fcntl.F_OFD_SETLKW], _NOTIFY), _ALLOW]
        case "connect":
            return [*_build_argument_test(2, _BPF_JUMP_IF_EQUAL, _INTERNET_ADDRESS_SIZES, _ALLOW), _NOTIFY]
        case "io_uring_setup":
            # Its operations bypass the filter. Libraries fall back to system calls, as on a kernel without it.
            return [(_BPF_RETURN, 0, 0, _RET_ERRNO | errno.ENOSYS)]
    return [_NOTIFY]


def _build_filter() -> list[_Instruction]:
    program = [(_BPF_LOAD, 0, 0, _ARCHITECTURE_OFFSET)]
    for architecture, table in _CALL_TABLES.items():
        section = [(_BPF_LOAD, 0, 0, _NUMBER_OFFSET)]
        for number, name in table.items():
            body = _build_call_filter(name)
            section += [(_BPF_JUMP_IF_EQUAL, 0, len(body), number), *body]
        program += [(_BPF_JUMP_IF_EQUAL, 0, len(section) + 1, architecture), *section, _ALLOW]
    return [*program, _ALLOW]


class SystemCallListener:
    def __init__(self) -> None:
        """Filter this thread and its future descendants, which can then gain no privileges. Raises OSError."""
        if (machine := os.uname().machine) not in _SECCOMP_CALL_NUMBERS:
            raise OSError(errno.ENOSYS, f"seccomp: unsupported architecture {machine}")
        instructions = _build_filter()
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
