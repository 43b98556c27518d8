"""Runs the tasks that the agent assigns to one pilot, and reports how each ended.

Running tasks, and each worker's next one, need no agent. One supervisor serves all of a machine's workers and imports
the client library only to save outputs, so a launch costs one interpreter start-up, not one a worker.
"""

import contextlib
import functools
import os
import queue
import signal
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

import msgspec

from costage.client.counters import COUNTER_DIRECTORY_VARIABLE
from costage.model.jobs import NOTICE_PERIOD, STARVATION_CODE, Notice, format_notice
from costage.model.linux import become_subreaper
from costage.model.shares import needs_mount, needs_xroot_server
from costage.protocol.api import pilot_api as api
from costage.protocol.api.pilot_api import Share, ShareResult
from costage.protocol.api.worker_api import NextFiles, Reservation, RunStart, TaskStart
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE, read_first_incident
from costage.protocol.unfinished_outputs import find_unfinished_output
from costage.worker.errors import LOSS_CODES, ShareError
from costage.worker.inputs.file_server import EXIT_TIMEOUT, FileServer
from costage.worker.inputs.first_reads import load_first_blocks
from costage.worker.inputs.mount import MAX_MOUNT_RATE, Mount
from costage.worker.inputs.stale_mounts import remove_stale_mounts
from costage.worker.inputs.task_tokens import TaskTokens
from costage.worker.inputs.xroot import MAX_XROOT_RATE, XrootServer
from costage.worker.metering.meter import SupervisorMeter
from costage.worker.pilot.directory import PilotDirectory
from costage.worker.pilot.link import AgentLink
from costage.worker.pilot.log_sender import LogSender
from costage.worker.process.process_tree import kill_descendants
from costage.worker.process.reaper import DRAIN_TIMEOUT, CommandReply, CommandRequest
from costage.worker.process.workers import ProcessSet
from costage.worker.task_runner import Task, TaskRunner

_POLL_INTERVAL, _IDLE_POLL_INTERVAL = 0.05, 0.5
"""Between a revocation notice and its SIGTERM; and otherwise, when whatever is urgent wakes the main thread."""
_MAX_PENDING_SAVE_COUNT = 4
"""For each worker. It hides the round trips of short tasks' saves, and bounds the scratch space in an outage."""


class _GracePeriodExpiredError(BaseException):
    """Interrupts the main thread."""


class WorkerSupervisor:
    def __init__(
        self, link: AgentLink, directory: PilotDirectory, launch: api.Launch, thread_counts: dict[int, int]
    ) -> None:
        """`thread_counts` is by worker index. It forks, so this process must have one thread."""
        self._link = link
        self._directory = directory
        self._launch = launch
        self._thread_counts = thread_counts
        self._tokens = TaskTokens(directory, thread_counts)
        self._logs = LogSender(link, directory.get_task_path)
        self._mount_incident_path = directory.path / "mount_incidents"
        self._servers: dict[int, list[FileServer]] = {}
        """By worker index, if the command has a placeholder for its files."""
        self._tasks: dict[int, Share] = {}
        """By worker index, its latest task."""
        self._assigned_workers: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()
        """For the main thread. Unlike an event, it has no lock that a signal handler's exception could leave held."""
        self._has_servers = threading.Event()
        self._failure: ShareError | None = None
        """Why further tasks would fail too."""
        self._is_closing = False
        become_subreaper()
        self._processes = ProcessSet(len(thread_counts))
        self._workers = dict(zip(thread_counts, self._processes.workers, strict=True))
        reservation = msgspec.json.decode(launch.environment["COSTAGE_RESERVATION"], type=Reservation)
        self._rate = reservation.rate
        self._meter = SupervisorMeter(
            reservation, link, self._log_notice, launch.grace_period if launch.job.task_count > 1 else None
        )
        self._meter.on_stop_notice = lambda: self._wakeups.put(None)
        for index, thread_count in thread_counts.items():
            self._meter.add_share(Share(index, thread_count, []), self._workers[index].reaper_id)
        self._environment = launch.environment | {COUNTER_DIRECTORY_VARIABLE: str(self._meter.directory.path)}
        self._runner = TaskRunner(launch.job, self._environment, directory.path)
        # Otherwise `load_first_blocks` would leave a counter directory of its own behind.
        os.environ[COUNTER_DIRECTORY_VARIABLE] = str(self._meter.directory.path)
        self._gateway_monitor = None
        if launch.has_gateways:
            from costage.worker.metering.gateways import GatewayMonitor  # Imports the RPC client and the configuration.

            reaper_ids = {index: worker.reaper_id for index, worker in self._workers.items()}
            self._gateway_monitor = GatewayMonitor(directory, launch, self._tokens, reaper_ids)

    def handle_frame(self, frame: api.AgentFrame) -> None:
        """Call it once the session has `frame`. It does not block."""
        if self._link.is_stopping:
            self._wakeups.put(None)
        for command in frame.commands if self._servers else ():
            if isinstance(command, api.AssignTask):
                self._assigned_workers.put(command.worker_index)

    def run_tasks(self) -> api.PilotClosed:
        """Return once no process of a task is left."""
        signal.signal(signal.SIGALRM, self._handle_grace_expiry)
        signal.signal(signal.SIGTERM, self._handle_sigterm)
        with contextlib.ExitStack() as stack:
            self._logs.start()
            self._meter.start()
            stack.callback(self._meter.close)
            stack.callback(kill_descendants)
            self._start_servers(stack)
            self._run_threads()
            self._is_closing = True
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            signal.setitimer(signal.ITIMER_REAL, 0)
        failure = (self._failure.reason_code, _escape_text(str(self._failure))) if self._failure else ()
        return api.PilotClosed(self._meter.list_usages(), *failure)

    def close(self) -> None:
        """Call it just before the exit, since a save may still be running."""
        self._runner.close(has_job_ended=self._link.has_job_ended)

    def _start_servers(self, stack: contextlib.ExitStack) -> None:
        if needs_mount(self._launch.job.command):
            self._start_server_group(stack, self._start_mount, MAX_MOUNT_RATE)
            cleanup_thread = threading.Thread(target=remove_stale_mounts, daemon=True)
            cleanup_thread.start()
            stack.callback(cleanup_thread.join, EXIT_TIMEOUT)  # A short job would otherwise exit first.
        if needs_xroot_server(self._launch.job.command):
            self._start_server_group(stack, self._start_xroot_server, MAX_XROOT_RATE)
        if self._servers:
            threading.Thread(target=self._announce_next_tasks, name="costage-next-tasks", daemon=True).start()

    def _start_server_group(
        self, stack: contextlib.ExitStack, start: Callable[[list[int], dict[str, str]], FileServer], max_rate: float
    ) -> None:
        """Each process serves as many workers as fit in `max_rate`. The meter watches a worker's first server."""
        indexes = list(self._thread_counts)
        group_size = max(int(max_rate / max(self._rate * self._thread_counts[indexes[0]], 1.0)), 1)
        for group in (indexes[offset : offset + group_size] for offset in range(0, len(indexes), group_size)):
            environment = self._environment | {
                "COSTAGE_FILE_LIST": os.devnull,
                "COSTAGE_WORKER_THREADS": str(sum(map(self._thread_counts.__getitem__, group))),
                "COSTAGE_WORKER_INDEX": str(group[0]),
                INCIDENT_FILE_VARIABLE: str(self._mount_incident_path),
            }
            server = stack.enter_context(contextlib.closing(start(group, environment)))
            if group[0] not in self._servers:
                self._meter.watch_mount(group, server.is_running)
            for index in group:
                self._servers.setdefault(index, []).append(server)

    def _start_mount(self, indexes: list[int], environment: dict[str, str]) -> Mount:
        options = ["--has-tasks"]
        for index in indexes:
            options += ["--share", *map(str, (self._workers[index].reaper_id, index, self._thread_counts[index]))]
        return Mount(environment, self._directory.path / f"{indexes[0]}.mount_log", options)

    def _start_xroot_server(self, indexes: list[int], environment: dict[str, str]) -> XrootServer:
        thread_counts = {index: self._thread_counts[index] for index in indexes}
        log_path = self._directory.path / f"{indexes[0]}.xroot_log"
        return XrootServer(environment, log_path, thread_counts, has_heartbeat=indexes[0] not in self._servers)

    def _list_servers(self) -> set[FileServer]:
        return {server for servers in self._servers.values() for server in servers}

    def _log_notice(self, worker_index: int, notice: Notice) -> None:
        """A process that uses the client library logs the notice itself."""
        if self._servers and (task := self._tasks.get(worker_index)):
            with contextlib.suppress(OSError), self._directory.get_task_path(task.index, "stderr").open("a") as log:
                print(format_notice(self._environment["COSTAGE_JOB_ID"], notice), file=log)

    def _run_threads(self) -> None:
        running_indexes = set(self._workers)

        def run_worker(index: int) -> None:
            try:
                self._run_worker(index)
            finally:
                running_indexes.remove(index)
                self._wakeups.put(None)

        # Daemon threads, because one that is saving an output at an isolated site never returns.
        threads = [threading.Thread(target=run_worker, args=[index], daemon=True) for index in self._workers]
        for thread in threads:
            thread.start()
        try:
            try:
                for server in self._list_servers():
                    server.wait_until_ready(self._raise_if_unable)
            except ShareError:
                return
            for index in self._workers:
                self._meter.finish_share(index)
            self._has_servers.set()
            while running_indexes:
                self._tokens.renew_tokens()
                with contextlib.suppress(queue.Empty):
                    self._wakeups.get(timeout=_POLL_INTERVAL if self._meter.stop_notice else _IDLE_POLL_INTERVAL)
                with contextlib.suppress(ShareError):
                    self._raise_if_unable()
        except _GracePeriodExpiredError:
            deadline = time.monotonic() + DRAIN_TIMEOUT
            for thread in threads:
                thread.join(deadline - time.monotonic())

    def _raise_if_unable(self) -> None:
        """Begin the stop if it is due, and raise if no task can start any more. Call it from the main thread."""
        # The agent's command would be late or missing. A mounted read only blocks, so the signal is its notice.
        is_revoked = self._meter.stop_notice and (
            self._servers or time.monotonic() > self._meter.stop_notice_at + NOTICE_PERIOD
        )
        if is_revoked or self._link.is_stopping:
            self._handle_sigterm()
        if any(isinstance(server, XrootServer) and not server.is_running() for server in self._list_servers()):
            self._processes.kill_commands()  # Their clients would try to reconnect for half an hour.
        if failure := self._find_failure():
            raise failure.with_traceback(None)

    def _handle_sigterm(self, *_: object) -> None:
        if not self._processes.is_stopping:
            self._processes.terminate_commands()
            signal.setitimer(signal.ITIMER_REAL, max(self._launch.grace_period, 0.001))

    def _handle_grace_expiry(self, *_: object) -> None:
        self._processes.kill_commands()
        raise _GracePeriodExpiredError

    def _find_failure(self) -> ShareError | None:
        """After a failure, the agent starts another pilot for the remaining tasks."""
        try:
            self._check_outcome(self._mount_incident_path)
        except ShareError as error:
            self._failure = self._failure or error
        if self._failure:
            self._link.drain_tasks()
        return self._failure

    def _run_worker(self, worker_index: int) -> None:
        saves: deque[threading.Thread] = deque()
        # The first task's data loads while the mount starts. The task itself starts only on a mount that works.
        if first_task := self._link.wait_for_task(worker_index):
            if self._servers:
                load_first_blocks(first_task.paths, self._rate)
            with contextlib.suppress(ShareError):
                self._announce_task(worker_index, first_task)
        self._has_servers.wait()
        while (next_task := self._link.wait_for_task(worker_index)) and not self._find_failure():
            self._tasks[worker_index] = next_task
            if task := self._link.start_task(worker_index):
                local_task, failure = self._run_task(worker_index, task, is_announced=task is first_task)
                saves = deque(filter(threading.Thread.is_alive, saves))
                # Until the exit is reported, the agent can give this worker's next task to a free one.
                while len(saves) >= _MAX_PENDING_SAVE_COUNT:
                    saves.popleft().join()
                self._link.send_event(api.TaskExited(task.index))
                saves.append(threading.Thread(target=self._finish_task, args=(task, local_task, failure), daemon=True))
                saves[-1].start()
                while saves and local_task.must_commit_first:
                    saves.popleft().join()
        for thread in saves:
            thread.join()

    def _run_task(self, worker_index: int, task: Share, *, is_announced: bool) -> tuple[Task, ShareResult | None]:
        self._logs.add_task(task.index)
        local_task, failure = self._create_task(worker_index, task), None
        try:
            with self._meter.measure_task(worker_index, task.index), self._check_gateways(worker_index, task.index):
                if not is_announced:
                    self._announce_task(worker_index, task)
                local_task.run(functools.partial(self._run_command, worker_index, task.index))
        except Exception as error:
            failure = self._abort_task(task, local_task, error)
        self._meter.finish_share(worker_index, self._workers[worker_index].peak_memory_size)
        return local_task, failure

    def _check_gateways(self, worker_index: int, task_index: int) -> contextlib.AbstractContextManager[None]:
        monitor = self._gateway_monitor
        return (
            monitor.check_task(self._meter.directory, worker_index, task_index) if monitor else contextlib.nullcontext()
        )

    def _abort_task(self, task: Share, local_task: Task, error: Exception) -> ShareResult:
        """Any other error than a ShareError or an OSError, such as RecursionError in a deep tree, is the task's own."""
        failure = error if isinstance(error, ShareError) else None
        failure = failure or ShareError("supervisor_failed", str(error) if isinstance(error, OSError) else repr(error))
        # A worker that got SIGTERM before its supervisor would fail every task that it took.
        if failure.reason_code in LOSS_CODES or isinstance(error, OSError):
            self._failure = self._failure or failure
        note = self._directory.describe_kept_files(local_task.abort(failure.reason_code))
        return ShareResult(task.index, failure.reason_code, _escape_text(f"{failure}{note}"))

    def _finish_task(self, task: Share, local_task: Task, result: ShareResult | None) -> None:
        try:
            self._logs.finish_task(task.index)
            if not result:
                if path := find_unfinished_output(self._directory.path, task.index):
                    message = f"{path} was not saved whole: its writer failed, was refused or did not close it"
                    raise ShareError("output_failed", message)
                # The broker may record the task as finished before the agent has its result.
                if not self._link.save_event(api.TaskSucceeded(task.index)) or self._is_closing:
                    raise ShareError("terminated", "the supervisor was stopped before the task's commit")
                local_task.commit()
                result = ShareResult(task.index, notices=tuple(local_task.notices))
        except Exception as error:
            result = result or self._abort_task(task, local_task, error)
        self._link.send_event(api.TaskEnded(result))

    def _create_task(self, worker_index: int, task: Share) -> Task:
        variables = {
            "COSTAGE_WORKER_INDEX": str(worker_index),
            "COSTAGE_WORKER_THREADS": str(task.thread_count),
            INCIDENT_FILE_VARIABLE: str(self._directory.get_task_path(task.index, "incidents")),
        }
        for server in self._servers.get(worker_index, ()):
            variables |= server.get_variables(worker_index)
        stdout_path, stderr_path = (self._directory.get_task_path(task.index, stream) for stream in api.STREAMS)
        return self._runner.create_task(task.index, task.paths, variables, (stdout_path, stderr_path))

    def _announce_task(self, worker_index: int, task: Share) -> None:
        self._tasks[worker_index] = task
        if not self._servers:
            load_first_blocks(task.paths, self._rate)
            return
        next_task = self._link.find_task_after(worker_index, task)
        output_directory = f"{self._launch.job.output_directory}/{task.index}"
        start = TaskStart(worker_index, task.index, output_directory, task.paths, next_task.paths if next_task else [])
        self._notify_servers(worker_index, start)

    def _notify_servers(self, worker_index: int, message: TaskStart | RunStart | NextFiles) -> None:
        for server in self._servers.get(worker_index, ()):
            server.announce_task(message)

    def _announce_next_tasks(self) -> None:
        """A worker usually gets its next task a round trip after it has started one."""
        while True:
            worker_index = self._assigned_workers.get()
            if (
                (task := self._tasks.get(worker_index))
                and task.paths
                and (next_task := self._link.find_task_after(worker_index, task))
            ):
                with contextlib.suppress(ShareError):
                    self._notify_servers(worker_index, NextFiles(task.paths[-1], next_task.paths))

    def _run_command(self, worker_index: int, task_index: int, request: CommandRequest, run_index: int) -> CommandReply:
        self._processes.raise_if_stopping()
        request.environment["BEARER_TOKEN_FILE"] = str(self._tokens.write_token(worker_index, task_index, run_index))
        if run_index:
            self._notify_servers(worker_index, RunStart(task_index, run_index))
        incident_path = self._directory.get_task_path(task_index, "incidents")
        try:
            reply = self._workers[worker_index].run_command(request)
        except ShareError:
            self._check_outcome(incident_path)  # An incident is the cause of a SIGTERM.
            raise
        for server in self._servers.get(worker_index, ()):
            self._check_outcome(incident_path)  # The server of a stopped job may never answer.
            server.require_reply(worker_index)
        self._check_outcome(incident_path)
        return reply

    def _check_outcome(self, incident_path: Path) -> None:
        """Raise unless the command read all that it asked for."""
        if incident := read_first_incident(incident_path) or read_first_incident(self._mount_incident_path):
            raise ShareError(incident.kind, incident.message)
        if (notice := self._meter.stop_notice) and notice.reason_code == STARVATION_CODE:
            raise ShareError("revoked", notice.reason)
        self._processes.raise_if_stopping()
        for server in self._list_servers():
            server.raise_if_exited()


def _escape_text(text: str) -> str:
    """A file name that is not UTF-8 has surrogates, which a message cannot hold."""
    return text.encode(errors="backslashreplace").decode()
