"""The backend that submits each group of pilots as one HTCondor cluster, in the vanilla universe.

HTCondor would restart an evicted job, but a pilot's rank is used once: so a job matches only until its first start.
"""

import math
import os
import re
import shlex
import sys
from collections import defaultdict
from enum import IntEnum
from typing import Any

import msgspec

from costage.agent.compute.backends import htcondor_client as client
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
from costage.model.units import format_size
from costage.protocol.api.pilot_api import RANK_VARIABLE, TICKET_VARIABLE

_RETENTION_TIME = 600
"""How long an ended job stays in the queue if the agent does not read its end."""
_VACATE_TIME = 30
"""Between HTCondor's SIGTERM and its SIGKILL."""
_SPOOLING_HOLD_CODE = 16
_WAITING_HOLD_CODES = (1, 3, 15, _SPOOLING_HOLD_CODE, 26)
"""A request or a policy, and no error: the job can be released."""
_HOLD_RESULTS = {
    34: (JobState.FAILED, "out_of_memory"),
    46: (JobState.REVOKED, "time_limit"),
    47: (JobState.REVOKED, "time_limit"),
}
_QUEUE_LIMIT = re.compile("MAX_JOBS_")
_NO_LARGE_SLOT = "no slot of HTCondor has"


class HTCondorOptions(BatchOptions, frozen=True, kw_only=True):
    submit_options: dict[str, str] = msgspec.field(default_factory=dict)
    slot_constraint: str = "true"
    """A ClassAd expression on the attributes of slots."""
    condor_config: str | None = None


class _Status(IntEnum):
    IDLE, RUNNING, REMOVED, COMPLETED, HELD, TRANSFERRING, SUSPENDED = range(1, 8)


class _JobAd(msgspec.Struct, rename="pascal"):
    job_batch_name: str
    cluster_id: int
    proc_id: int
    job_status: int
    num_job_starts: int = 0
    remote_host: str = ""
    """Set until the job's processes have ended, and so also for a while after a hold or a removal."""
    job_max_vacate_time: float = _VACATE_TIME
    entered_current_status: int = 0
    server_time: int = 0
    last_vacate_time: int = 0
    exit_code: int = 0
    hold_reason_code: int = 0
    hold_reason: str = ""
    remove_reason: str = ""

    def is_exiting(self) -> bool:
        """HTCondor waits 40 minutes for a failed machine, also after a hold or a removal. The agent does not."""
        return bool(self.remote_host) and self.server_time <= self.entered_current_status + 2 * self.job_max_vacate_time


class _SlotAd(msgspec.Struct, rename="pascal"):
    total_slot_cpus: float = 0
    total_slot_memory: float = 0


class HTCondorBackend(BatchBackend):
    system_name = "HTCondor"
    has_joint_allocations = False

    def __init__(self, options: HTCondorOptions) -> None:
        variables = {
            name: value for name, value in os.environ.items() if name.upper().startswith(("CONDOR", "_CONDOR"))
        }
        super().__init__(
            options, variables | ({"CONDOR_CONFIG": options.condor_config} if options.condor_config else {})
        )
        self._options = options
        self._max_cpu_count = 0

    async def _send_request(self, action: str, **arguments: Any) -> str:
        command = [sys.executable, "-I", client.__file__, action]
        text = msgspec.json.encode(arguments).decode()
        return await self._run_command(f"HTCondor's {action}", command, text, is_submission=action == "submit")

    def _classify_error(self, message: str) -> Refusal:
        if _NO_LARGE_SLOT in message:
            return Refusal(is_final=True, advice=RESOURCE_ADVICE)
        is_final, is_limit = client.INVALID_REQUEST in message, bool(_QUEUE_LIMIT.search(message))
        return Refusal(is_final, is_limit, is_outage=not (is_final or is_limit))

    async def _submit_pilots(self, name: str, request: PilotRequest, count: int) -> str:
        if self.usable_cpu_count is None:
            await self._fetch_capacity()
        # HTCondor would leave such a job idle for ever.
        allocation, memory_size = request.allocation, request.allocation.memory_size or 0
        if self.host_memory_size and (
            allocation.cpu_count > self._max_cpu_count or memory_size > self.host_memory_size
        ):
            raise UnavailableError(f"{_NO_LARGE_SLOT} {allocation.cpu_count} CPUs and {format_size(memory_size)}")
        arguments = {"description": self._build_description(name, request), "script": self._build_script(request)}
        return (await self._send_request("submit", account=request.account, count=count, **arguments)).strip()

    def _build_description(self, name: str, request: PilotRequest) -> dict[str, str]:
        allocation, options = request.allocation, self._options
        description = {
            "time_limit": str(math.ceil(min(compute_time_limit(request), 2**31 - 1))),
            "job_max_vacate_time": str(_VACATE_TIME),
            **{key.lower() if key.isidentifier() else key: value for key, value in options.submit_options.items()},
            "batch_name": name,
            "executable": "/bin/sh",
            "arguments": f"{client.SCRIPT_NAME} $(Process)",
            "transfer_executable": "false",
            "should_transfer_files": "yes",
            "transfer_input_files": client.SCRIPT_NAME,
            "transfer_output_files": '""',
            "request_cpus": str(allocation.cpu_count),
        }
        if allocation.memory_size:
            description["request_memory"] = f"{math.ceil(allocation.memory_size / 2**20)}MB"
        requirements = ["MY.NumJobStarts == 0", options.slot_constraint, description.get("requirements", "true")]
        is_recent = f"time() - EnteredCurrentStatus < {_RETENTION_TIME}"
        is_inactive = f"member(JobStatus, {{{_Status.IDLE}, {_Status.HELD}}})"
        is_abandoned = f"NumJobStarts > 0 || HoldReasonCode =?= {_SPOOLING_HOLD_CODE}"
        return description | {
            "requirements": " && ".join(f"({each})" for each in requirements),
            "leave_in_queue": is_recent,
            "periodic_remove": f"{is_inactive} && ({is_abandoned}) && !({is_recent})",
        }

    def _build_script(self, request: PilotRequest) -> str:
        """Every user can read a job's environment, but not its input files.

        HTCondor removes the directory of its `TMPDIR` recursively, so the job's mount must not be there.
        """
        return (
            f"export {TICKET_VARIABLE}={shlex.quote(request.ticket)}\n"
            f"export {RANK_VARIABLE}=$(({request.first_rank} + $1))\n"
            "unset TMPDIR TMP TEMP\n"
            f'rm "$0"; cd /\n'
            f"exec {shlex.join(build_pilot_command(self._options.python))}\n"
        )

    async def _fetch_jobs(self, names: set[str], only_handle: str | None) -> Listing:
        attributes = [field.encode_name for field in msgspec.structs.fields(_JobAd)]
        output = await self._send_request("query", names=names, attributes=attributes)
        listing: Listing = defaultdict(dict)
        for ad in msgspec.json.decode(output, type=list[_JobAd]):
            listing[ad.job_batch_name, str(ad.cluster_id)][ad.proc_id] = self._build_job(ad)
        return listing

    def _build_job(self, ad: _JobAd) -> BatchJob:
        batch_id, status = f"{ad.cluster_id}.{ad.proc_id}", ad.job_status
        if status == _Status.SUSPENDED:
            return BatchJob(
                batch_id, PilotStatus(BackendWait(SUSPENDED_CODE, f"HTCondor has suspended its job {batch_id}"))
            )
        if status == _Status.COMPLETED:
            return BatchJob(batch_id, PilotStatus(error=describe_exit(self._options.python, ad.exit_code)))
        if status in (_Status.RUNNING, _Status.TRANSFERRING) or (status != _Status.IDLE and ad.is_exiting()):
            return BatchJob(batch_id, is_exiting=status == _Status.REMOVED)
        if not ad.num_job_starts and status == _Status.IDLE:
            return BatchJob(batch_id, pending_reason="it has not been matched with a slot")
        if not ad.num_job_starts and status == _Status.HELD and ad.hold_reason_code in _WAITING_HOLD_CODES:
            return BatchJob(batch_id, pending_reason=f"it is held: {ad.hold_reason}")
        return BatchJob(batch_id, PilotStatus(interruption=_find_interruption(ad, batch_id)))

    async def _cancel_jobs(self, batch_ids: list[str]) -> None:
        await self._send_request("remove", batch_ids=batch_ids)

    async def _forget_jobs(self, batch_ids: list[str]) -> None:
        await self._send_request("purge", batch_ids=batch_ids)

    async def _fetch_capacity(self) -> None:
        attributes = [field.encode_name for field in msgspec.structs.fields(_SlotAd)]
        output = await self._send_request("status", constraint=self._options.slot_constraint, attributes=attributes)
        slots = msgspec.json.decode(output, type=list[_SlotAd])
        self.usable_cpu_count = sum(int(slot.total_slot_cpus) for slot in slots)
        # The collector forgets a machine that is down, so the largest slot is the largest so far.
        for slot in slots:
            self._max_cpu_count = max(self._max_cpu_count, int(slot.total_slot_cpus))
            self.host_memory_size = max(self.host_memory_size or 0, int(slot.total_slot_memory) * 2**20)


def _find_interruption(ad: _JobAd, batch_id: str) -> Interruption | None:
    """`ad` is that of a job that was held, removed or evicted."""
    result = JobState.REVOKED, "preempted"
    if ad.job_status == _Status.HELD:
        result = _HOLD_RESULTS.get(
            ad.hold_reason_code, result if ad.num_job_starts else (JobState.FAILED, "launch_failed")
        )
        return Interruption(*result, f"HTCondor has held its job {batch_id}: {ad.hold_reason}")
    if ad.job_status == _Status.REMOVED:
        if client.REMOVAL_REASON in ad.remove_reason:
            return None
        # Any other reason is a policy's.
        result = (JobState.CANCELLED, "cancelled") if "(by user " in ad.remove_reason else result
        return Interruption(*result, f"HTCondor has removed its job {batch_id}: {ad.remove_reason}")
    if ad.last_vacate_time:
        return Interruption(*result, f"HTCondor has evicted its job {batch_id}")
    return Interruption(JobState.FAILED, "node_failure", f"HTCondor has lost the machine of its job {batch_id}")
