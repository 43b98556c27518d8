"""The backend that submits the pilots of a job with tasks as a Slurm array, and those of shares as one allocation."""

import contextlib
import math
import os
import re
import shlex
from collections import defaultdict

from costage.agent.compute.backends.base import (
    SUSPENDED_CODE,
    Interruption,
    PilotRequest,
    PilotStatus,
    build_pilot_command,
    describe_exit,
)
from costage.agent.compute.backends.batch import (
    RESOURCE_ADVICE,
    BatchBackend,
    BatchJob,
    BatchOptions,
    Listing,
    Refusal,
    compute_time_limit,
)
from costage.model.errors import UnavailableError
from costage.model.jobs import BackendWait, JobState
from costage.protocol.api.pilot_api import RANK_VARIABLE, TICKET_VARIABLE

_SQUEUE_FORMAT = "Name: ,ArrayJobID: ,ArrayTaskID: ,State: ,PreemptTime: ,exit_code: ,Reason:"
_CONTROLLER_OUTAGE = re.compile("Unable to contact slurm controller|Socket timed out|Zero Bytes|standby mode")
_ARRAY_LIMIT = re.compile("Invalid job array|MaxSubmit|GrpSubmit|temporarily unable|queue full")
"""Refusals that a smaller array may avoid."""
_IMPOSSIBLE_RESOURCES = re.compile("can not be satisfied|configuration is not available|More processors requested")
_INVALID_REQUEST = re.compile(
    r"[Ii]nvalid (?!job array|authentication|job cred|Protocol)"
    r"|[Uu]nrecognized option|permission denied|not permitted|Per(Job|Node)|has no partition"
)
"""With `_IMPOSSIBLE_RESOURCES`, the only errors that fail a job. Any other delays it."""
_INTERRUPTIONS = {
    "CANCELLED": (JobState.CANCELLED, "cancelled"),
    "PREEMPTED": (JobState.REVOKED, "preempted"),
    "TIMEOUT": (JobState.REVOKED, "time_limit"),
    "DEADLINE": (JobState.REVOKED, "start_deadline"),
    "NODE_FAIL": (JobState.FAILED, "node_failure"),
    "BOOT_FAIL": (JobState.FAILED, "node_failure"),
    "OUT_OF_MEMORY": (JobState.FAILED, "out_of_memory"),
}
_EXIT_STATES = ("COMPLETED", "FAILED")
_WAITING_STATES = ("PENDING", "CONFIGURING", "RESV_DEL_HOLD", "REQUEUE_HOLD", "REQUEUED", "SPECIAL_EXIT")
"""squeue prints a state flag instead of PENDING, for example after the job's reservation has expired."""


class SlurmOptions(BatchOptions, frozen=True, kw_only=True):
    partition: str
    reservation: str | None = None
    sbatch_options: tuple[str, ...] = ()
    slurm_conf: str | None = None


class SlurmBackend(BatchBackend):
    system_name = "Slurm"
    has_joint_allocations = True

    def __init__(self, options: SlurmOptions) -> None:
        variables = {"SLURM_CONF": options.slurm_conf} if options.slurm_conf else {}
        super().__init__(options, {"PATH": os.environ["PATH"]} | variables)
        self._options = options
        self._parsed_lines: dict[str, tuple[tuple[str, str], dict[int, BatchJob]]] = {}
        """Those of the latest listing. Few of them change between two."""
        self._max_time = 0.0
        """The partition's `MaxTime`, once it is known."""

    def _classify_error(self, message: str) -> Refusal:
        if _IMPOSSIBLE_RESOURCES.search(message):
            return Refusal(is_final=True, advice=RESOURCE_ADVICE)
        return Refusal(
            is_final=bool(_INVALID_REQUEST.search(message)),
            is_limit=bool(_ARRAY_LIMIT.search(message)),
            is_outage=bool(_CONTROLLER_OUTAGE.search(message)),
        )

    async def _submit_pilots(self, name: str, request: PilotRequest, count: int) -> str:
        if not self._max_time:
            await self._fetch_capacity()
        allocation, memory_size = request.allocation, request.allocation.memory_size
        minute_count = math.ceil(min(compute_time_limit(request), self._max_time) / 60)
        # Jobs inherit no rlimit of the agent.
        defaults = [f"--time={minute_count}", "--propagate=NONE", "--output=/dev/null"]
        values = {
            "job-name": name,
            "partition": self._options.partition,
            "reservation": self._options.reservation,
            "array": count > 1 and not request.is_joint and f"0-{count - 1}",
            "ntasks": count if request.is_joint else 1,
            "cpus-per-task": allocation.cpu_count,
            "mem-per-cpu": memory_size and f"{math.ceil(memory_size / allocation.cpu_count / 2**20)}M",
            "chdir": "/",
        }
        options = [f"--{key}={value}" for key, value in values.items() if value]
        command = ["sbatch", *defaults, *self._options.sbatch_options, "--parsable", "--no-requeue", *options]
        script, spawn_options = self._build_script(request), request.account.get_spawn_options()
        output = await self._run_command("sbatch", command, script, is_submission=True, **spawn_options)
        return output.strip().partition(";")[0]

    def _build_script(self, request: PilotRequest) -> str:
        """Slurm shows a job's script only to its owner and to operators."""
        python = shlex.quote(self._options.python)
        pilot = shlex.join(build_pilot_command(self._options.python))
        cleanup = f"{python} -I -m costage.worker.inputs.stale_mounts"
        if request.is_joint and request.count > 1:
            # Since Slurm 22.05, srun does not inherit --cpus-per-task, which Slurm raises to satisfy MaxMemPerCPU.
            pilot = f'srun --export=ALL --cpus-per-task="$SLURM_CPUS_PER_TASK" --kill-on-bad-exit=0 --wait=0 {pilot}'
            cleanup = f'srun --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 {cleanup}'
        return (
            "#!/bin/sh\n"
            f"export {TICKET_VARIABLE}={shlex.quote(request.ticket)}\n"
            f"export {RANK_VARIABLE}=$(({request.first_rank} + ${{SLURM_ARRAY_TASK_ID:-0}}))\n"
            f"command -v {python} || exit 127\n"
            "trap : TERM\n"
            f"{pilot} || {{ status=$?; {cleanup}; exit $status; }}\n"
        )

    async def _fetch_jobs(self, names: set[str], only_handle: str | None) -> Listing:
        # With a name or several ids, squeue loads every job of the cluster.
        selection = f"--jobs={only_handle}" if only_handle else f"--name={','.join(names)}"
        options = ["--noheader", "--all", "--array", "--states=all", selection, f"--Format={_SQUEUE_FORMAT}"]
        try:
            output = await self._run_command("squeue", ["squeue", *options])
        except UnavailableError as error:
            if "Invalid job id" not in (output := str(error)):
                raise
        known_lines = self._parsed_lines
        self._parsed_lines = {line: known_lines.get(line) or self._parse_line(line) for line in output.splitlines()}
        listing: Listing = defaultdict(dict)
        for key, jobs in self._parsed_lines.values():
            listing[key] |= jobs
        return listing

    def _parse_line(self, line: str) -> tuple[tuple[str, str], dict[int, BatchJob]]:
        """Return the name and the id of a line of `_SQUEUE_FORMAT`, and its jobs by array index."""
        match line.split():
            case [name, job_id, indexes, state, preemption_time, exit_code, *reason]:
                # A job that exits within the GraceTime of its preemption ends as COMPLETED or FAILED.
                state = "PREEMPTED" if state in _EXIT_STATES and preemption_time[0].isdigit() else state
                slurm_ids = {index: f"{job_id}_{index}" for index in _parse_indexes(indexes)} or {0: job_id}
                fields = state, _parse_exit_code(exit_code), " ".join(reason)
                return (name, job_id), {index: self._build_job(each, *fields) for index, each in slurm_ids.items()}
        return ("", ""), {}

    def _build_job(self, slurm_id: str, state: str, exit_status: int, reason: str) -> BatchJob:
        if state in _EXIT_STATES:
            return BatchJob(slurm_id, PilotStatus(error=describe_exit(self._options.python, exit_status)))
        if state in _INTERRUPTIONS:
            interruption = Interruption(*_INTERRUPTIONS[state], f"Slurm ended its job {slurm_id} as {state}")
            return BatchJob(slurm_id, PilotStatus(interruption=interruption))
        if state in ("SUSPENDED", "STOPPED"):
            return BatchJob(
                slurm_id, PilotStatus(BackendWait(SUSPENDED_CODE, f"Slurm has suspended its job {slurm_id}"))
            )
        if state not in _WAITING_STATES:
            return BatchJob(slurm_id, is_exiting=state == "COMPLETING")
        message = f"no nodes have the resources that Slurm's job {slurm_id} requires: {RESOURCE_ADVICE}"
        failure = Interruption(JobState.FAILED, "launch_failed", message) if reason == "BadConstraints" else None
        return BatchJob(slurm_id, pending_reason=reason, failure=failure)

    async def _cancel_jobs(self, batch_ids: list[str]) -> None:
        await self._run_command("scancel", ["scancel", *batch_ids])

    async def _fetch_capacity(self) -> None:
        partition = self._options.partition
        command = ["sinfo", "--noheader", "--exact", f"--partition={partition}", "-o", "%C %m %l"]
        if not (rows := [line.split() for line in (await self._run_command("sinfo", command)).splitlines()]):
            raise UnavailableError(f"Slurm has no partition {partition!r}")
        # Allocated, idle, other and total CPUs.
        self.usable_cpu_count = sum(int(count) for row in rows for count in row[0].split("/")[:2])
        self.host_memory_size = max(int(row[1]) for row in rows) * 2**20
        self._max_time = _parse_time(rows[0][2])


def _parse_time(text: str) -> float:
    """Return the seconds of sinfo's `[DAYS-][HOURS:]MINUTES:SECONDS` or `infinite`."""
    numbers = map(int, reversed(re.findall(r"\d+", text)))
    return sum(number * unit for number, unit in zip(numbers, (1, 60, 3600, 86400), strict=False)) or math.inf


def _parse_indexes(text: str) -> list[int]:
    """Parse `N/A`, `3` or `0-4,7%2`. squeue does not expand the elements that ended while they were pending."""
    ranges = re.findall(r"(\d+)(?:-(\d+))?(?::(\d+))?", text.partition("%")[0])
    return [
        index for first, last, step in ranges for index in range(int(first), int(last or first) + 1, int(step or 1))
    ]


def _parse_exit_code(text: str) -> int:
    """Depending on its release, squeue prints `STATUS:SIGNAL` or the result of wait()."""
    with contextlib.suppress(ValueError):
        return int(text.partition(":")[0]) if ":" in text else int(text) >> 8
    return 0
