"""Fails a live block server's system calls on its data directory, on any file system and without root."""

import errno
import os
from pathlib import Path

DIRECTORY_VARIABLE = "HISTORY_DISK_ERRORS"
"""Names a directory with a file for each failed server, which holds the error name and the data directory."""
_WRITE_CALLS = ("write", "writev", "pwrite", "pwritev", "posix_fallocate")
_OTHER_CALLS = ("open", "pread", "preadv", "sendfile", "fsync", "fdatasync", "ftruncate", "scandir", "rename", "unlink")


def set_disk_error(server_name, data_directory, error_name):
    """The `error_name` None repairs the disk."""
    path = Path(os.environ[DIRECTORY_VARIABLE], f"{server_name}.disk-error")
    if error_name is None:
        path.unlink(missing_ok=True)
    else:
        path.with_suffix(".new").write_text(f"{error_name} {data_directory}")
        path.with_suffix(".new").replace(path)


def _wrap_call(name, marker_path):
    original = getattr(os, name)

    def call_or_fail(*arguments, **options):
        try:
            error_name, data_directory = marker_path.read_text().split(maxsplit=1)
        except FileNotFoundError:
            return original(*arguments, **options)
        target = options.get("dir_fd") or arguments[name == "sendfile"]
        path = Path(os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else os.fsdecode(target))
        if path.is_relative_to(data_directory) and (error_name == "EIO" or name in _WRITE_CALLS):
            number = getattr(errno, error_name)
            raise OSError(number, os.strerror(number))
        return original(*arguments, **options)

    setattr(os, name, call_or_fail)


def enable_disk_errors(service):
    run_service = service.run_service

    async def run_with_wrapped_calls(config_path, server_name):
        for name in (*_WRITE_CALLS, *_OTHER_CALLS):
            _wrap_call(name, Path(os.environ[DIRECTORY_VARIABLE], f"{server_name}.disk-error"))
        await run_service(config_path, server_name)

    service.run_service = run_with_wrapped_calls
