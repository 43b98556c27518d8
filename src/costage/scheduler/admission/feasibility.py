"""Whether a job could run in an idle cluster whose caches have only outputs, and with or without users' pins."""

import math
from collections.abc import Iterator
from weakref import WeakKeyDictionary

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Proposal, build_proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.model.errors import JobRefusedError
from costage.model.jobs import ANY_SITE, Job, JobKind
from costage.model.records import ServerState
from costage.model.striping.geometry import get_stored_size
from costage.model.units import format_duration, format_rate, format_size
from costage.scheduler.admission.capacity import CapacityForecast
from costage.scheduler.admission.placement import Placer, get_source_capacity
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns, SiteMasks
from costage.scheduler.cache.space import Contents

_FILL_FRACTIONS = (1.0, 0.95, 0.85, 0.6)
"""Files never spread evenly over servers, so a plan that fills a site may need to leave a margin."""
_PIN_MARGIN = 1.2
"""For the same reason, pins count with this factor. A job that passed without fitting would claim space in vain."""


def _count_required_workers(job_input: JobInput) -> int:
    return 1 if job_input.job.spec.files_per_task else job_input.worker_count


def _select_required_files(job_input: JobInput) -> Booleans:
    """Return the files that must be cached together: all, or those of the largest task."""
    if not job_input.job.spec.files_per_task:
        return np.ones(len(job_input.sizes), np.bool_)
    sizes = job_input.sum_by_task(job_input.sizes)
    return job_input.expand_tasks(np.arange(len(sizes)) == sizes.argmax())


class FeasibilityCheck:
    def __init__(
        self, context: BrokerContext, index: ReplicaColumns, space: SpacePlanner, forecast: CapacityForecast
    ) -> None:
        self._context, self._index, self._space, self._forecast = context, index, space, forecast
        self._placer = Placer(context.config, index, space.cache)
        self._results: WeakKeyDictionary[JobInput, tuple[object, dict[str, SiteMasks]]] = WeakKeyDictionary()
        """The version of the forecast and the pins, and the sources by site."""
        self._silence_times = {agent.site: context.started_at for agent in context.config.agents}
        """By site whose agent was recently silent, when it last was. Acknowledged jobs wait for its lost servers."""

    def record_silent_sites(self, now: float) -> None:
        context, config = self._context, self._context.config
        self._silence_times = {
            site: time for site, time in self._silence_times.items() if now < time + config.server_lost_timeout
        } | {agent.site: now for agent in config.agents if not context.is_site_reachable(now, agent.site)}

    def list_sites(self, requested_site: str) -> list[str]:
        return [agent.site for agent in self._context.config.agents] if requested_site == ANY_SITE else [requested_site]

    def _find_sources(self, job_input: JobInput) -> dict[str, SiteMasks]:
        version, plans = self._results.get(job_input, (-1, {}))
        if version != (present_version := (self._forecast.version, *self._index.user_pin_sizes.values())) or not plans:
            plans = self._place_at_sites(job_input, has_pins=True)
            self._results[job_input] = present_version, plans
        return plans

    def _place_at_sites(self, job_input: JobInput, *, has_pins: bool) -> dict[str, SiteMasks]:
        sites = (site for site in self.list_sites(job_input.job.site) if self._has_slots(job_input, site))
        return {site: plan.sources for site in sites if (plan := self._place_in_empty_cache(job_input, site, has_pins))}

    def _fits_without_pins(self, job_input: JobInput) -> bool:
        return any(self._index.user_pin_sizes.values()) and bool(self._place_at_sites(job_input, has_pins=False))

    def find_pin_conflict(self, now: float, job_input: JobInput) -> WaitReason | None:
        """Return why a job without an idle plan waits, if it would have one after the pins have ended."""
        if not self._fits_without_pins(job_input):
            return None
        job, sizes = job_input.job, self._index.user_pin_sizes
        sites = self.list_sites(job.site) if job.spec.kind is JobKind.STAGE else list(sizes)
        statuses = (each for each in self._context.state.job_statuses.values() if each.site in sites)
        end = max((status.pinned_until or now for status in statuses), default=now)
        size_text = ", ".join(f"{format_size(sizes[site])} at {site}" for site in sites if sizes[site])
        text = (
            f"needs {format_size(job_input.sizes[_select_required_files(job_input)].sum())} of cache, which does not "
            f"fit beside users' pins of {size_text}; the last of them ends in {format_duration(max(end - now, 0))}"
        )
        return WaitReason(WaitCause.PINS, text)

    def find_refusal(self, job_input: JobInput) -> WaitReason | None:
        """Return why the job can never run."""
        if self._find_sources(job_input) or self._fits_without_pins(job_input):
            return None
        reason = self.explain_infeasibility(job_input)
        return reason if reason.code is WaitCause.SLOTS or not self.find_outage(job_input.job) else None

    def check_memory_size(self, job: Job) -> None:
        """Raise JobRefusedError if one worker exceeds every host. Slots bound the memory only with `slot_memory`."""
        if not (size := job.spec.memory_size) or job.spec.kind is not JobKind.COMPUTE:
            return
        limits = {}
        for site in map(self._context.config.get_site, self.list_sites(job.site)):
            report = self._context.agent_reports.get(site.name)
            if site.slots:
                limits[site.name] = (report and not site.slot_memory and report.host_memory_size) or math.inf
        if limits and size > max(limits.values()):
            text = ", ".join(f"{format_size(limit)} at {name}" for name, limit in limits.items())
            raise JobRefusedError(
                f"job refused, as it can never fit: a worker needs {format_size(size)} of memory, but hosts have {text}"
            )

    def find_closure(self, job_input: JobInput) -> WaitReason | None:
        """Return why an accepted job waits if an operator has since set the `slots` of its sites to 0."""
        job = job_input.job
        sites = (site for site in self._context.config.sites if job.site in (ANY_SITE, site.name))
        if job.spec.kind is JobKind.COMPUTE and max((site.slots for site in sites), default=1) == 0:
            return WaitReason(WaitCause.SLOTS, f"needs slots, but the site {job.site} is closed: it has 0 slots")
        return None

    def list_idle_plans(self, job_input: JobInput) -> list[Proposal]:
        """Return the job's plan in an idle cluster, for each site that could run it."""
        return [build_proposal(self._index, job_input, *item) for item in self._find_sources(job_input).items()]

    def _get_source_ceiling(self, source: str, site: str, dataset_size: int, read_fraction: float | None) -> float:
        network_rate = get_source_capacity(self._forecast.get_ceilings().__getitem__, source, site)
        return min(network_rate, self._forecast.get_streaming_ceiling(source, dataset_size, read_fraction))

    def _place_in_empty_cache(self, job_input: JobInput, site: str, has_pins: bool) -> Proposal | None:
        return next(self.iterate_idle_plans(job_input, site, has_pins), None)

    def iterate_idle_plans(
        self, job_input: JobInput, site: str, has_pins: bool = True, preferred: SiteMasks | None = None
    ) -> Iterator[Proposal]:
        """Yield the plans that fit empty servers. Each leaves a larger margin than the previous one."""
        if (job := job_input.job).has_empty_input:
            yield Proposal(job_input, site, np.zeros(0, self._index.mask_type), {})
            return

        def get_reader_limit(source: str) -> float:
            return self._get_source_ceiling(source, site, job.total_size, job.spec.read_fraction) / job.rate

        sizes = {
            name: self._get_capacity(name) - has_pins * _PIN_MARGIN * pin_size
            for name, pin_size in self._index.user_pin_sizes.items()
        }
        attempts = [{name: math.inf if size > 0 and name == site else 0 for name, size in sizes.items()}]
        attempts += ({name: size * fraction for name, size in sizes.items()} for fraction in _FILL_FRACTIONS)
        no_sites = np.zeros(len(job_input.sizes), self._index.mask_type)
        held = self._index.user_pins[job_input.file_ids] if has_pins else no_sites
        for budgets in attempts:
            limits, window = (held, budgets.__getitem__, get_reader_limit), Proposal(job_input, site, no_sites, {})
            plan = (
                self._placer.place_tasks(window, _select_required_files(job_input), *limits)
                if job_input.job.spec.files_per_task
                else self._placer.place_files(job_input, site, *limits, preferred)
            )
            if plan and plan.uses and all(self._fits_empty_site(plan, name, has_pins) for name in plan.uses):
                yield plan

    def _get_capacity(self, site: str) -> int:
        return max(self._space.cache.estimate_capacity(site) - self._context.space.output_sizes[site], 0)

    def _fits_empty_site(self, plan: Proposal, site: str, has_pins: bool) -> bool:
        cache, job_input, selection = self._space.cache, plan.job_input, plan.sources == self._index.site_bits[site]
        if not (layouts := cache.list_layouts(site)):
            return False
        if pin_size := has_pins * self._index.user_pin_sizes[site]:
            selection &= self._index.user_pins[job_input.file_ids] & self._index.site_bits[site] == 0
            factor = cache.estimate_capacity(site) / max(self._get_capacity(site) - _PIN_MARGIN * pin_size, 1)
            demand = cache.compute_demand(site, Contents(job_input.content_ids[selection], job_input.sizes[selection]))
            return cache.fits_empty_site({name: int(factor * size) for name, size in demand.items()})
        # A server has at most one block of each stripe. The exact demand would take a third of a submission's time.
        size_bound = 2 * plan.uses[site].size + len(selection) * get_stored_size(1)
        return cache.fits_empty_site(
            {name: size_bound for layout in layouts for name in layout.servers}
        ) or cache.fits_empty_site(
            cache.compute_demand(site, Contents(job_input.content_ids[selection], job_input.sizes[selection]))
        )

    def get_total_rate(self, site: str, total_size: int, read_fraction: float | None) -> float:
        """Return a total rate with which a job is feasible at `site`, if any rate is."""
        rates = {
            source: self._get_source_ceiling(source, site, total_size, read_fraction)
            for source in self._index.site_bits
        }
        if rates[site] and total_size <= self._space.cache.estimate_capacity(site):
            return rates[site]
        return min(filter(None, rates.values()), default=math.inf)

    def _has_slots(self, job_input: JobInput, site: str) -> bool:
        needs_slots = job_input.job.spec.kind is JobKind.COMPUTE
        slot_count = _count_required_workers(job_input) * job_input.job.slots_per_worker
        return not needs_slots or slot_count <= self._context.config.get_site(site).slots

    def find_outage(self, job: Job) -> str:
        """Return why the present capacity may be temporary, so that it justifies no refusal; else the empty string."""
        context = self._context
        placed_names = {
            name
            for site in self._index.site_bits
            for layout in context.servers.list_active_layouts(site)
            for name in layout.servers
        }
        is_waiting = (status := context.state.job_statuses.get(job.job_id)) and not status.state.is_final
        for server in context.state.servers.values():
            if server.state in (ServerState.LOST, ServerState.FAILED):
                is_awaited = is_waiting and server.site == job.site and job.site in self._silence_times
            else:
                is_awaited = server.name not in placed_names
            if is_awaited and not server.is_draining:
                return f"{server.name} takes no data at present"
        return ""

    def explain_infeasibility(self, job_input: JobInput) -> WaitReason:
        """Return why `list_idle_plans` is empty."""
        job, required_size = job_input.job, int(job_input.sizes[_select_required_files(job_input)].sum())
        sites = self.list_sites(job.site)
        site = max(sites, key=lambda site: self._context.config.get_site(site).slots)
        if not self._has_slots(job_input, site):
            subject = f"the largest site, {site}," if job.site == ANY_SITE else site
            slot_count = self._context.config.get_site(site).slots
            required_count = _count_required_workers(job_input) * job.slots_per_worker
            return WaitReason(
                WaitCause.SLOTS, f"needs {required_count} slots for its workers, but {subject} has {slot_count}"
            )
        is_stage = job.spec.kind is JobKind.STAGE
        sources = sites if is_stage else list(self._index.site_bits)
        sizes = {name: self._get_capacity(name) for name in sources}
        size_text = ", ".join(f"{format_size(max(size, 0))} at {name}" for name, size in sizes.items())
        rates = {name: self._get_source_ceiling(name, site, job.total_size, job.spec.read_fraction) for name in sources}
        rate_text = ", ".join(f"{format_rate(rate)} from {name}" for name, rate in rates.items())
        required_rate = _count_required_workers(job_input) * job.rate
        total_rate = format_rate(required_rate)
        if required_size > sum(sizes.values()):
            return WaitReason(
                WaitCause.CACHE, f"needs {format_size(required_size)} of cache, but the capacity is {size_text}"
            )
        if is_stage or required_size <= sum(size for name, size in sizes.items() if required_rate <= rates[name]):
            file_sizes = job_input.sizes[_select_required_files(job_input)]
            footprint = int(self._space.cache.compute_footprints(site, file_sizes).sum())
            text = (
                f"needs {format_size(footprint)} of cache for {len(file_sizes)} files with their overhead, which do "
                f"not fit the servers: the capacity is {size_text}"
            )
            return WaitReason(WaitCause.CACHE, text)
        text = (
            f"needs {total_rate} of bandwidth ({_count_required_workers(job_input)} workers "
            f"at a rate of {format_rate(job.rate)}), "
            f"but servers and links give {site} at most {rate_text}"
        )
        if required_size <= sizes[site]:
            return WaitReason(WaitCause.BANDWIDTH, text)
        return WaitReason(
            WaitCause.CACHE, f"reads {format_size(required_size)}, more than the local cache ({size_text}), and {text}"
        )
