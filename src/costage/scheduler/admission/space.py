"""Cache space for jobs: what a site can give one, and the claim of the first job that it cannot give enough."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.jobs.bookings import Booking, BookingTable, Proposal, SourceUse
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.broker.storage.space import OUTPUT_RESERVE, Integers
from costage.model.striping.geometry import get_stored_size
from costage.model.units import format_size
from costage.scheduler.admission.deadlocks import DeadlockCheck
from costage.scheduler.cache.eviction import RECALLABLE, REDELIVERABLE, UNNEEDED, UNPINNED, Allowance, Tier
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.cache.space import CacheSpace, Contents
from costage.scheduler.cache.staging import Stager

_RETRY_FRACTION = 0.8
_MAX_DISPLACED_COUNT = 32
"""In one round, since each is tried for each job that pins it."""
_FREE_SPACE = Allowance(-1)
"""It evicts nothing."""
USABLE_FRACTION = 0.85
"""The part of all caches that plans count on. Uneven servers, outputs and second replicas take the rest."""
MAX_LOCAL_FRACTION = 0.9
"""A job that needs more of its site's cache reads the rest remotely."""
MAX_OVERTAKE_COUNT = 8
"""Jobs that need no new space release some by running, so this many may pin replicas beside a claim."""


@dataclass
class SpaceClaim:
    job_id: int
    claimed_at: float
    spare_size: float
    """What other jobs may still take. They get no more once it is used up, so the claimed space becomes free."""
    blocked_since: float
    """Since when the cluster has been idle and without a fault."""
    overtake_count: int = 0


def _get_output_size(proposal: Proposal) -> int:
    """Return the declared size of the outputs of the pinned files."""
    job = proposal.job
    return (job.spec.output_size or 0) * (sum(use.size for use in proposal.uses.values()) + 1) // (job.total_size + 1)


class SpacePlanner:
    def __init__(
        self, context: BrokerContext, index: ReplicaColumns, cache: CacheSpace, stager: Stager, table: BookingTable
    ) -> None:
        self._context, self._index, self.cache, self._stager = context, index, cache, stager
        self._bookings, self._find_needed = table.bookings, table.find_needed_files
        self.claims: dict[str, SpaceClaim] = {}
        self.allowances = Allowance(0, cache.order.short_deferral), UNNEEDED, REDELIVERABLE
        """In the order in which they are tried, each at all sites."""
        self._budget_limits: dict[tuple[str, Allowance], float] = {}
        """What exact checks have shown in this round, which spares later jobs the same failures."""
        self._output_sites: dict[str, list[str]] = {}
        self._output_sizes: Counter[str] = Counter()
        self.closed_until: dict[str, float] = {}
        """By site. No job pins further space there while it is being cleared for an output."""
        self.displaced_ids: dict[str, Integers] = {}
        """By site, the pinned files whose readers move to other copies, because an output needs their space."""
        self.is_active = True
        """Whether a worker, a recall or a fill is under way, so that space may still be released."""
        self.active_at = context.started_at
        """The latest time at which that held, or no job waited for space."""
        self.is_idle = False
        """Whether it has not held for some time. Only a measurement sets this, so a stall of the broker does not."""
        self.is_deadlocked = False
        """Whether no job could start in the idle cluster either. Only then may a job evict another's retained files."""
        self._inactive_since = self._idle_since = math.inf
        self.deadlock_check = DeadlockCheck(index, [])

    def list_writable_sites(self, now: float) -> list[str]:
        return [site for site in self._index.site_bits if self.cache.is_site_writable(now, site)]

    @property
    def has_workers(self) -> bool:
        return any(each.started_at is not None and each.held_worker_count for each in self._bookings.values())

    def _is_active(self, booking: Booking, deferred_ids: list[int]) -> bool:
        if booking.started_at is not None and booking.held_worker_count:
            return True
        file_ids = booking.proposal.job_input.file_ids
        filling_ids = file_ids[booking.proposal.sources & self._index.get_filling(file_ids) > 0]
        return not np.isin(filling_ids, deferred_ids).all()

    def measure_activity(self, now: float, deferred_ids: list[int], get_oldest_plan_time: Callable[[], float]) -> None:
        """A recall is no activity while it waits for cache space, or is among the tape service's `deferred_ids`.

        `get_oldest_plan_time` gives a time since which every waiting job has been planned.
        """
        is_waiting = self.claims or self._stager.count_pending_replicas()
        recall_ids = np.array(list(self._context.state.recalls.keys() - deferred_ids), np.int64)
        self.is_active = bool(self._index.incomplete[recall_ids].any()) or any(
            self._is_active(booking, deferred_ids) for booking in self._bookings.values()
        )
        if self.is_active or not is_waiting:
            self.active_at, self._inactive_since = now, math.inf
            self._context.timers.reset_timer("inactive")
        else:
            self._inactive_since = now - self._context.timers.measure_duration(now, "inactive")
        self.is_idle = now > self._inactive_since + SILENCE_TIMEOUT
        may_recover = now < self._inactive_since + self._context.config.server_lost_timeout and self._has_outage(now)
        self._idle_since = min(self._idle_since, now) if self.is_idle and not may_recover else math.inf
        self.is_deadlocked = now > self._idle_since and get_oldest_plan_time() > self._idle_since

    def _has_outage(self, now: float) -> bool:
        """Return whether a job may only be waiting for an agent or a server to return."""
        context = self._context
        return bool(context.servers.unavailable - context.servers.lost) or not all(
            context.is_site_reachable(now, agent.site) for agent in context.config.agents
        )

    def may_ignore_claims(self, now: float, job_input: JobInput) -> bool:
        """In an idle cluster, a claimant gets space only after the jobs that hold retained files have run."""
        return self.is_idle and bool(self._find_held_files(now, job_input.file_ids[self._find_needed(job_input)]).any())

    def _find_held_files(self, now: float, file_ids: Integers) -> Booleans:
        is_retained: Booleans = self._index.retention_ends[file_ids] > now + self.cache.order.short_deferral
        return is_retained & (self._index.sealed[file_ids] > 0)

    def begin_round(self) -> None:
        """Sum the declared output sizes of the bookings at the two sites that will store each."""
        context, self._output_sizes, self._budget_limits = self._context, Counter(), {}
        for site in self._index.site_bits:
            self._output_sites[site] = [
                each.site for each in context.servers.list_output_layouts(context.config, site, 0)[:2]
            ]
        for booking in self._bookings.values():
            self._output_sizes.update(
                dict.fromkeys(self._output_sites[booking.plan.site], _get_output_size(booking.proposal))
            )

    def get_input_capacity(self, site: str) -> int:
        used_size = self._context.space.output_sizes[site] + self._index.user_pin_sizes[site]
        return max(self.cache.estimate_capacity(site) - used_size, 0)

    def fits_site(self, job_input: JobInput, site: str) -> bool:
        """Return whether each server of `site` can hold its part of the dataset, beside the saved outputs."""
        demand = self.cache.compute_demand(site, Contents(job_input.content_ids, job_input.sizes))
        size = max(self.get_input_capacity(site) - (job_input.job.spec.output_size or 0), 1)
        factor = self.cache.estimate_capacity(site) / size
        return self.cache.fits_empty_site({name: int(factor * each) for name, each in demand.items()})

    def get_spare_size(self, site: str, job_id: int | None = None) -> float:
        claim = self.claims.get(site)
        return max(claim.spare_size, 0) if claim and claim.job_id != job_id else math.inf

    def use_spare_size(self, site: str, size: float, job_id: int | None = None) -> None:
        if (claim := self.claims.get(site)) and claim.job_id != job_id:
            claim.spare_size -= size

    def estimate_budget(self, now: float, job_input: JobInput, allowance: Allowance, site: str) -> float:
        """Return the footprint that `site` can add for the job, evictions included."""
        cache = self.cache
        if not cache.is_site_writable(now, site):
            return 0
        size = cache.estimate_free_size(site) - self._stager.get_pending_size(site)
        size -= int(max(self._output_sizes[site] - OUTPUT_RESERVE * cache.estimate_capacity(site), 0))
        if size < 2 * job_input.job.total_size + len(job_input.sizes) * get_stored_size(1):
            file_ids = cache.list_evictable_files(now, site, allowance)
            if not job_input.job.spec.files_per_task:
                file_ids = file_ids[~np.isin(file_ids, job_input.file_ids)]
            size += int(cache.compute_footprints(site, self._index.sizes[file_ids]).sum())
        if not self.may_ignore_claims(now, job_input):
            size = int(min(size, self.get_spare_size(site, job_input.job.job_id)))
        return min(size, self._budget_limits.get((site, allowance), math.inf))

    def find_new_files(self, proposal: Proposal, site: str) -> Booleans:
        """Return which files need space at `site` that they do not have yet."""
        index, file_ids = self._index, proposal.job_input.file_ids
        present = index.sealed[file_ids] | index.get_filling(file_ids) | index.pending[file_ids]
        return (proposal.sources & ~present & index.site_bits[site]).astype(np.bool_)

    def _holds_claimed_space(self, now: float, proposal: Proposal, site: str) -> bool:
        """Return whether a job from before the claim has files that the claimant may evict only once it has run."""
        file_ids = proposal.job_input.file_ids[proposal.sources == self._index.site_bits[site]]
        is_retained = self._find_held_files(now, file_ids)
        return proposal.job.submitted_at < self.claims[site].claimed_at and bool(
            (is_retained & ~self.cache.order.find_surplus_replicas(file_ids, site)).any()
        )

    def _has_site_space(self, now: float, proposal: Proposal, allowance: Allowance, site: str) -> bool:
        job_input, job, is_new = proposal.job_input, proposal.job, self.find_new_files(proposal, site)
        is_overtaken = site in self.claims and self.claims[site].overtake_count >= MAX_OVERTAKE_COUNT
        if (
            is_overtaken
            and job.job_id not in self._bookings
            and proposal.uses[site].size > self.get_spare_size(site, job.job_id)
            and (is_new.any() or not self._holds_claimed_space(now, proposal, site))
            and not self.may_ignore_claims(now, job_input)
        ):
            return False
        if now < self.closed_until.get(site, 0):
            return False
        if not is_new.any():
            return True
        output_size = self._output_sizes[site]
        if job.job_id not in self._bookings and site in self._output_sites.get(proposal.site, ()):
            output_size += _get_output_size(proposal)
        demand = self.cache.compute_demand(site, Contents(job_input.content_ids[is_new], job_input.sizes[is_new]))
        demand += self.cache.compute_output_demand(site, output_size) + self._stager.compute_pending_demand(site)
        # The job needs its planned replicas, and the replicas that its fills will read.
        is_kept = (proposal.sources == self._index.site_bits[site]) | proposal.find_missing_files(self._index)
        has_victims = self.cache.has_victims(now, site, demand, allowance, job_input.file_ids[is_kept])
        if not has_victims:
            self._budget_limits[site, allowance] = _RETRY_FRACTION * int(job_input.sizes[is_new].sum())
        return has_victims and self.cache.is_site_writable(now, site)

    def has_space(self, now: float, proposal: Proposal, allowance: Allowance) -> bool:
        """Unlike a budget, this is exact for each server."""
        if not all(self._has_site_space(now, proposal, allowance, site) for site in proposal.uses):
            return False
        if self._context.config.recall_window <= (
            max_deferral := max(allowance.max_queued_deferral, self.cache.order.short_deferral)
        ):
            return True
        capacity = USABLE_FRACTION * sum(map(self.get_input_capacity, self._index.site_bits))
        return self.deadlock_check.is_safe(
            now + max_deferral, capacity, proposal.job_input.file_ids[proposal.sources > 0]
        )

    def has_space_after_moves(self, now: float, proposal: Proposal) -> bool:
        """Return whether `proposal` fits once its own replicas that are at other sites than their sources are gone."""
        job_input, index, cache = proposal.job_input, self._index, self.cache
        for site in proposal.uses:
            is_new, file_ids = self.find_new_files(proposal, site), job_input.file_ids
            is_moved = index.sealed[file_ids] & ~(proposal.sources | index.pinned[file_ids]) & index.site_bits[site] > 0
            demand = cache.compute_demand(site, Contents(job_input.content_ids[is_new], job_input.sizes[is_new]))
            demand -= cache.compute_demand(site, Contents(job_input.content_ids[is_moved], job_input.sizes[is_moved]))
            if cache.select_victims(now, site, demand, UNPINNED, file_ids) is None:
                return False
        return True

    def request_replicas(self, now: float, proposal: Proposal, allowance: Allowance) -> None:
        """Request the files that are neither at their source nor on their way there."""
        index, job_input = self._index, proposal.job_input
        is_stalled = self.find_stalled_files(proposal)
        for site in index.list_sites(proposal.sources[is_stalled]):
            indexes = np.flatnonzero(is_stalled & (proposal.sources == index.site_bits[site]))
            self.use_spare_size(site, job_input.sizes[indexes].sum(), proposal.job.job_id)
            # The workers' first files go first, since a job can start without the others.
            file_ids = job_input.file_ids[indexes[job_input.is_read_later[indexes].argsort(kind="stable")]].tolist()
            files = self._context.namespace.get_files(file_ids)
            self._stager.request_replicas(now, site, filter(None, map(files.get, file_ids)), allowance)

    def request_files(
        self, now: float, job_input: JobInput, indexes: Integers, site: str, allowances: Sequence[Allowance]
    ) -> int:
        """Request unpinned replicas of as many of the job's files at `indexes` as fit, and return their size."""
        size, sources = int(job_input.sizes[indexes].sum()), np.zeros(len(job_input.sizes), self._index.mask_type)
        sources[indexes] = self._index.site_bits[site]
        proposal = Proposal(job_input, site, sources, {site: SourceUse(size, 0)})
        for allowance in allowances:
            if self.estimate_budget(now, job_input, allowance, site) >= size and self.has_space(
                now, proposal, allowance
            ):
                self.request_replicas(now, proposal, allowance)
                return size
        half = indexes[: len(indexes) // 2]
        return self.request_files(now, job_input, half, site, allowances) if len(half) else 0

    def cancel_requests(self, now: float, file_ids: list[int]) -> None:
        self.active_at, self._inactive_since, self._idle_since = now, math.inf, math.inf
        self._context.timers.reset_timer("inactive")
        self.is_idle = self.is_deadlocked = False
        for file_id in file_ids:
            self._stager.discard_incomplete_replicas(file_id, ~int(self._index.pending[file_id]))

    def find_stalled_files(self, proposal: Proposal) -> Booleans:
        index, file_ids = self._index, proposal.job_input.file_ids
        filling = index.get_filling(file_ids) * ~index.find_cold_files(file_ids)
        return (proposal.sources & ~(index.sealed[file_ids] | index.pending[file_ids] | filling)).astype(np.bool_)

    def list_output_blockers(self, now: float, site: str, timeout: float) -> list[Booking]:
        """Return the latest bookings whose pins an overdue output needs; none if all pins would not suffice."""
        demand, blockers, file_ids = self._stager.get_overdue_demand(now, site, timeout), list[Booking](), set[int]()
        state, bit = self._context.state, self._index.site_bits[site]
        bookings = [each for each in self._bookings.values() if demand and site in each.proposal.uses]
        while demand and self.cache.select_victims(now, site, demand, UNPINNED, is_urgent=True) is None:
            if not bookings:
                return []
            proposal = (booking := bookings.pop()).proposal
            pinned_ids = set(proposal.job_input.file_ids[proposal.sources == bit].tolist())
            for replica in (state.files.get_replica(file_id, site) for file_id in pinned_ids - file_ids):
                if replica and not replica.is_durable:
                    demand = demand - Counter(
                        self._context.space.compute_demand(state.layouts[replica.layout_id], [replica])
                    )
            blockers.append(booking)
            file_ids |= pinned_ids
        return blockers

    def displace_files(self, now: float, site: str, blockers: list[Booking], interval: float) -> None:
        """Choose pinned files whose space the waiting output needs, and copy them to other sites.

        A link may not carry the readers of a file, so each `interval` of the wait adds one, and a copy of each.
        """
        index, bit, stager = self._index, self._index.site_bits[site], self._stager
        if not (proposals := [each.proposal for each in blockers if not each.job.spec.files_per_task]):
            return
        file_ids = np.unique(np.concatenate([each.job_input.file_ids[each.sources == bit] for each in proposals]))
        file_ids = file_ids[(index.sealed[file_ids] & bit > 0) & (index.durable[file_ids] == 0)]
        has_copy = index.sealed[file_ids] | index.incomplete[file_ids] | index.pending[file_ids] > bit
        file_ids = file_ids[(~has_copy).argsort(kind="stable")]
        count = int(index.sizes[file_ids].cumsum().searchsorted(stager.get_overdue_demand(now, site, 0).total())) + 1
        retry_count = sum(bool(stager.get_overdue_demand(now, site, factor * interval)) for factor in range(2, 10))
        file_ids = self.displaced_ids[site] = file_ids[: min(count + retry_count, _MAX_DISPLACED_COUNT)]
        copied_ids = file_ids if retry_count else file_ids[index.sealed[file_ids] == bit]
        stager.copy_replicas(now, site, copied_ids.tolist(), RECALLABLE if retry_count > 1 else UNNEEDED)

    def sum_pinned_size(self, site: str) -> int:
        return sum(each.proposal.uses[site].size for each in self._bookings.values() if site in each.proposal.uses)

    def describe_shortage(self, now: float, job_input: JobInput, site: str, size: float) -> WaitReason:
        free_size = max(self.estimate_budget(now, job_input, UNNEEDED, site), 0)
        pinned_size = min(self.sum_pinned_size(site), self.get_input_capacity(site))
        queued_size = max(self.get_input_capacity(site) - free_size - pinned_size, 0)
        text = f"needs {format_size(size)} of cache at {site}; {format_size(free_size)} free, "
        text += f"{format_size(pinned_size)} pinned by admitted jobs"
        if user_pin_size := self._index.user_pin_sizes[site]:
            text += f", {format_size(user_pin_size)} by users"
        if (claim := self.claims.get(site)) and claim.job_id != job_input.job.job_id:
            return WaitReason(WaitCause.CACHE, f"{text}, and job {claim.job_id} has booked the next free space")
        return WaitReason(WaitCause.CACHE, f"{text}, {format_size(queued_size)} kept for queued jobs or not recallable")

    def claim_space(self, now: float, proposal: Proposal) -> bool:
        """Return whether the job holds the claim at each site of `proposal`."""
        job = proposal.job
        if any(self.claims[site].job_id != job.job_id for site in self.claims.keys() & proposal.uses):
            return False
        for site in proposal.uses.keys() - self.claims.keys():
            # Files spread unevenly over servers, so the job may need more than its size.
            size = 1.2 * proposal.uses[site].size + (job.spec.output_size or 0)
            self.claims[site] = SpaceClaim(job.job_id, now, self.get_input_capacity(site) - size, now)
        return True

    def gather_files(self, now: float, plan: Proposal) -> None:
        """Bring a claimant's files to its site as space becomes free, and move later jobs' files to other sites."""
        job_input, site, index = plan.job_input, plan.site, self._index
        is_new, file_ids = self.find_new_files(plan, site), job_input.file_ids
        if job_input.job.spec.files_per_task or not is_new.any():
            return
        is_available = is_new & ((index.get_reachable(file_ids) > 0) | index.is_recalling[file_ids])
        victims = self._select_victims(now, plan, is_new, UNPINNED)
        if victims is None and not self.sum_pinned_size(site):
            return
        if victims is None:
            victims = self._select_victims(now, plan, is_available, UNNEEDED, allows_shortfall=True)
        victim_ids = np.array(victims, np.int64)
        tiers = self.cache.order.classify_replicas(now, victim_ids, site)
        # A request that evicts for itself would take the job's earlier copies, which are surplus beside their sources.
        self.cache.evict_replicas(now, site, victim_ids[tiers < Tier.SPOOLED].tolist())
        self._stager.copy_replicas(now, site, victim_ids[tiers == Tier.QUEUED_LAST].tolist(), UNNEEDED)
        # If the other sites are full too, each file that comes from there makes space for one that leaves.
        if is_available.any():
            self.request_files(now, job_input, np.flatnonzero(is_available), site, [_FREE_SPACE])

    def _select_victims(
        self, now: float, plan: Proposal, is_new: Booleans, allowance: Allowance, allows_shortfall: bool = False
    ) -> list[int] | None:
        job_input, site = plan.job_input, plan.site
        demand = self.cache.compute_demand(site, Contents(job_input.content_ids[is_new], job_input.sizes[is_new]))
        demand += self._stager.compute_pending_demand(site)
        # The job's other files may have to leave too, since links carry only so many of its workers.
        kept_ids = job_input.file_ids[plan.sources == self._index.site_bits[site]]
        return self.cache.select_victims(now, site, demand, allowance, kept_ids, allows_shortfall=allows_shortfall)

    def release_claims(self, job_id: int) -> None:
        self.claims = {site: claim for site, claim in self.claims.items() if claim.job_id != job_id}

    def record_admission(self, proposal: Proposal) -> None:
        self.release_claims(proposal.job.job_id)
        self._output_sizes.update(dict.fromkeys(self._output_sites[proposal.site], _get_output_size(proposal)))
        for site in self.claims.keys() & proposal.uses:
            self.claims[site].overtake_count += 1
            if self.claims[site].overtake_count > MAX_OVERTAKE_COUNT:
                self.use_spare_size(site, proposal.uses[site].size)
