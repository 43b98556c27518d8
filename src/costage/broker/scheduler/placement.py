"""Chooses the site from which a job reads each of its files."""

import math
from collections.abc import Mapping

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.cache_space import CacheSpace, Contents
from costage.broker.scheduler.calendars import CalendarSet, Demand, Resource
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.replica_index import Booleans, ReplicaIndex, SiteMasks
from costage.model.jobs import JobKind
from costage.model.striping.geometry import get_stored_size

_FILL_FRACTIONS = (1.0, 0.95, 0.85, 0.6)
"""Files never spread evenly over servers, so a plan that fills a site may need to leave a margin."""


def get_source_capacity(capacities: Demand, source: str, site: str) -> float:
    """Return the rate at which workers at `site` can read from `source`."""
    return min(capacities[Resource("bandwidth", source)], capacities.get(Resource("link", source, site), math.inf))


def select_contents(booking: Booking, selection: Booleans) -> Contents:
    return Contents(booking.job_input.content_ids[selection], booking.job_input.sizes[selection], booking.has_parity)


class Placer:
    def __init__(self, context: BrokerContext, index: ReplicaIndex, space: CacheSpace) -> None:
        self._context = context
        self._index = index
        self._space = space
        self._mover_sites = {mover.site for mover in context.config.movers}

    def build_booking(self, job_input: JobInput, site: str, sources: SiteMasks, has_parity: bool) -> Booking:
        source_rates = {
            source: reader_count * job_input.job.rate
            for source in self._index.list_sites(sources)
            if (reader_count := job_input.count_readers(sources == self._index.site_bits[source]))
        }
        return Booking(job_input, site, sources, source_rates, has_parity)

    def list_holders(self, site: str, held: SiteMasks) -> list[str]:
        """Return the sites in `held`, the nearest to `site` first."""
        return sorted(self._index.list_sites(held), key=lambda source: self._context.config.get_distance(site, source))

    def place_files(
        self,
        job_input: JobInput,
        site: str,
        held: SiteMasks,
        budgets: Mapping[str, float],
        capacities: Demand,
        *,
        has_parity: bool = True,
        first_source: str | None = None,
    ) -> Booking | None:
        """Return a plan within `budgets` and `capacities`, or None.

        `held` has the sites that hold each file already, and `budgets` the footprint that each site can add. Files
        are copied to `site` while they fit; with `first_source`, those held elsewhere are read remotely instead.
        If the workers' first files are known, only the later files at `first_source` are.
        """
        site_bits = self._index.site_bits
        sources = np.zeros_like(held)

        def select_files(source: str, selection: Booleans) -> Booleans:
            reader_limit = get_source_capacity(capacities, source, site) / job_input.job.rate + 1e-9
            is_unplaced: Booleans = sources == 0
            is_read_there = (selection & is_unplaced) | (sources == site_bits[source])
            return job_input.limit_readers(is_read_there, reader_limit) & is_unplaced

        def use_replicas(source: str) -> None:
            sources[select_files(source, held & site_bits[source] > 0)] = site_bits[source]

        def add_replicas(source: str) -> None:
            positions = np.flatnonzero(select_files(source, sources == 0))
            footprints = self._space.compute_footprints(source, job_input.sizes[positions], has_parity)
            if footprints.sum() > budgets[source]:
                # Files without a copy go first, then those that workers start with, then whole shares.
                keys = job_input.process_indexes, job_input.is_read_later, held > 0
                order = np.lexsort([key[positions] for key in keys])
                positions = positions[order][footprints[order].cumsum() <= budgets[source]]
            sources[positions] = site_bits[source]

        holders = sorted(self.list_holders(site, held), key=lambda source: source != first_source)
        destinations = sorted(budgets, key=lambda source: (source not in self._mover_sites, -budgets[source]))
        steps = [(use_replicas, site), (add_replicas, site)]
        if job_input.job.spec.kind is not JobKind.STAGE:
            if first_source:
                use_replicas(site)
                is_streamed = (held & site_bits[first_source] > 0) & job_input.is_read_later
                sources[select_files(first_source, is_streamed)] = site_bits[first_source]
            remote_index = 1 if first_source and not job_input.is_read_later.any() else 2
            steps[remote_index:remote_index] = [(use_replicas, source) for source in holders if source != site]
            steps += [(add_replicas, source) for source in destinations if source != site]
        for step, source in steps:
            if step is use_replicas or budgets.get(source, 0) > 0:
                step(source)
            if sources.all():
                booking = self.build_booking(job_input, site, sources, has_parity)
                return None if CalendarSet(capacities).find_shortage(0, 0, booking.demand) else booking
        return None

    def place_in_empty_cache(self, job_input: JobInput, site: str, capacities: Demand) -> Booking | None:
        """Return the plan for an idle cluster whose caches hold only outputs, or None if the job can never fit."""
        output_sizes = self._context.space.output_sizes
        free_sizes = {name: self._space.estimate_capacity(name) - output_sizes[name] for name in self._index.site_bits}
        local_budgets = {site: math.inf if free_sizes[site] > 0 else 0}
        attempts = [(local_budgets, True), (local_budgets, False)] + [
            ({name: size * fraction for name, size in free_sizes.items()}, has_parity)
            for has_parity in (True, False)
            for fraction in _FILL_FRACTIONS
        ]
        held = np.zeros(len(job_input.sizes), self._index.mask_type)
        for budgets, has_parity in attempts:
            booking = self.place_files(job_input, site, held, budgets, capacities, has_parity=has_parity)
            if booking and all(
                self._fits_empty_site(booking, name) for name in self._index.list_sites(booking.sources)
            ):
                return booking
        return None

    def _fits_empty_site(self, booking: Booking, site: str) -> bool:
        contents = select_contents(booking, booking.sources == self._index.site_bits[site])
        if not (layouts := self._space.list_layouts(site, booking.has_parity)):
            return False
        # A server has at most one block of each stripe. The exact demand would take a third of a submission's time.
        size_bound = 2 * int(contents.sizes.sum()) + len(contents.sizes) * get_stored_size(1)
        bounds = {name: size_bound for layout in layouts for name in layout.servers}
        return self._space.fits_empty_site(bounds) or self._space.fits_empty_site(
            self._space.compute_demand(site, contents)
        )
