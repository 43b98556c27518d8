"""Runs tasks of a job on one machine, and records how each ended.

It needs no agent, so a job survives the agent's restart. One supervisor serves all of a machine's workers and imports
the client library only to save outputs, so a launch costs one interpreter start-up, not one a worker.
"""

import contextlib
import functools
import os
import signal
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import msgspec

from costage.client.counters import COUNTER_DIRECTORY_VARIABLE
from costage.model.durable import sync_directory
from costage.model.jobs import NOTICE_PERIOD, STARVATION_CODE, Notice, format_notice
from costage.model.linux import become_subreaper
from costage.model.shares import needs_mount
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE, read_first_incident
from costage.protocol.unfinished_outputs import find_unfinished_output
from costage.protocol.worker_api import Reservation, RunStart, TaskStart
from costage.worker.errors import LOSS_CODES, ShareError
from costage.worker.first_reads import load_first_blocks
from costage.worker.job_directory import STREAMS, JobDirectory, Launch, Share, ShareResult
from costage.worker.meter import SupervisorMeter
from costage.worker.mount import MAX_MOUNT_RATE, UNMOUNT_TIMEOUT, Mount
from costage.worker.process.reaper import DRAIN_TIMEOUT, CommandReply, CommandRequest
from costage.worker.process.workers import ProcessSet
from costage.worker.process_tree import kill_descendants
from costage.worker.stale_mounts import remove_stale_mounts
from costage.worker.task_queue import ProgressRecorder, TaskQueue
from costage.worker.task_runner import Task, TaskRunner, write_lines
from costage.worker.task_tokens import TaskTokens

_POLL_INTERVAL = 0.05
_MAX_PENDING_SAVE_COUNT = 4
"""For each worker. It hides the round trips of short tasks' saves, and bounds the scratch space in an outage."""


class _GracePeriodExpiredError(BaseException):
    """Interrupts the main thread."""


class WorkerSupervisor:
    def __init__(self, directory: JobDirectory, launch: Launch, shares: list[Share], rank: int) -> None:
        """`shares` has one for each worker. Those of a job with `files_per_task` have no files."""
        self._directory = directory
        self._launch = launch
        self._shares = shares
        self._tokens = TaskTokens(directory)
        self._results_path = directory.get_results_path(rank)
        self._results_lock = threading.Lock()
        self._mount_incident_path = directory.run_path / f"{rank}.mount_incidents"
        self._mounts: dict[int, Mount] = {}
        """By worker index."""
        self._recorder = ProgressRecorder(directory.get_progress_path(rank))
        self._queue = TaskQueue(directory, launch, rank, self._recorder) if launch.supervisor_width else None
        self._task_indexes: dict[int, int] = {}
        """By worker index, its latest task."""
        self._has_failed = False
        """A reaper or the job directory has failed, so further tasks would fail too."""
        become_subreaper()
        self._processes = ProcessSet(len(shares))
        self._workers = {share.index: worker for share, worker in zip(shares, self._processes.workers, strict=True)}
        reservation = msgspec.json.decode(launch.environment["COSTAGE_RESERVATION"], type=Reservation)
        self._rate = reservation.rate
        self._meter = SupervisorMeter(
            reservation,
            directory.get_report_path(rank),
            self._log_notice,
            launch.grace_period if launch.job.task_count > 1 else None,
        )
        for share in shares:
            self._meter.add_share(share, self._workers[share.index].reaper_id)
        self._environment = launch.environment | {COUNTER_DIRECTORY_VARIABLE: str(self._meter.directory.path)}
        self._runner = TaskRunner(launch.job, self._environment, directory.run_path)
        # Otherwise `load_first_blocks` would leave a counter directory of its own behind.
        os.environ[COUNTER_DIRECTORY_VARIABLE] = str(self._meter.directory.path)
        self._gateway_monitor = None
        if directory.gateways_path.exists():
            from costage.worker.gateways import GatewayMonitor  # Imports TLS and the configuration.

            reaper_ids = {index: worker.reaper_id for index, worker in self._workers.items()}
            self._gateway_monitor = GatewayMonitor(directory, launch, self._tokens, reaper_ids)

    def run_tasks(self) -> None:
        signal.signal(signal.SIGALRM, self._handle_grace_expiry)
        signal.signal(signal.SIGTERM, self._handle_sigterm)
        # Exclusive creation stops a second run of the same shares, such as after an operator requeues the Slurm job.
        with self._results_path.open("xb") as results, contextlib.ExitStack() as stack:
            self._meter.start()
            stack.callback(self._meter.close)
            stack.callback(self._runner.close)
            stack.callback(kill_descendants)
            try:
                if needs_mount(self._launch.command):
                    self._start_mounts(stack)
                self._run_threads(os.fstat(results.fileno()))
            except ShareError as error:
                print(error, file=sys.stderr)
                for share in () if self._queue else self._shares:
                    self._append_failure(share, error.reason_code, str(error))
            signal.setitimer(signal.ITIMER_REAL, 0)
            os.fsync(results.fileno())

    def _start_mounts(self, stack: contextlib.ExitStack) -> None:
        group_size = max(int(MAX_MOUNT_RATE / max(self._rate * self._shares[0].thread_count, 1.0)), 1)
        for first_index in range(0, len(self._shares), group_size):
            shares = self._shares[first_index : first_index + group_size]
            mount = stack.enter_context(contextlib.closing(self._start_mount(shares)))
            self._mounts |= {share.index: mount for share in shares}
            self._meter.watch_mount([share.index for share in shares], mount.is_running)
        cleanup_thread = threading.Thread(target=remove_stale_mounts, daemon=True)
        cleanup_thread.start()
        stack.callback(cleanup_thread.join, UNMOUNT_TIMEOUT)  # A short job would otherwise exit first.
        for mount in set(self._mounts.values()):
            mount.wait_until_ready(lambda: self._check_outcome(self._mount_incident_path))

    def _start_mount(self, shares: list[Share]) -> Mount:
        log_path = self._mount_incident_path.with_suffix(f".{shares[0].index}.mount_log")
        list_path = log_path.with_suffix(".mount_files")
        # With the shares in order, read-ahead continues into each worker's next file.
        write_lines(list_path, [path for share in shares for path in share.paths])
        environment = self._environment | {
            "COSTAGE_FILE_LIST": str(list_path),
            "COSTAGE_WORKER_THREADS": str(sum(share.thread_count for share in shares)),
            "COSTAGE_WORKER_INDEX": str(shares[0].index),
            INCIDENT_FILE_VARIABLE: str(self._mount_incident_path),
        }
        directories = [f"--output-directory={self._launch.output_directory}/{share.index}" for share in shares]
        options = ["--has-tasks", *([] if self._queue else directories)]
        for share in shares:
            options += ["--share", *map(str, (self._workers[share.index].reaper_id, share.index, share.thread_count))]
        return Mount(environment, log_path, options)

    def _log_notice(self, share_index: int, notice: Notice) -> None:
        """A process that uses the client library logs the notice itself."""
        if self._mounts:
            task_index = self._task_indexes.get(share_index, share_index)
            with contextlib.suppress(OSError), self._directory.get_log_path(task_index, "stderr").open("a") as log:
                print(format_notice(self._environment["COSTAGE_JOB_ID"], notice), file=log)

    def _run_threads(self, results_status: os.stat_result) -> None:
        # Daemon threads, because one that is saving an output at an isolated site never returns.
        threads = [threading.Thread(target=self._run_worker, args=[share], daemon=True) for share in self._shares]
        for thread in threads:
            thread.start()
        try:
            for thread in threads:
                while thread.is_alive():
                    if self._queue:
                        self._queue.load_assignments()
                    self._tokens.renew_tokens()
                    thread.join(_POLL_INTERVAL)
                    if self._should_stop(results_status):
                        self._handle_sigterm()
                    if self._queue and not self._can_run_tasks():
                        self._queue.close()
        except _GracePeriodExpiredError:
            deadline = time.monotonic() + DRAIN_TIMEOUT
            for thread in threads:
                thread.join(deadline - time.monotonic())

    def _should_stop(self, results_status: os.stat_result) -> bool:
        """Detect the two ends of a job for which the agent's SIGTERM would be late or missing."""
        # A mounted read only blocks, so the signal is the revocation notice.
        if self._meter.stop_notice and (self._mounts or time.monotonic() > self._meter.stop_notice_at + NOTICE_PERIOD):
            return True
        # An agent that has lost the job's directory reports the job as failed, and gives its slots to others.
        try:
            return not os.path.samestat(results_status, self._results_path.stat())
        except FileNotFoundError:
            return True

    def _handle_sigterm(self, *_: object) -> None:
        if not self._processes.is_stopping:
            self._processes.terminate_commands()
            signal.setitimer(signal.ITIMER_REAL, max(self._launch.grace_period, 0.001))

    def _handle_grace_expiry(self, *_: object) -> None:
        self._processes.kill_commands()
        raise _GracePeriodExpiredError

    def _can_run_tasks(self) -> bool:
        try:
            self._check_outcome(self._mount_incident_path)
        except ShareError:
            return False
        return not self._has_failed

    def _iterate_tasks(self, worker: Share) -> Iterator[tuple[Share, Share | None]]:
        if not self._queue:
            self._recorder.record_start(worker.index)
            yield worker, None
            return
        self._meter.finish_share(worker.index)
        # After a failure, the agent starts another supervisor for the remaining tasks.
        while self._can_run_tasks() and (tasks := self._queue.take_task(worker.index)):
            yield tasks
            self._queue.release_worker()

    def _run_worker(self, worker: Share) -> None:
        saves: deque[threading.Thread] = deque()
        for task, next_task in self._iterate_tasks(worker):
            self._task_indexes[worker.index] = task.index
            local_task = self._create_task(worker.index, task)
            with self._record_failure(task, local_task):
                with self._meter.measure_task(worker.index, task.index), self._check_gateways(worker.index, task.index):
                    self._announce_task(worker.index, task, next_task)
                    local_task.run(functools.partial(self._run_command, worker.index, task.index))
                saves.append(threading.Thread(target=self._finish_task, args=(task, local_task), daemon=True))
                saves[-1].start()
            self._meter.finish_share(worker.index, self._workers[worker.index].peak_memory_size)
            self._recorder.record_exit(task.index)
            while len(saves) > (0 if self._queue and local_task.must_commit_first else _MAX_PENDING_SAVE_COUNT):
                saves.popleft().join()
        for thread in saves:
            thread.join()

    def _check_gateways(self, worker_index: int, task_index: int) -> contextlib.AbstractContextManager[None]:
        monitor = self._gateway_monitor
        return (
            monitor.check_task(self._meter.directory, worker_index, task_index) if monitor else contextlib.nullcontext()
        )

    @contextlib.contextmanager
    def _record_failure(self, task: Share, local_task: Task) -> Iterator[None]:
        try:
            yield
        except ShareError as error:
            # A worker that got SIGTERM before its supervisor would fail every task that it took.
            self._has_failed |= error.reason_code in LOSS_CODES
            reason_code, reason = error.reason_code, str(error)
        except OSError as error:
            self._has_failed = True
            reason_code, reason = "supervisor_failed", str(error)
        except Exception as error:
            # Such as RecursionError in a deep directory tree. The worker's thread must survive to take further tasks.
            reason_code, reason = "supervisor_failed", repr(error)
        else:
            return
        self._append_failure(task, reason_code, reason + local_task.abort(reason_code))

    def _append_failure(self, task: Share, reason_code: str, reason: str) -> None:
        # A file name that is not UTF-8 has surrogates, which JSON cannot hold.
        self._append_result(ShareResult(task.index, reason_code, reason.encode(errors="backslashreplace").decode()))

    def _finish_task(self, task: Share, local_task: Task) -> None:
        with self._record_failure(task, local_task):
            if path := find_unfinished_output(self._directory.run_path, task.index):
                raise ShareError(
                    "output_failed", f"{path} was not saved whole: its writer failed, was refused or did not close it"
                )
            stdout_path = self._directory.get_log_path(task.index, "stdout")
            with contextlib.suppress(FileNotFoundError), open(stdout_path, "rb") as stdout:
                os.fsync(stdout.fileno())
            # The broker may record the task as finished before its result is on this disk.
            self._directory.get_task_path(task.index, "succeeded").touch()
            sync_directory(self._directory.run_path)
            local_task.commit()
            self._append_result(ShareResult(task.index, notices=tuple(local_task.notices)))
            self._recorder.record_success(task.index)

    def _append_result(self, result: ShareResult) -> None:
        # Threads' appends are not atomic over NFS.
        with self._results_lock, self._results_path.open("ab") as results:
            results.write(msgspec.json.encode(result) + b"\n")

    def _create_task(self, worker_index: int, task: Share) -> Task:
        variables = {
            "COSTAGE_WORKER_INDEX": str(worker_index),
            "COSTAGE_WORKER_THREADS": str(task.thread_count),
            INCIDENT_FILE_VARIABLE: str(self._directory.get_task_path(task.index, "incidents")),
        }
        mount = self._mounts[worker_index].directory if self._mounts else None
        stdout_path, stderr_path = (self._directory.get_log_path(task.index, stream) for stream in STREAMS)
        return self._runner.create_task(task.index, task.paths, mount, variables, (stdout_path, stderr_path))

    def _announce_task(self, worker_index: int, task: Share, next_task: Share | None) -> None:
        if not self._mounts:
            load_first_blocks(task.paths, self._rate)
        elif self._queue:
            output_directory = f"{self._launch.output_directory}/{task.index}"
            self._mounts[worker_index].announce_task(
                TaskStart(worker_index, task.index, output_directory, task.paths, next_task.paths if next_task else [])
            )

    def _run_command(self, worker_index: int, task_index: int, request: CommandRequest, run_index: int) -> CommandReply:
        self._processes.raise_if_stopping()
        request.environment["BEARER_TOKEN_FILE"] = str(self._tokens.write_token(worker_index, task_index, run_index))
        if run_index and self._mounts:
            self._mounts[worker_index].announce_task(RunStart(task_index, run_index))
        incident_path = self._directory.get_task_path(task_index, "incidents")
        try:
            reply = self._workers[worker_index].run_command(request)
        except ShareError:
            self._check_outcome(incident_path)  # An incident is the cause of a SIGTERM.
            raise
        if self._mounts:
            self._check_outcome(incident_path)  # The mount of a stopped job may never answer.
            self._mounts[worker_index].require_reply()
        self._check_outcome(incident_path)
        return reply

    def _check_outcome(self, incident_path: Path) -> None:
        """Raise unless the command read all that it asked for."""
        if incident := read_first_incident(incident_path) or read_first_incident(self._mount_incident_path):
            raise ShareError(incident.kind, incident.message)
        if (notice := self._meter.stop_notice) and notice.reason_code == STARVATION_CODE:
            raise ShareError("revoked", notice.reason)
        self._processes.raise_if_stopping()
        for mount in self._mounts.values():
            mount.raise_if_exited()
