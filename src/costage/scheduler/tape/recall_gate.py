"""Whether a job's files can be had at all, and whether it may request all of its recalls at once."""

import math

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.model.disk_monitor import describe_slow_disk
from costage.model.units import format_duration, format_size
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.prefetch import TapePrefetcher
from costage.scheduler.tape.queue import TapeQueue
from costage.scheduler.tape.quotas import RecallQuotas

_MAX_RESERVED_FRACTION = 0.1
"""Recalls that wait for a drive may hold this part of all caches. Beyond it, the prefetcher requests them."""
_MAX_RECALL_COUNT = 100_000


class RecallGate:
    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaColumns,
        tape: TapeQueue,
        quotas: RecallQuotas,
        prefetcher: TapePrefetcher,
    ) -> None:
        self._context, self._index, self._tape = context, index, tape
        self._quotas, self._prefetcher = quotas, prefetcher

    def find_refusal(self, job_input: JobInput, is_needed: Booleans) -> WaitReason | None:
        size, user = (
            int(job_input.sizes[is_needed & self._index.find_cold_files(job_input.file_ids)].sum()),
            job_input.job.user,
        )
        is_excess = size > self._quotas.get_quota(user)
        return WaitReason(WaitCause.RECALL_QUOTA, self._quotas.describe_excess(user, size)) if is_excess else None

    def find_obstacle(
        self, now: float, job_input: JobInput, is_needed: Booleans, promised_size: int
    ) -> tuple[WaitReason, float] | None:
        """Return why some needed files cannot be staged now, and when that is expected to change.

        `promised_size` is the recall quota that the user's earlier jobs will need.
        """
        index, config, file_ids = self._index, self._context.config, job_input.file_ids[is_needed]
        sealed, sizes, user = index.sealed[file_ids], job_input.sizes[is_needed], job_input.job.user
        if (is_unreachable := (sealed > 0) & (index.get_reachable(file_ids) == 0)).any():
            text = (
                f"{int(is_unreachable.sum())} files are cached only on unreachable servers at "
                f"{', '.join(index.list_sites(sealed[is_unreachable]))}, which count as lost after "
                f"{format_duration(config.server_lost_timeout)}"
            )
            return WaitReason(WaitCause.DATA_UNREACHABLE, text), now + config.server_lost_timeout
        if index.find_stored_files(file_ids).all():
            return None
        size = int(sizes[index.find_cold_files(file_ids)].sum())
        promised_size = int(min(promised_size, max(self._quotas.get_quota(user) - size, 0)))
        if size and (quota_time := self._quotas.find_user_time(now, user, size + promised_size)) > now:
            text = self._quotas.describe_excess(user, size)
            text += f", and earlier jobs need {format_size(promised_size)} first" * bool(promised_size)
            return WaitReason(WaitCause.RECALL_QUOTA, text), quota_time
        if len(deferred_ids := file_ids[index.is_deferred[file_ids]]):
            window_end = float(index.retention_ends[deferred_ids].max())
            text = (
                f"{len(deferred_ids)} files were evicted from a full cache, and can be recalled when their "
                f"recall window ends, in {format_duration(max(window_end - now, 0))}"
            )
            return WaitReason(WaitCause.RECALL_WINDOW, text), window_end
        if not self._tape.get_drives(now):
            text = f"0 of {len(config.movers)} movers are reachable with a working drive"
            return WaitReason(
                WaitCause.TAPE, f"needs {format_size(sizes[sealed == 0].sum())} from tape; {text}"
            ), math.inf
        return None

    def is_transient(self, now: float, obstacle: tuple[WaitReason, float]) -> bool:
        """Return whether the read plan keeps a job with this obstacle."""
        (code, _), end = obstacle
        return code is WaitCause.TAPE or (code is WaitCause.RECALL_WINDOW and end < now + self._tape.max_wait_time)

    def may_request_all(self, job_input: JobInput, is_cold: Booleans) -> bool:
        """Requests reserve space and fix the order of mounts, so they are early only where that costs nothing."""
        job, prefetcher, state, queues = job_input.job, self._prefetcher, self._context.state, self._tape.list_queues()
        if len(state.recalls) + prefetcher.stager.count_pending_replicas() >= _MAX_RECALL_COUNT:
            return False
        size = max(int(job_input.sizes[is_cold].sum()), prefetcher.cold_size) + sum(queue.load.size for queue in queues)
        size += sum(map(prefetcher.stager.get_pending_size, self._index.site_bits))
        has_priority = job.job_id in state.job_statuses and state.job_statuses[job.job_id].priority > 0
        if self._tape.queue_depth or has_priority or size <= _MAX_RESERVED_FRACTION * prefetcher.sum_capacities():
            return True
        cartridges = prefetcher.list_cartridges(job.job_id) | {queue.name for queue in queues}
        is_contended = len(cartridges.union(job_input.sum_by_cartridge(is_cold))) > len(self._tape.mounted_cartridges)
        is_contended |= not prefetcher.has_requests
        return not (is_contended and prefetcher.serves_job(job))

    def describe_wait(self, now: float, size: int) -> WaitReason:
        queued_size = format_size(sum(queue.load.size for queue in self._tape.list_queues()))
        text = f"{len(self._tape.get_drives(now))} drives have {queued_size} on order"
        return WaitReason(WaitCause.TAPE, f"needs {format_size(size)} from tape; {text}")

    def describe_staging(self, now: float, proposal: Proposal, is_missing: Booleans) -> WaitReason:
        sizes, later_size = proposal.job_input.sizes, proposal.job_input.later_recall_size
        ready_size = (total_size := proposal.job.total_size) - later_size - sizes[is_missing].sum()
        text = f"staging: {format_size(ready_size)} of {format_size(total_size)} ready"
        if size := later_size + sizes[is_missing & ~self._index.find_stored_files(proposal.job_input.file_ids)].sum():
            drives = f"{len(self._tape.get_drives(now))} of {len(self._context.config.movers)}"
            text += f", {format_size(size)} still on tape ({drives} drives working)"
            text += "".join(f"; {describe_slow_disk(name)}" for name in self._context.slow_movers)
        return WaitReason(WaitCause.STAGING, text)

    def order_queue(self, now: float, job_ids: list[int]) -> list[int]:
        return self._prefetcher.planner.order_queue(now, job_ids)

    def has_drives(self, now: float) -> bool:
        return bool(self._tape.get_drives(now))

    @property
    def is_short_of_space(self) -> bool:
        return self._prefetcher.is_short_of_space
