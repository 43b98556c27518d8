"""Proposes the plan that finishes a job first, and reserves the cache space of a plan."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping

import numpy as np

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.calendars import CalendarSet, Resource
from costage.broker.scheduler.feasibility import FeasibilityCheck
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.placement import Placer, select_contents
from costage.broker.scheduler.reasons import Assessment, Reason
from costage.broker.scheduler.replica_index import Booleans, SiteMasks
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.tape_queue import TapeEstimate
from costage.broker.storage.space import Integers
from costage.model.records import Replica
from costage.model.striping.bulk import compute_parity_sizes

_STAGING_LATENCY = 0.3
"""The commits and reports between a plan and its first transfer, and between its last transfer and the launch."""
_FILL_LATENCY = 1.0
_REPLANNING_GAIN = 0.05
"""An admitted job gets another plan only if that gains this fraction of its run time."""
_STARTUP_ROUND_TRIPS = 4
_FIRST_READ_SIZE = 2**17
_MAX_STARTUP_FRACTION = 0.025
_MIN_FILL_FRACTION = 0.05
"""The fraction of a link that fills get even when reads have booked all of it."""


class Planner:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._index = resources.index
        self._placer = Placer(resources.context, resources.index, resources.space)
        self.feasibility = FeasibilityCheck(resources, self._placer)
        self._link_backlogs: Counter[Resource] = Counter()
        """The bytes that the staging of admitted jobs has yet to move over each link."""
        self._counted_file_ids: list[Integers] = []
        self._latest_victims: tuple[object, list[Replica] | None] = (None, None)
        self._tape_site = next((mover.site for mover in resources.context.config.movers), None)

    def find_held_replicas(self, now: float, job_input: JobInput) -> SiteMasks:
        """Return the sites where each file is readable, or on its way."""
        index, file_ids = self._index, job_input.file_ids
        writable_mask = index.build_mask(self._resources.list_writable_sites(now))
        held = index.get_reachable(file_ids)
        held |= (index.get_filling(file_ids) | index.pending[file_ids]) & writable_mask
        return held

    def clear_link_backlogs(self) -> None:
        self._link_backlogs.clear()
        while self._counted_file_ids:
            self._index.in_backlog[self._counted_file_ids.pop()] = 0

    def add_link_backlogs(self, booking: Booking) -> None:
        """Count the transfers that an admitted job waits for, except those that it shares with an earlier job."""
        if not booking.is_staged:
            self._link_backlogs.update(self._sum_transfers(booking, self.find_missing_files(booking)))
            self._index.in_backlog[booking.job_input.file_ids] |= booking.sources
            self._counted_file_ids.append(booking.job_input.file_ids)

    def _sum_transfers(self, booking: Booking, missing: Booleans) -> Counter[Resource]:
        """Return the bytes that staging the `missing` files adds to the backlog of each link that it uses."""
        index, job_input = self._index, booking.job_input
        sizes, destinations = job_input.sizes[missing], booking.sources[missing]
        sizes = sizes * (index.in_backlog[job_input.file_ids[missing]] & destinations == 0)
        origins = index.sealed[job_input.file_ids[missing]]
        origins &= ~origins + 1  # Keep one site of each mask.
        # A mover also sends the parity.
        sizes = sizes + (origins == 0) * compute_parity_sizes(sizes)
        origins[origins == 0] = index.site_bits.get(self._tape_site or "", 0)
        transfers: Counter[Resource] = Counter()
        for origin in index.list_sites(origins):
            for destination in index.list_sites(destinations):
                if origin != destination:
                    selection = (origins == index.site_bits[origin]) & (destinations == index.site_bits[destination])
                    transfers[Resource("link", origin, destination)] = int(sizes[selection].sum())
        return transfers

    def find_missing_files(self, booking: Booking) -> Booleans:
        """Return which files are not yet readable at their planned source."""
        return ~(self._index.get_reachable(booking.job_input.file_ids) & booking.sources).astype(np.bool_)

    def estimate_staging(self, now: float, booking: Booking, tape: TapeEstimate, calendars: CalendarSet) -> None:
        """Set `booking.is_staged` and `booking.ready_at`."""
        job_input, missing = booking.job_input, self.find_missing_files(booking)
        booking.is_staged, booking.ready_at = not missing.any(), now
        if booking.is_staged:
            return
        is_on_tape = missing & ~self._index.find_stored_files(job_input.file_ids)
        is_recalling = self._index.is_recalling[job_input.file_ids]
        queued_loads = job_input.sum_by_cartridge(is_on_tape & is_recalling)
        end = max(now, tape.estimate_end(queued_loads, job_input.sum_by_cartridge(is_on_tape & ~is_recalling)))
        spare_fraction = max(self._resources.context.config.headroom, _MIN_FILL_FRACTION)
        for link, size in self._sum_transfers(booking, missing).items():
            # A forecast can be 0 for a few seconds, which must not put the start deadline years ahead.
            spare_rate = spare_fraction * self._resources.forecast.get_ceilings()[link]
            end = max(end, calendars[link].find_transfer_end(now, self._link_backlogs[link] + size, spare_rate))
        if is_on_tape.any():
            booking.fills_due_at = math.inf
        elif booking.admission_order < math.inf:
            booking.fills_due_at = min(booking.fills_due_at, end + _FILL_LATENCY)
            # Fills that are late already, as behind a slow server, are expected to take as long again.
            end += max(now - booking.fills_due_at, 0)
        booking.ready_at = end + _STAGING_LATENCY

    def build_streaming_option(self, now: float, booking: Booking) -> Booking | None:
        """Return the plan that starts without the unfinished fills of `booking`, and reads those files remotely."""
        job_input, capacities = booking.job_input, self._resources.get_timeline(now).capacities
        held = self._index.get_reachable(job_input.file_ids)
        if not held.all() or (held & booking.sources).all():
            return None
        return self._placer.place_files(job_input, booking.site, held, {}, capacities, has_parity=booking.has_parity)

    def iterate_options(self, now: float, idle_plan: Booking, budgets: Mapping[str, float]) -> Iterator[Booking]:
        """Yield the plans at the site of `idle_plan` that fit `budgets`: one local, and one per remote source."""
        job_input, site = idle_plan.job_input, idle_plan.site
        held = self.find_held_replicas(now, job_input)
        capacities = self._resources.get_timeline(now).capacities
        known_sources = set()
        for first_source in (None, *self._placer.list_holders(site, held[held & self._index.site_bits[site] == 0])):
            self._resources.space.work += 0.1 + len(held) / 1000
            booking = self._placer.place_files(
                job_input,
                site,
                held,
                budgets,
                capacities,
                has_parity=idle_plan.has_parity,
                first_source=first_source,
            )
            if booking and booking.sources.tobytes() not in known_sources:
                known_sources.add(booking.sources.tobytes())
                yield booking

    def rank_options(
        self, now: float, options: list[Booking], tape: TapeEstimate, calendars: CalendarSet
    ) -> list[Booking]:
        """Estimate the start of each option on `calendars`, and return the options from best to worst."""
        costs = {}
        for booking in options:
            runtime = self._resources.runtimes.predict_runtime(booking.job_input)
            self.estimate_staging(now, booking, tape, calendars)
            costs[booking] = booking.expected_start = calendars.find_start(booking.ready_at, runtime, booking.demand)
            if len(options) > 1 and booking.expected_start < math.inf:
                costs[booking] += runtime * self._compute_link_cost(booking, calendars)
                costs[booking] += (booking.expected_start + runtime - now) * self._compute_space_cost(now, booking)
                costs[booking] -= runtime * _REPLANNING_GAIN * (booking.admission_order < math.inf)
        return sorted(options, key=costs.__getitem__)

    def has_slow_startup(self, booking: Booking, calendars: CalendarSet) -> bool:
        """Return whether the first remote reads would keep the workers waiting for much of their run time."""
        resources, start = self._resources, booking.expected_start
        limit = _MAX_STARTUP_FRACTION * resources.runtimes.predict_runtime(booking.job_input)
        for source in booking.source_rates:
            if source != booking.site and (link := resources.context.config.get_link(source, booking.site)):
                # All workers connect, and then share the unbooked rate for their first reads.
                free_rate = calendars[Resource("link", source, booking.site)].get_free_amount(start, start)
                free_rate += resources.context.config.headroom * link.rate
                is_first = (booking.sources == self._index.site_bits[source]) & ~booking.job_input.is_read_later
                size = is_first.any() * booking.job_input.count_readers(is_first) * _FIRST_READ_SIZE
                if size and size > free_rate * (limit - _STARTUP_ROUND_TRIPS * link.round_trip):
                    return True
        return False

    def _compute_link_cost(self, booking: Booking, calendars: CalendarSet) -> float:
        is_remote = booking.sources != self._index.site_bits[booking.site]
        if not is_remote.any():
            return 0.0
        sizes, policy = booking.job_input.sizes[is_remote], self._resources.policy
        # Another queued job would pull a shared file over the link again.
        is_shared = self._resources.space.order.find_shared_files(booking.job_input.file_ids[is_remote], booking.site)
        weighted_size = policy.link_price * int(sizes.sum()) + policy.shared_price * int(sizes[is_shared].sum())
        cost = policy.source_price * len(booking.source_rates.keys() - {booking.site})
        cost += weighted_size / max(booking.job.total_size, 1)
        if self.has_slow_startup(booking, calendars):
            return cost + policy.startup_price
        return cost * (policy.hidden_startup_factor if booking.job_input.is_read_later.any() else 1)

    def _compute_space_cost(self, now: float, booking: Booking) -> float:
        """Second replicas cost in proportion to the part of the available space that they take."""
        job_input = booking.job_input
        is_copied = self.find_new_files(booking, booking.site) & ~self._index.find_cold_files(job_input.file_ids)
        if not (size := int(job_input.sizes[is_copied].sum())):
            return 0.0
        available_size = self._resources.estimate_budgets(now).get(booking.site, 0)
        return self._resources.policy.space_price * size / max(available_size, size)

    def find_new_files(self, booking: Booking, site: str) -> Booleans:
        """Return which files need space at `site` that they do not have yet."""
        index, file_ids = self._index, booking.job_input.file_ids
        present = index.sealed[file_ids] | index.get_filling(file_ids) | index.pending[file_ids]
        return (booking.sources & ~present & index.site_bits[site]).astype(np.bool_)

    def select_site_victims(self, now: float, booking: Booking, site: str, urgency: float) -> list[Replica] | None:
        # An admission asks three times in a row: for the decision, the commit and the eviction.
        if self._latest_victims[0] != (key := (now, booking, site, urgency, self._resources.space.version)):
            self._latest_victims = key, self._compute_victims(now, booking, site, urgency)
        return self._latest_victims[1]

    def _compute_victims(self, now: float, booking: Booking, site: str, urgency: float) -> list[Replica] | None:
        resources, is_new = self._resources, self.find_new_files(booking, site)
        if not is_new.any() and not booking.job.spec.output_size:
            return []
        if is_new.any() and not resources.space.is_site_writable(now, site, booking.has_parity):
            return None
        demand = resources.space.compute_demand(site, select_contents(booking, is_new))
        demand += resources.space.compute_output_demand(site, resources.sum_output_sizes(booking)[site])
        if demand:
            demand += resources.stager.compute_pending_demand(site)
        # The job needs its planned replicas, and the last replicas that its fills will read.
        file_ids = booking.job_input.file_ids
        is_kept = booking.sources == self._index.site_bits[site]
        is_kept |= self.find_missing_files(booking)
        return resources.space.select_victims(now, site, demand, urgency, file_ids[is_kept])

    def has_space(self, now: float, booking: Booking, urgency: float) -> bool:
        sites = self._index.list_sites(booking.sources)
        return all(self.select_site_victims(now, booking, site, urgency) is not None for site in sites)

    def start_staging(self, now: float, booking: Booking, urgency: float) -> None:
        """Evict for a committed booking, and request its missing replicas."""
        resources, file_ids = self._resources, booking.job_input.file_ids
        missing = self.find_missing_files(booking)
        self._index.use_times[file_ids] = now
        sites = self._index.list_sites(booking.sources[missing])
        for site in sites:
            # Each site's victims are selected after the previous site's are gone, so one of two copies always stays.
            evict = resources.space.evict_in_batches if site == sites[-1] else resources.space.evict_replicas
            evict(self.select_site_victims(now, booking, site, urgency) or [])
            selection = missing & (booking.sources == self._index.site_bits[site])
            # The workers' first files go first, since a job can start without the others.
            for part in (selection & ~booking.job_input.is_read_later, selection & booking.job_input.is_read_later):
                if files := resources.context.namespace.get_files(file_ids[part].tolist()):
                    resources.stager.request_replicas(now, site, files.values(), booking.has_parity)
        resources.space.invalidate_candidates()

    def assess_booking(self, booking: Booking, reason: Reason, estimated_start: float) -> Assessment:
        job_input, index = booking.job_input, self._index
        return Assessment(
            reason,
            estimated_start if estimated_start < math.inf else None,
            booking.sum_source_sizes(index),
            site=booking.site,
            ready_at=booking.ready_at,
            staged_size=int(job_input.sizes[~self.find_missing_files(booking)].sum()),
            recall_size=int(job_input.sizes[~index.find_stored_files(job_input.file_ids)].sum()),
        )
