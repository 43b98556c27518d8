"""The backend that runs each job on the agent's machine, under one supervisor that leads its own session."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

from costage.agent.compute.accounts import Account
from costage.agent.compute.backend import Allocation, Interruption, build_supervisor_command
from costage.agent.compute.directories import commit_handle
from costage.model.config import AbsolutePath, Section
from costage.model.linux import open_pidfd
from costage.model.processes import list_descendants, parse_stat_fields, read_process_file
from costage.worker.job_directory import JobDirectory
from costage.worker.process_tree import kill_processes

# Waits until the agent closes standard input or dies, and starts the supervisor only if the handle names this process.
_GATE_SCRIPT = 'read -r _; read -r id _ <"$0" && [ "$id" = $$ ] && exec >"$1" 2>&1 && shift && exec "$@"'
_EXIT_POLL_INTERVAL = 0.02


class LocalOptions(Section, frozen=True):
    python: str = sys.executable
    """An interpreter that has costage installed, and that every submitter's account can run."""
    job_directory: AbsolutePath | None = None
    """Holds logs and private working directories; defaults to `jobs` in the agent's data directory."""


def _build_handle(process_id: int) -> str | None:
    """Return a text that no other process, before or after a reboot, shares; None if the process does not exist."""
    try:
        start_time = parse_stat_fields(Path(f"/proc/{process_id}/stat").read_bytes())[22].decode()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return f"{process_id} {start_time} {_read_boot_id()}"


def _read_boot_id() -> str:
    # A restarted container keeps the kernel's boot id, but has a new namespace of process ids.
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}/{os.stat('/proc/self/ns/pid').st_ino}"


def _find_session(directory: JobDirectory) -> int | None:
    """Return the id of the job's session, while the supervisor that leads it exists. Later, the id may be reused."""
    try:
        handle = directory.handle_path.read_text().strip()
    except FileNotFoundError:
        return None
    process_id = int(handle.split()[0])
    return process_id if _build_handle(process_id) == handle else None


def _iterate_job_processes(directory: JobDirectory, session_id: int | None) -> Iterator[int]:
    # The variable identifies a process that has left the session, and whose reaper and supervisor were both killed.
    variable = os.fsencode(f"COSTAGE_LOCATION_FILE={directory.locations_path}")
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            if os.getsid(process_id) == session_id or variable in read_process_file(process_id, "environ").split(b"\0"):
                yield from (process_id, *list_descendants(process_id))


def _kill_job_processes(directory: JobDirectory, session_id: int | None) -> int:
    """Return the number of processes that got SIGKILL and have not exited yet."""
    process_ids = kill_processes(lambda: _iterate_job_processes(directory, session_id))
    return sum(bool(re.search(rb"State:\t[^Z]", read_process_file(process_id, "status"))) for process_id in process_ids)


async def _wait_for_process(process_id: int) -> None:
    loop, has_exited = asyncio.get_running_loop(), asyncio.Event()
    with contextlib.suppress(ProcessLookupError), open(open_pidfd(process_id), "rb", buffering=0) as process_file:
        loop.add_reader(process_file.fileno(), has_exited.set)
        try:
            await has_exited.wait()
        finally:
            loop.remove_reader(process_file.fileno())


class LocalBackend:
    """It enforces no limit on CPUs or memory."""

    holds_idle_slots = False
    progress_interval = 0.1

    def __init__(self, options: LocalOptions) -> None:
        self._options = options
        self.host_memory_size: int | None = psutil.virtual_memory().total
        self._children: dict[Path, subprocess.Popen[bytes]] = {}

    async def start_supervisors(self, directory: JobDirectory, account: Account, allocation: Allocation) -> None:
        self._children[directory.path] = await asyncio.to_thread(self._spawn_supervisor, directory, account)

    def _spawn_supervisor(self, directory: JobDirectory, account: Account) -> subprocess.Popen[bytes]:
        gate = ["/bin/sh", "-c", _GATE_SCRIPT, str(directory.handle_path), str(directory.supervisor_log_path)]
        process = subprocess.Popen(
            gate + build_supervisor_command(self._options.python, directory),
            cwd="/",
            env={name: os.environ[name] for name in ("PATH", "LD_LIBRARY_PATH") if name in os.environ},
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
            **account.get_spawn_options(),
        )
        assert process.stdin
        with process.stdin:
            commit_handle(directory, str(_build_handle(process.pid)))
        return process

    async def wait_for_exit(self, directory: JobDirectory) -> Interruption | None:
        if session_id := _find_session(directory):
            await _wait_for_process(session_id)
        while await asyncio.to_thread(_kill_job_processes, directory, session_id):
            await asyncio.sleep(_EXIT_POLL_INTERVAL)
        if child := self._children.pop(directory.path, None):
            child.poll()
        return None

    def get_wait(self, directory: JobDirectory) -> None:
        return None

    async def terminate_job(self, directory: JobDirectory) -> None:
        if session_id := _find_session(directory):
            with contextlib.suppress(ProcessLookupError):
                os.kill(session_id, signal.SIGTERM)

    async def kill_job(self, directory: JobDirectory) -> None:
        if session_id := _find_session(directory):
            await asyncio.to_thread(_kill_job_processes, directory, session_id)

    async def count_usable_cpus(self) -> int | None:
        return None
