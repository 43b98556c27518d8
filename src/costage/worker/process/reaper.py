"""The process that runs one worker's commands. As their subreaper, it knows when the last descendant has exited."""

import contextlib
import os
import resource
import selectors
import signal
import subprocess
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from costage.model.linux import become_subreaper, set_parent_death_signal
from costage.model.processes import get_program_name, list_descendants, read_named_fields, read_stat_fields
from costage.worker.directory_trees import remove_tree
from costage.worker.errors import ShareError
from costage.worker.log import ErrorLog, OutputLog
from costage.worker.process.leftovers import is_inspectable, list_written_files, uses_storage, waits_for_mount
from costage.worker.process.process_tree import kill_descendants, stop_processes, terminate_descendants

DRAIN_TIMEOUT = 1.0
"""How long a descendant, such as `tee`, may keep writing after its command has failed."""
DESCENDANT_TIMEOUT = 30.0
"""The same after its command has succeeded. Waits for the mount do not count."""
KILL_REQUEST_SIGNAL = signal.SIGUSR1
_POLL_INTERVAL = 0.2
_TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_READ_CHECK_PERIOD = 10.0
"""The end of `DESCENDANT_TIMEOUT`, in which any use of storage counts: a loop need not have a file open at the kill."""


class CommandRequest(msgspec.Struct, frozen=True):
    arguments: list[str]
    directory: str
    environment: dict[str, str]
    stdout_path: str
    stderr_path: str
    temporary_directory: str = ""
    """The reaper removes it if the supervisor is killed."""


class CommandReply(msgspec.Struct, frozen=True):
    exit_status: int = 0
    """Minus the signal number, if a signal killed the command."""
    reason_code: str = ""
    reason: str = ""
    peak_memory_size: int = 0
    """Of the largest process that has exited so far."""
    killed_names: list[str] = []
    """The programs that outlasted a successful command by `DESCENDANT_TIMEOUT`."""
    incomplete_paths: list[bytes] = []
    """The files that they had open for writing."""


class Reaper:
    def __init__(self) -> None:
        self._is_stopping = False
        self._signal_descriptor, wakeup_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_descriptor, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGTERM, self._terminate_descendants)
        signal.signal(KILL_REQUEST_SIGNAL, self._kill_descendants)
        set_parent_death_signal(KILL_REQUEST_SIGNAL)
        become_subreaper()
        self._temporary_directory = ""

    def serve_requests(self, channel: BinaryIO) -> None:
        try:
            self._answer_requests(channel)
        finally:
            if self._temporary_directory:
                remove_tree(Path(self._temporary_directory))

    def _answer_requests(self, channel: BinaryIO) -> None:
        for line in channel:
            request = msgspec.json.decode(line, type=CommandRequest)
            self._temporary_directory = request.temporary_directory
            try:
                reply = self._run_command(request)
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
        terminate_descendants(os.getpid())

    def _kill_descendants(self, *_: object) -> None:
        self._is_stopping = True
        kill_descendants()

    def _raise_if_stopping(self) -> None:
        if self._is_stopping:
            raise ShareError("terminated", "stopped by SIGTERM")

    def _run_command(self, request: CommandRequest) -> CommandReply:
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
                reply = command.wait_for_descendants(request)
            finally:
                kill_descendants()
                command.wait_for_children(DRAIN_TIMEOUT)
        self._raise_if_stopping()
        return reply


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

    def wait_for_descendants(self, request: CommandRequest) -> CommandReply:
        """Give the descendants of a successful command `DESCENDANT_TIMEOUT` to end. The caller kills the others."""
        expected_signals = self._drain_descendants()
        if self._process.returncode:
            return CommandReply(self._process.returncode)
        remaining_time, reader_names = DESCENDANT_TIMEOUT, set()
        while self._has_children and self._orphan_signals <= expected_signals and remaining_time > 0:
            process_ids, polled_at = list_descendants(os.getpid()), time.monotonic()
            if remaining_time < _READ_CHECK_PERIOD:
                reader_names |= _find_reader_names(process_ids, request)
            self.wait_for_children(_POLL_INTERVAL)
            if not any(map(waits_for_mount, process_ids)):
                remaining_time -= min(time.monotonic() - polled_at, 2 * _POLL_INTERVAL)
        process_ids = sorted(stop_processes(lambda: list_descendants(os.getpid())))
        self._reap_children()
        if signal_numbers := {number for _, number in self._orphan_signals - expected_signals}:
            reason = f"signal {max(signal_numbers)} killed a background process after the command had exited"
            return CommandReply(reason_code="background_process", reason=reason)
        if not (process_ids := list(filter(_is_alive, process_ids))):
            return CommandReply()
        if reader_names := reader_names | _find_reader_names(process_ids, request):
            reason = (
                f"{min(reader_names)!r} still used the job's storage {DESCENDANT_TIMEOUT:g} s after the command had "
                "exited, and was killed: wait for background processes, or end them"
            )
            return CommandReply(reason_code="background_process", reason=reason)
        if hidden_names := {get_program_name(item) for item in process_ids if not is_inspectable(item)}:
            reason = (
                f"{min(hidden_names)!r} was killed {DESCENDANT_TIMEOUT:g} s after the command had exited, and its open "
                "files cannot be inspected, so any may be incomplete: wait for background processes, or end them"
            )
            return CommandReply(reason_code="background_process", reason=reason)
        return CommandReply(
            killed_names=list(map(get_program_name, process_ids)),
            incomplete_paths=list(map(os.fsencode, list_written_files(process_ids, request.directory))),
        )


def _is_alive(process_id: int) -> bool:
    fields = read_stat_fields(process_id)
    return bool(fields) and (fields[3] not in b"ZX" or int(fields[20]) > 1)  # The state, and the number of threads.


def _find_reader_names(process_ids: list[int], request: CommandRequest) -> set[str]:
    return {get_program_name(item) for item in process_ids if uses_storage(item, request.environment)}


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
