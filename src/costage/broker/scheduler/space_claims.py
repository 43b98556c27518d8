"""The booking of cache space for the first queued job that lacks it, so that later jobs cannot delay that job."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.reasons import Reason
from costage.broker.scheduler.resources import Resources
from costage.model.units import format_size


class ReleaseCurve:
    """When the pinned and retained replicas of one site are expected to become evictable."""

    def __init__(self, now: float, resources: Resources, site: str) -> None:
        index, order, bit = resources.index, resources.space.order, resources.index.site_bits[site]
        self._site = site
        pins = {
            booking: booking.job_input.file_ids[booking.sources == bit] for booking in resources.table.bookings.values()
        }
        recalled_ids = np.fromiter(resources.context.state.recalls, np.int64)
        file_ids = np.concatenate([index.list_retained_files(now), recalled_ids, *pins.values()])
        resources.space.work += 0.3 + len(file_ids) / 20_000
        is_cached = (index.sealed[file_ids] | index.incomplete[file_ids]) & ~index.durable[file_ids] & bit > 0
        file_ids = np.sort(file_ids[is_cached])
        file_ids = file_ids[np.diff(file_ids, prepend=-1) > 0]
        retention_ends = np.where(order.find_surplus_replicas(file_ids, site), 0, index.retention_ends[file_ids])
        retention_ends[index.is_recalling[file_ids]] = now + resources.context.config.recall_window
        times = retention_ends.copy()
        for booking, pinned_ids in pins.items():
            start = (
                min(booking.expected_start, booking.start_deadline)
                if booking.started_at is None
                else booking.started_at
            )
            end = max(start + resources.runtimes.predict_runtime(booking.job_input), now + 1)
            positions = file_ids.searchsorted(pinned_ids)
            positions = positions[file_ids.searchsorted(pinned_ids, side="right") > positions]
            times[positions] = np.maximum(times[positions], end)
        footprints = resources.space.compute_footprints(site, index.sizes[file_ids])
        is_pinned = index.pinned[file_ids] & bit > 0
        self._pinned_size = int(footprints[is_pinned].sum()) + resources.stager.get_pending_size(site)
        self._retained_size = int(footprints[~is_pinned & (times > now)].sum())
        positions = np.argsort(times)[np.count_nonzero(times <= now) :]
        self._times, self._released_sizes = times[positions], footprints[positions].cumsum()
        self.is_settled = bool(resources.tape.get_drives(now)) and not (len(positions) or self._pinned_size)
        """Nothing at the site is pinned, retained or part of a transfer, so waiting frees no space."""
        if self.is_settled:
            file_ids = order.list_replicas(site)
            has_source = index.find_stored_files(file_ids) | index.is_recalling[file_ids]
            filling = (index.get_filling(file_ids) & index.get_live_mask()) * has_source
            self.is_settled = not (filling | index.pending[file_ids] | index.pinned[file_ids]).any()

    def find_release(self, now: float, size: float) -> tuple[float, float]:
        """Return when `size` is released, at the latest with the last release, and the footprint released by then."""
        if not len(self._times):
            return now, 0.0
        position = min(int(np.searchsorted(self._released_sizes, size)), len(self._times) - 1)
        last_position = int(np.searchsorted(self._times, self._times[position], side="right")) - 1
        return float(self._times[position]), float(self._released_sizes[last_position])

    def describe_shortage(self, required_size: float, free_size: float) -> Reason:
        text = (
            f"needs {format_size(required_size)} of cache at {self._site}; {format_size(max(free_size, 0))} free, "
            f"{format_size(self._pinned_size)} pinned by admitted jobs, "
            f"{format_size(self._retained_size)} retained for the recall window"
        )
        return Reason("cache", text)


@dataclass
class SpaceClaim:
    job_id: int
    available_at: float
    spare_size: float
    """The footprint that other jobs may hold beyond `available_at`."""


class SpaceClaims:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self.claims: dict[str, SpaceClaim] = {}

    def limit_budgets(self, budgets: Mapping[str, float], job_id: int) -> dict[str, float]:
        """Return the part of `budgets` that the claims of other jobs leave to `job_id`."""
        limits = {site: claim.spare_size for site, claim in self.claims.items() if claim.job_id != job_id}
        return {site: min(size, limits.get(site, size)) for site, size in budgets.items()}

    def get_spare_size(self, site: str) -> float:
        return self.claims[site].spare_size if site in self.claims else math.inf

    def use_spare_size(self, site: str, size: float) -> None:
        if site in self.claims:
            self.claims[site].spare_size -= size

    def _sum_held_sizes(self, booking: Booking) -> dict[str, int]:
        """Return by claimed site the bytes that `booking` would hold when the claim falls due, retention aside."""
        index, job_input = self._resources.index, booking.job_input
        end = booking.expected_start + self._resources.runtimes.predict_runtime(booking.job_input) * bool(
            booking.demand
        )
        retention_end = booking.ready_at + self._resources.context.config.recall_window
        sizes = {}
        for site, claim in self.claims.items():
            is_held = booking.sources == index.site_bits[site]
            is_held &= (index.retention_ends[job_input.file_ids] <= claim.available_at) | (
                index.sealed[job_input.file_ids] != index.site_bits[site]
            )
            if end <= claim.available_at:
                is_held &= (retention_end > claim.available_at) & index.find_cold_files(job_input.file_ids)
            if size := int(job_input.sizes[is_held].sum()):
                sizes[site] = size
        return sizes

    def find_conflict(self, booking: Booking) -> str | None:
        """Return a site whose claim `booking` would delay."""
        sizes = self._sum_held_sizes(booking)
        return next((site for site, size in sizes.items() if size > self.claims[site].spare_size), None)

    def add_booking(self, booking: Booking) -> None:
        for site, size in self._sum_held_sizes(booking).items():
            self.use_spare_size(site, size)
