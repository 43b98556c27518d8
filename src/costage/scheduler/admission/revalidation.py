"""Keeps bookings valid through faults: gives them other sources, and revokes them as the last resort."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.jobs.bookings import Booking, Proposal, build_proposal
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import Reason, WaitCause, describe_silence
from costage.model.jobs import (
    CACHE_CODE,
    OVERRUN_CODE,
    TASKS_LOST_CODE,
    JobKind,
    JobState,
    Notice,
    NoticeKind,
    RevokePolicy,
    compute_reserved_rate,
)
from costage.model.tasks import get_unfinished_tasks, subtract_task_set
from costage.model.units import format_duration, format_rate, format_size
from costage.scheduler.admission.booker import Booker, get_stop_time
from costage.scheduler.admission.calendars import Resource, describe_resource
from costage.scheduler.admission.decisions import Action, Decision
from costage.scheduler.admission.overruns import OverrunRevoker
from costage.scheduler.admission.proposer import Proposer, Staging
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.admission.timeline import Timeline
from costage.scheduler.cache.eviction import RECALLABLE, UNNEEDED, UNPINNED
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns, SiteMasks
from costage.scheduler.cache.staging import Stager
from costage.scheduler.tape.dispatch import RecallDispatcher

STARVATION_FRACTION = 0.5
"""Jobs that share a link starve when it delivers less than this fraction of their bookings."""
CONGESTION_TIMEOUT = 6.0
"""How long a link stays that slow before a revocation: beyond one observation's lifetime, within the workers' 10 s."""
_EVICTION_TIMEOUT = 10 * SILENCE_TIMEOUT
"""In an idle cluster, evictions free a booking's space within this time or never."""


class Replanner:
    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaColumns,
        dispatcher: RecallDispatcher,
        lifecycle: JobLifecycle,
        proposer: Proposer,
    ) -> None:
        self._context, self._index, self._dispatcher = context, index, dispatcher
        self._lifecycle, self._proposer = lifecycle, proposer
        self.overruns = OverrunRevoker(context, lifecycle)
        self._congested_since: dict[Resource, float] = {}

    def supervise_booking(self, booker: Booker, booking: Booking) -> None:
        now = booker.timeline.now
        if booking.started_at is not None:
            self._enforce_launch(now, booking)
            self._enforce_time_limit(now, booking, booking.started_at)
        if booking.job.job_id not in self._lifecycle.table.bookings or self._lifecycle.is_stopping(booking):
            return
        if self._leave_closed_site(now, booking):
            return
        notices = self._context.state.job_statuses[booking.job.job_id].notices
        if compute_reserved_rate(booking.job.rate, notices) == booking.job.rate and booker.costs.is_newly_measured(
            now, booking
        ):
            booker.limit_rate(booking, booking.proposal)
        is_missing = booking.proposal.find_missing_files(self._index)
        if (missing_count := int(is_missing.sum())) != booking.missing_count:
            booking.missing_count, booking.progressed_at = missing_count, now
        pending = self._index.pending[booking.proposal.job_input.file_ids] & booking.proposal.sources
        is_late = booking.started_at is None and now > booking.plan.start_deadline
        if pending.any() and (is_late or now > booker.space.active_at + _EVICTION_TIMEOUT):
            self._give_up_space(booker, booking, pending)
        elif self._have_shares_exited(booking):
            # All workers have exited, and their outputs may need the space of the inputs.
            booker.update_booking(
                booking, Staging(replace(booking.proposal, sources=booking.proposal.sources * 0, uses={}))
            )
        elif not (booking.job.spec.files_per_task or self._leave_displaced_files(booker, booking)):
            self._repair_sources(booker, booking, is_missing)

    def _leave_displaced_files(self, booker: Booker, booking: Booking) -> bool:
        """Read the files whose space an output needs from other sites, and return whether any link allows that."""
        index, proposal, timeline = self._index, booking.proposal, booker.timeline
        job_input, get_capacity = proposal.job_input, partial(timeline.get_free_amount, booking.job.job_id)

        def fits_link(moved: Proposal, source: str) -> bool:
            """A job that has not started waits for other jobs' readers, as it does for their slots."""
            link = Resource(WaitCause.LINK, source, moved.site)
            rate = booker.costs.compute_demand(moved, booking.held_worker_count).get(link, 0)
            return not rate or rate <= (timeline.capacities[link] if booking.started_at is None else get_capacity(link))

        for site, file_ids in booker.space.displaced_ids.items():
            is_displaced = (proposal.sources == index.site_bits[site]) & np.isin(job_input.file_ids, file_ids)
            for file_index in np.flatnonzero(is_displaced).tolist():
                for source in index.list_sites(index.get_reachable(job_input.file_ids[[file_index]])):
                    sources = proposal.sources.copy()
                    sources[file_index] = index.site_bits[source]
                    if source != site and fits_link(
                        moved := build_proposal(index, job_input, proposal.site, sources), source
                    ):
                        proposal = moved
                        break
        if has_moved := proposal is not booking.proposal:
            booker.update_booking(booking, Staging(proposal))
        return has_moved

    def _leave_closed_site(self, now: float, booking: Booking) -> bool:
        """Requeue a task job whose site has lost the slots for even one worker, and return whether it did."""
        job, config, site = booking.job, self._context.config, booking.plan.site
        if not job.spec.files_per_task or (slot_count := config.get_site(site).slots) >= job.slots_per_worker:
            return False
        if booking.started_at is not None:
            if booking.held_worker_count:
                return False
            # A task that has exited but is unfinished has failed, or is still saving its outputs.
            unfinished = get_unfinished_tasks(job, self._context.state.job_statuses[job.job_id])
            unstarted = subtract_task_set(unfinished, booking.exited_tasks or b"")
            booking.idle_since = booking.idle_since or now
            if not unstarted or (unstarted != unfinished and now < booking.idle_since + config.server_lost_timeout):
                return False
        text = f"a worker needs {job.slots_per_worker} slots, but the site {site} now has {slot_count}"
        self._lifecycle.end_attempt(now, booking, JobState.REVOKED, Reason(TASKS_LOST_CODE, text))
        return True

    def _have_shares_exited(self, booking: Booking) -> bool:
        if booking.job.spec.files_per_task or not booking.exited_tasks or self._lifecycle.will_rerun_shares(booking):
            return False
        unfinished = get_unfinished_tasks(booking.job, self._context.state.job_statuses[booking.job.job_id])
        return not subtract_task_set(unfinished, booking.exited_tasks)

    def _give_up_space(self, booker: Booker, booking: Booking, pending: SiteMasks) -> None:
        """Outputs or a lost disk have taken the booking's space. In the queue, its job blocks no other's space."""
        now, job_input = booker.timeline.now, booking.proposal.job_input
        booker.space.cancel_requests(now, job_input.file_ids[pending > 0].tolist())
        if booking.started_at is None:
            size, sites = job_input.sizes[pending > 0].sum(), ", ".join(self._index.list_sites(pending))
            text = f"outputs or lost disks have taken {format_size(size)} of its cache space at {sites}"
            self._lifecycle.revoke_job(now, booking.job.job_id, Reason(CACHE_CODE, text))

    def _enforce_launch(self, now: float, booking: Booking) -> None:
        """At the start deadline, an unconfirmed launch gets a warning, or a revocation if its site is silent."""
        job, context, site = booking.job, self._context, booking.plan.site
        if (
            job.spec.kind is not JobKind.COMPUTE
            or now
            <= max(booking.plan.start_deadline, max(context.started_at, booking.started_at or 0) + SILENCE_TIMEOUT)
            or context.state.job_statuses[job.job_id].is_launched
            or self._lifecycle.is_stopping(booking)
        ):
            return
        if context.is_site_reachable(now, site):
            text = f"missed its start deadline: the agent of {site} has started 0 of its {job.worker_count} workers"
            self._lifecycle.add_notices(now, job.job_id, [Notice(NoticeKind.WARNING, "start_deadline", text, job.rate)])
        else:
            reason = Reason("start_deadline", f"missed its start deadline: {describe_silence(context, now, site).text}")
            self._lifecycle.revoke_job(now, job.job_id, reason)
            # The workers may run all the same, so a requeue waits for the end of the booking.
            if job.spec.on_revoke is not RevokePolicy.REQUEUE:
                self._lifecycle.end_job(now, job.job_id, JobState.REVOKED, reason)

    def _enforce_time_limit(self, now: float, booking: Booking, started_at: float) -> None:
        job, context = booking.job, self._context
        silence = context.measure_site_silence(now, booking.plan.site)
        text, limit = describe_silence(context, now, booking.plan.site).text, format_duration(job.time_limit)
        if job.spec.kind is JobKind.RESERVE:
            if now >= started_at + job.time_limit:
                reason = Reason(OVERRUN_CODE, f"the reservation reached its time limit of {limit}")
                self._lifecycle.revoke_job(now, job.job_id, reason)
        elif silence > context.config.server_lost_timeout:
            timeout = format_duration(context.config.server_lost_timeout)
            warning = f"the agent of {booking.plan.site} did not report for {timeout} in attempt {booking.plan.attempt}"
            if not self._lifecycle.is_stopping(booking):
                notice = Notice(NoticeKind.WARNING, str(WaitCause.SITE_UNREACHABLE), warning, job.rate)
                self._lifecycle.add_notices(now, job.job_id, [notice])
            # A task that runs twice counts once, so its job need not wait for the end of its workers.
            if job.spec.files_per_task:
                self._lifecycle.end_attempt(now, booking, JobState.REVOKED, Reason(TASKS_LOST_CODE, text))
            elif context.state.job_statuses[job.job_id].state.is_final:
                self._lifecycle.release_booking(now, job.job_id)
            elif now > started_at + job.time_limit + get_stop_time(context.config):
                reason = Reason("site_unreachable", f"{text}, and the time limit of {limit} has passed")
                self._lifecycle.end_attempt(now, booking, JobState.REVOKED, reason)

    def _repair_sources(self, booker: Booker, booking: Booking, is_missing: Booleans) -> None:
        """Move reads from a source that has failed or whose bandwidth is overbooked."""
        timeline, proposal, index, job_id = booker.timeline, booking.proposal, self._index, booking.job.job_id
        now, job_input = timeline.now, proposal.job_input
        # A job that has not started returns to the queue if it finds no other space.
        staging = Staging(proposal, RECALLABLE if booking.started_at is None else UNPINNED)
        get_capacity: Callable[[Resource], float] = timeline.capacities.__getitem__
        if booking.started_at is not None:
            get_capacity, demand = partial(timeline.get_free_amount, job_id), timeline.used_intervals[job_id].demand
            rates = ((key, rate) for key, rate in demand.items() if key.kind in (WaitCause.BANDWIDTH, WaitCause.LINK))
            is_impaired = is_missing.any() or any(rate > get_capacity(key) + 1 for key, rate in rates)
            if is_impaired and (reads := self._proposer.propose_reads(job_input, proposal.site, get_capacity)):
                return booker.update_booking(booking, Staging(reads))
        demand = booker.costs.compute_demand(proposal, booking.held_worker_count)
        is_infeasible = booking.started_at is None and any(amount > get_capacity(key) for key, amount in demand.items())
        if is_infeasible or is_missing.any():
            writable_mask = index.build_mask(booker.space.list_writable_sites(now))
            is_blocked = is_missing & (proposal.sources & ~index.sealed[job_input.file_ids] & writable_mask == 0)
            # A new leader has not heard the agents yet.
            if now < self._context.started_at + SILENCE_TIMEOUT and is_blocked.any():
                return None
            if is_infeasible or is_blocked.any() or not booker.space.has_space(now, proposal, UNNEEDED):
                staging = self._proposer.propose_staging(now, job_input, proposal.site, get_capacity) or staging
        return booker.update_booking(booking, staging)

    def relieve_outputs(self, now: float, space: SpacePlanner, stager: Stager) -> None:
        """While an output waits for pinned space, its site takes no pins and readers leave. Later jobs are revoked."""
        timeout, space.displaced_ids = self._context.config.server_lost_timeout, {}
        for site in self._index.site_bits:
            if blockers := space.list_output_blockers(now, site, timeout / 10):
                space.closed_until[site] = now + SILENCE_TIMEOUT
                space.displace_files(now, site, blockers, timeout / 10)
            for booking in space.list_output_blockers(now, site, timeout):
                end_time = (booking.started_at or math.inf) + self._lifecycle.runtimes.predict_runtime(booking.job)
                if end_time < now + timeout and stager.may_outputs_wait(now, site, 2 * timeout):
                    continue
                size = format_size(booking.proposal.uses[site].size)
                text = f"it pins {size} at {site}, where an output has waited for {format_duration(timeout)}"
                if not self._lifecycle.is_stopping(booking):
                    self._lifecycle.revoke_job(now, booking.job.job_id, Reason(CACHE_CODE, text))

    def relieve_links(self, timeline: Timeline) -> None:
        """Servers serve in admission order, so there only the last jobs starve. TCP shares a link among all."""
        now, congested_since = timeline.now, {}
        link_rates: defaultdict[Resource, dict[int, float]] = defaultdict(dict)
        for job_id, booking in self._lifecycle.table.bookings.items():
            # A task job narrows instead, and loses only the tasks that starve.
            has_fixed_width = not booking.job.spec.files_per_task
            if booking.started_at is not None and has_fixed_width and not self._lifecycle.is_stopping(booking):
                for source, rate in booking.plan.source_rates.items():
                    if source != booking.plan.site:
                        link_rates[Resource(WaitCause.LINK, source, booking.plan.site)][job_id] = rate
        for link, rates in link_rates.items():
            capacity = timeline.capacities[link] / (1 - self._context.config.headroom)
            if capacity < STARVATION_FRACTION * sum(rates.values()):
                congested_since[link] = self._congested_since.get(link, now)
                if now - congested_since[link] >= CONGESTION_TIMEOUT:
                    self._revoke_for_link(now, link, capacity, rates)
        self._congested_since = congested_since

    def _revoke_for_link(self, now: float, link: Resource, capacity: float, rates: dict[int, float]) -> None:
        """Revoke the largest bookings, which are the fewest, if that restores at least one other."""
        # A revocation for another link may have released a reservation.
        job_ids = sorted(filter(self._lifecycle.table.bookings.__contains__, rates), key=rates.__getitem__)
        kept_count = int((np.cumsum([rates[job_id] for job_id in job_ids]) <= capacity).sum())
        for job_id in job_ids[kept_count:] if kept_count else ():
            text = (
                f"needs {describe_resource(link, rates[job_id])}, which delivers {format_rate(capacity)} "
                f"to jobs that booked {format_rate(sum(rates.values()))}"
            )
            self._lifecycle.revoke_job(now, job_id, Reason("link", text))

    def enforce_deadline(self, booker: Booker, booking: Booking, decision: Decision) -> None:
        """A late job is told so. It is revoked only if its staging has stopped or its resources are gone."""
        now, index, file_ids = booker.timeline.now, self._index, booking.proposal.job_input.file_ids
        code, cause = (decision.action is not Action.START and decision.reason) or (WaitCause.STARTING, "it starts now")
        text = f"missed its start deadline, {format_duration(now - booking.job.submitted_at)} after submission: {cause}"
        awaits_library = self._dispatcher.awaits_working_drive(
            now, set(file_ids[index.is_recalling[file_ids]].tolist())
        )
        has_stopped = 0 < booking.missing_count == booking.deadline_missing_count and not awaits_library
        if index.get_reachable(file_ids).all():  # Its fills may be queued behind those of other jobs.
            has_stopped &= all(
                index.seal_counts[site] == booking.deadline_seal_counts.get(site) for site in booking.proposal.uses
            )
        is_infeasible = decision.ready_at < decision.expected_start == math.inf
        if decision.action is not Action.START and (has_stopped or is_infeasible or code is WaitCause.SITE_UNREACHABLE):
            self._lifecycle.revoke_job(now, booking.job.job_id, Reason("start_deadline", text))
        else:
            booker.extend_deadline(booking, decision, text)
