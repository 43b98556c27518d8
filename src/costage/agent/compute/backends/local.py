"""The backend that runs each job on the agent's machine, under one pilot that leads its own session."""

import asyncio
import contextlib
import os
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

from costage.agent.compute.backends.base import (
    BackendOptions,
    Interruption,
    PilotGroup,
    PilotRequest,
    PilotStatus,
    StatusHandler,
    Submission,
    build_pilot_command,
)
from costage.agent.compute.directories import AttemptDirectory
from costage.model.jobs import JobState
from costage.model.linux import open_pidfd
from costage.model.processes import list_descendants, parse_stat_fields, read_process_file
from costage.protocol.api.pilot_api import RANK_VARIABLE, TICKET_VARIABLE
from costage.worker.process.process_tree import kill_processes

_EXIT_POLL_INTERVAL = 0.02
_ERROR_TAIL_SIZE = 1 << 12


class LocalOptions(BackendOptions, frozen=True, kw_only=True):
    pass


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


def _find_pilot(handle: str) -> int | None:
    """Return the id of the pilot and of its session, while the pilot exists. Later, the id may be reused."""
    process_id = int(handle.split()[0])
    return process_id if _build_handle(process_id) == handle else None


def _iterate_orphans(directory: AttemptDirectory, session_id: int | None) -> Iterator[int]:
    # The variable identifies a process that has left the session, and whose reaper and pilot were both killed.
    variable = os.fsencode(f"\0COSTAGE_LOCATION_FILE={directory.scratch_path}/")
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            if os.getsid(process_id) == session_id or variable in b"\0" + read_process_file(process_id, "environ"):
                yield from (process_id, *list_descendants(process_id))


def _count_live_processes(process_ids: Iterable[int]) -> int:
    return sum(bool(re.search(rb"State:\t[^Z]", read_process_file(process_id, "status"))) for process_id in process_ids)


def _read_error(directory: AttemptDirectory) -> str:
    """Return the last line that a pilot has printed."""
    with contextlib.suppress(OSError), directory.pilot_log_path.open("rb") as log:
        log.seek(max(log.seek(0, os.SEEK_END) - _ERROR_TAIL_SIZE, 0))
        return log.read(_ERROR_TAIL_SIZE).decode(errors="replace").strip().rpartition("\n")[2]
    return ""


async def _wait_for_exit(process_id: int, is_cancelled: asyncio.Event) -> None:
    loop, has_exited = asyncio.get_running_loop(), asyncio.Event()

    async def kill_on_request() -> None:
        await is_cancelled.wait()
        await asyncio.to_thread(kill_processes, lambda: [process_id, *list_descendants(process_id)])

    with contextlib.suppress(ProcessLookupError), open(open_pidfd(process_id), "rb", buffering=0) as process_file:
        loop.add_reader(process_file.fileno(), has_exited.set)
        kill_task = asyncio.create_task(kill_on_request())
        try:
            await has_exited.wait()
        finally:
            kill_task.cancel()
            loop.remove_reader(process_file.fileno())


class LocalBackend:
    """It enforces no limit on CPUs or memory."""

    holds_idle_slots = False

    def __init__(self, options: LocalOptions) -> None:
        self._options = options
        self.host_memory_size: int | None = psutil.virtual_memory().total
        self.usable_cpu_count: int | None = None
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        """By handle."""
        self._cancellations: dict[PilotGroup, asyncio.Event] = defaultdict(asyncio.Event)

    async def run_forever(self) -> None:
        pass

    def get_scratch_directory(self, attempt_path: Path) -> str:
        return str(AttemptDirectory(attempt_path).scratch_path)

    async def start_pilots(self, request: PilotRequest) -> Submission:
        try:
            process = await asyncio.to_thread(self._spawn_pilot, request)
        except OSError as error:
            return Submission(failure=Interruption(JobState.FAILED, "launch_failed", str(error)))
        self._children[handle := str(_build_handle(process.pid))] = process
        return Submission(1, handle)

    def _spawn_pilot(self, request: PilotRequest) -> subprocess.Popen[bytes]:
        directory = AttemptDirectory(request.attempt_path)
        directory.scratch_path.mkdir(mode=0o700, exist_ok=True)
        os.chown(directory.scratch_path, request.account.user_id, -1)
        environment = {name: os.environ[name] for name in ("PATH", "LD_LIBRARY_PATH") if name in os.environ}
        directory.pilot_log_path.touch(0o600)
        with directory.pilot_log_path.open("ab") as log:
            return subprocess.Popen(
                build_pilot_command(self._options.python),
                cwd="/",
                env=environment | {TICKET_VARIABLE: request.ticket, RANK_VARIABLE: str(request.first_rank)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                **request.account.get_spawn_options(),
            )

    async def watch_pilots(
        self, attempt_path: Path, group: PilotGroup, ranks: Iterable[int], handle_status: StatusHandler
    ) -> None:
        directory, error = AttemptDirectory(attempt_path), ""
        if process_id := _find_pilot(group.handle):
            await _wait_for_exit(process_id, self._cancellations[group])
        child = self._children.pop(group.handle, None)
        # A pilot is a subreaper, and exits with 0 only after its last descendant. A killed one leaves no list of them.
        if not child or child.poll() != 0:
            while await asyncio.to_thread(
                lambda: _count_live_processes(kill_processes(lambda: _iterate_orphans(directory, process_id)))
            ):
                await asyncio.sleep(_EXIT_POLL_INTERVAL)
            error = await asyncio.to_thread(_read_error, directory)
        self._cancellations.pop(group, None)
        handle_status(group.first_rank, PilotStatus(error=error))

    def cancel_pilots(self, group: PilotGroup, ranks: Iterable[int]) -> None:
        self._cancellations[group].set()

    def request_update(self) -> None:
        pass
