"""Suspends the system calls that open a file for writing or change a name, until a listener lets them continue."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
from typing import NamedTuple

from costage.model.linux import call_libc

_CALL_NAMES = "open creat openat openat2 truncate ftruncate unlink unlinkat rename renameat renameat2 link linkat"
_CALL_NUMBERS = {
    0xC000003E: (2, 85, 257, 437, 76, 77, 87, 263, 82, 264, 316, 86, 265),  # AUDIT_ARCH_X86_64
    0x40000003: (5, 8, 295, 437, 193, 194, 10, 301, 38, 302, 353, 9, 303),  # AUDIT_ARCH_I386
    0xC00000B7: (0, 0, 56, 437, 45, 46, 0, 35, 0, 38, 276, 0, 37),  # AUDIT_ARCH_AARCH64, with 0 for a missing call
}
_CALL_TABLES = {
    architecture: {number: name for number, name in zip(numbers, _CALL_NAMES.split(), strict=True) if number}
    for architecture, numbers in _CALL_NUMBERS.items()
}
_SECCOMP_CALL_NUMBERS = {"x86_64": 317, "aarch64": 277}
_FLAGS_OFFSETS = {"open": 24, "openat": 32}
"""In `struct seccomp_data`, like the next two."""
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET = 0, 4
_BPF_LOAD, _BPF_JUMP_IF_EQUAL, _BPF_JUMP_IF_SET, _BPF_RETURN = 0x20, 0x15, 0x45, 0x06
_RET_ALLOW, _RET_USER_NOTIF = 0x7FFF0000, 0x7FC00000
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


def _build_filter() -> list[tuple[int, int, int, int]]:
    """Return instructions: an opcode, the numbers of instructions to skip if true and if false, and an operand."""
    allow, notify = (_BPF_RETURN, 0, 0, _RET_ALLOW), (_BPF_RETURN, 0, 0, _RET_USER_NOTIF)
    program = [(_BPF_LOAD, 0, 0, _ARCHITECTURE_OFFSET)]
    for architecture, table in _CALL_TABLES.items():
        section = [(_BPF_LOAD, 0, 0, _NUMBER_OFFSET)]
        for number, name in table.items():
            body = [notify]
            if offset := _FLAGS_OFFSETS.get(name):
                body = [(_BPF_LOAD, 0, 0, offset), (_BPF_JUMP_IF_SET, 0, 1, os.O_ACCMODE | os.O_TRUNC), notify, allow]
            section += [(_BPF_JUMP_IF_EQUAL, 0, len(body), number), *body]
        program += [(_BPF_JUMP_IF_EQUAL, 0, len(section) + 1, architecture), *section, allow]
    return [*program, allow]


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
