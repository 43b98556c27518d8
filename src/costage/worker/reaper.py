"""The process that runs one worker's commands. As their subreaper, it knows when the last descendant has exited."""

import contextlib
import os
import resource
import selectors
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

import msgspec

from costage.model.linux import become_subreaper, set_parent_death_signal
from costage.model.processes import (
    get_program_name,
    is_write_descriptor,
    list_descendants,
    list_process_directory,
    read_named_fields,
    read_process_file,
    read_process_link,
    read_stat_fields,
)
from costage.worker.errors import ShareError
from costage.worker.job_directory import LEASE_EXPIRED_CODE
from costage.worker.lease import AttemptLease
from costage.worker.log import ErrorLog, OutputLog
from costage.worker.mount import MOUNT_PREFIX
from costage.worker.process_tree import kill_descendants, signal_processes
from costage.worker.write_tracer import WriteTracer

TracerFactory = Callable[[dict[bytes, bytes] | None, AttemptLease], WriteTracer]

DRAIN_TIMEOUT = 1.0
"""How long a descendant, such as `tee`, may keep writing after its command has failed."""
DESCENDANT_TIMEOUT = 30.0
"""The same after its command has succeeded. Waits for the mount do not count."""
KILL_REQUEST_SIGNAL = signal.SIGUSR1
_POLL_INTERVAL = 0.2
_TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_DAEMON_NAMES = (
    "ssh-agent",
    "gpg-agent",
    "dirmngr",
    "keyboxd",
    "scdaemon",
    "dbus-daemon",
    "dbus-launch",
    "Xvfb",
    "tail",
)


class CommandRequest(msgspec.Struct, frozen=True):
    arguments: list[str]
    directory: str
    environment: dict[str, str]
    stdout_path: str
    stderr_path: str
    is_directory_private: bool
    task_index: int = 0
    original_digests: dict[bytes, bytes] | None = None
    """Like `needs_tracer`, the same in all requests of a job."""
    needs_tracer: bool = True


class CommandReply(msgspec.Struct, frozen=True):
    exit_status: int = 0
    """Minus the signal number, if a signal killed the command."""
    reason_code: str = ""
    reason: str = ""
    peak_memory_size: int = 0
    """Of the largest process that has exited so far."""
    opened_originals: dict[bytes, bool] = {}


class Reaper:
    def __init__(self, create_tracer: TracerFactory | None = None, lease_path: Path | None = None) -> None:
        self._lease = AttemptLease(lease_path)
        self._is_stopping = False
        self._signal_descriptor, wakeup_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_descriptor, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGTERM, self._terminate_descendants)
        signal.signal(KILL_REQUEST_SIGNAL, self._kill_descendants)
        set_parent_death_signal(KILL_REQUEST_SIGNAL)
        become_subreaper()
        self._create_tracer = create_tracer
        self._tracer: WriteTracer | None = None

    def serve_requests(self, channel: BinaryIO) -> None:
        for line in channel:
            request = msgspec.json.decode(line, type=CommandRequest)
            if self._create_tracer and request.needs_tracer and not self._tracer:
                self._tracer = self._create_tracer(request.original_digests, self._lease)
            try:
                with self._tracer.trace_command(request.task_index) if self._tracer else contextlib.nullcontext():
                    reply = CommandReply(self._run_command(request))
                if self._tracer and not reply.exit_status:
                    self._tracer.check_earlier_runs()
                    reply = CommandReply(opened_originals=self._tracer.originals.take_opened_files())
            except ShareError as error:
                reply = CommandReply(reason_code=error.reason_code, reason=str(error))
            except OSError as error:
                reply = CommandReply(reason_code="supervisor_failed", reason=str(error))
            reply = msgspec.structs.replace(
                reply, peak_memory_size=resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024
            )
            channel.write(msgspec.json.encode(reply) + b"\n")
            channel.flush()

    def _terminate_descendants(self, *_: object) -> None:
        if self._is_stopping:
            return
        self._is_stopping = True
        # A signal to a group reaches all of a pipeline at once.
        group_ids = set()
        for process_id in list_descendants(os.getpid()):
            with contextlib.suppress(ProcessLookupError):
                group_ids.add(os.getpgid(process_id))
        signal_processes((-group_id for group_id in group_ids - {os.getpgrp()}), signal.SIGTERM)

    def _kill_descendants(self, *_: object) -> None:
        self._is_stopping = True
        kill_descendants()

    def _raise_if_stopping(self) -> None:
        if self._is_stopping:
            raise ShareError("terminated", "stopped by SIGTERM")

    def _check_lease(self, request: CommandRequest) -> None:
        """The tracer delays an open, but not a write through a descriptor."""
        if self._lease.is_expired() and (
            self._tracer.holds_shared_file() if self._tracer else not request.is_directory_private
        ):
            raise ShareError(
                LEASE_EXPIRED_CODE,
                "the command was killed to protect the next attempt's local files, because its agent had reached no "
                "broker for nearly server_lost_timeout",
            )

    def _run_command(self, request: CommandRequest) -> int:
        self._raise_if_stopping()
        started_at = time.monotonic()
        try:
            # In its own process group, a script's `kill 0` reaches no other worker.
            process = subprocess.Popen(
                request.arguments,
                cwd=request.directory,
                env=request.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                process_group=0,
            )
        except OSError as error:
            raise ShareError("launch_failed", f"cannot start {request.arguments[0]!r}: {error}") from None
        with process, contextlib.closing(ErrorLog(Path(request.stderr_path))) as error_log:
            output_log = OutputLog(Path(request.stdout_path))
            command = _RunningCommand(process, started_at, output_log, error_log, self._signal_descriptor)
            try:
                self._raise_if_stopping()
                while process.returncode is None:
                    command.handle_events(_POLL_INTERVAL)
                    if process.returncode is None:
                        self._check_lease(request)
                signal_number = command.wait_for_descendants(request, self._check_lease)
            finally:
                kill_descendants()
                command.wait_for_children(DRAIN_TIMEOUT)
        self._raise_if_stopping()
        if signal_number:
            raise ShareError(
                "background_process", f"signal {signal_number} killed a background process after the command had exited"
            )
        return process.returncode


class _RunningCommand:
    def __init__(
        self,
        process: subprocess.Popen[bytes],
        started_at: float,
        output_log: OutputLog,
        error_log: ErrorLog,
        signal_descriptor: int,
    ) -> None:
        assert process.stdout and process.stderr
        self._process = process
        self._stdout_name = os.readlink(f"/proc/self/fd/{process.stdout.fileno()}")
        self._has_children = True
        self._running_at = started_at
        """The latest time at which the command is known to have been running."""
        self._orphan_signals: set[tuple[int, int]] = set()
        """The id and the signal of each orphan that may have been killed since then."""
        self._selector = selectors.PollSelector()
        self._selector.register(process.stdout, selectors.EVENT_READ, output_log)
        self._selector.register(process.stderr, selectors.EVENT_READ, error_log)
        self._selector.register(signal_descriptor, selectors.EVENT_READ)

    def handle_events(self, timeout: float | None) -> bool:
        """Copy output to the logs and reap children. Return whether any descriptor was readable."""
        events = self._selector.select(timeout)
        for key, _ in events:
            data = os.read(key.fd, 1 << 20)
            if key.data:
                # A log that has raised gets no more data.
                self._selector.unregister(key.fd)
                if data:
                    key.data.write(data)
                    self._selector.register(key.fd, key.events, key.data)
        self._reap_children()
        return bool(events)

    def _reap_children(self) -> bool:
        """Return whether any had exited."""
        polled_at, has_reaped = time.monotonic(), False
        try:
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                has_reaped = True
                exit_status = os.waitstatus_to_exitcode(result[1])
                if result[0] == self._process.pid:
                    self._process.returncode = exit_status
                elif exit_status < 0 and -exit_status != signal.SIGPIPE:
                    self._orphan_signals.add((result[0], -exit_status))
        except ChildProcessError:
            self._has_children = False
        if self._process.returncode is None:
            self._running_at = polled_at
            self._orphan_signals.clear()
        return has_reaped

    def wait_for_children(self, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while self._has_children and (remaining_time := deadline - time.monotonic()) > 0:
            self.handle_events(remaining_time)
        while not self._has_children and self.handle_events(0):
            pass

    def _drain_descendants(self) -> set[tuple[int, int]]:
        """Wait for up to `DRAIN_TIMEOUT`. Return the ids and signals that count as the command's own `kill $!`."""
        sent_signals = _find_pending_signals()
        self._reap_children()
        sent_signals |= self._orphan_signals
        # After a stall of this process, they may have been sent long after the command's exit.
        is_timely = time.monotonic() - self._running_at < DRAIN_TIMEOUT
        self.wait_for_children(DRAIN_TIMEOUT)
        # A handler may raise a termination request again, or forward it to its children.
        requests = {item for item in sent_signals | self._orphan_signals if item[1] in _TERMINATION_SIGNALS}
        return requests | sent_signals if is_timely else requests

    def wait_for_descendants(self, request: CommandRequest, check_lease: Callable[[CommandRequest], None]) -> int:
        """Wait until every descendant of a successful command has ended, or is a known daemon or `sleep`, or raise.

        Return the number of a signal that has killed one although the command has not sent it, or else 0.
        """
        expected_signals = self._drain_descendants()
        if self._process.returncode:
            return 0
        private_directory = os.path.realpath(request.directory) if request.is_directory_private else None
        remaining_time = DESCENDANT_TIMEOUT
        cpu_times: dict[int, int] = {}
        while self._has_children and self._orphan_signals <= expected_signals:
            process_ids = [item for item in list_descendants(os.getpid()) if get_program_name(item) != "sleep"]
            writer_ids = [item for item in process_ids if _may_write(item, self._stdout_name, private_directory)]
            previous_times, cpu_times = cpu_times, {item: _read_cpu_time(item) for item in process_ids}
            writer_ids += [item for item in process_ids if cpu_times[item] != previous_times.get(item)]
            if not writer_ids and (remaining_time <= 0 or all(map(_is_daemon, process_ids))):
                # A child that exits during the scan looks idle, and the scan misses its children.
                if self._reap_children():
                    continue
                break
            if remaining_time <= 0:
                raise ShareError(
                    "background_process",
                    f"{get_program_name(writer_ids[0])!r} could still write output {DESCENDANT_TIMEOUT:g} s after the "
                    "command had exited, and was killed: wait for background processes, or end them",
                )
            check_lease(request)
            self.wait_for_children(_POLL_INTERVAL)
            remaining_time -= _POLL_INTERVAL * (not any(map(_waits_for_mount, process_ids)))
        return max((number for _, number in self._orphan_signals - expected_signals), default=0)


def _find_pending_signals() -> set[tuple[int, int]]:
    """Return pairs of a descendant's id and a signal. An unhandled, fatal signal stays pending during the exit."""
    signals: set[tuple[int, int]] = set()
    while True:
        previous_count = len(signals)
        for process_id in list_descendants(os.getpid()):
            mask = int(read_named_fields(process_id, "status").get(b"ShdPnd", b"0"), 16)
            signals |= {(process_id, bit + 1) for bit in range(mask.bit_length()) if mask >> bit & 1}
        # A scan misses the children of a process that exits during it.
        if len(signals) == previous_count:
            return signals


def _is_daemon(process_id: int) -> bool:
    return read_process_link(process_id, "cwd") in ("/", "")  # `ssh-agent` forbids its inspection.


def _read_cpu_time(process_id: int) -> int:
    """In clock ticks, with that of the children that it has reaped."""
    fields = read_stat_fields(process_id)
    return sum(int(fields.get(number, 0)) for number in range(14, 18))


def _waits_for_mount(process_id: int) -> bool:
    return read_process_file(process_id, "wchan") == b"request_wait_answer"


def _may_write(process_id: int, stdout_name: str, private_directory: str | None) -> bool:
    """Any process may hold a result or compute one later. Only a known daemon without a file of the job is idle."""
    fields = read_stat_fields(process_id)
    if not fields or (fields[3] in b"ZX" and int(fields[20]) <= 1):  # The state, and the number of threads.
        return False
    if get_program_name(process_id) not in _DAEMON_NAMES or not _is_daemon(process_id):
        return True
    for number in list_process_directory(process_id, "fd"):
        target = read_process_link(process_id, f"fd/{number}")
        is_output = "/outputs/" in target or (private_directory and Path(target).is_relative_to(private_directory))
        if f"/{MOUNT_PREFIX}" in target or (
            (target == stdout_name or is_output) and is_write_descriptor(process_id, number)
        ):
            return True
    return _waits_for_mount(process_id)
