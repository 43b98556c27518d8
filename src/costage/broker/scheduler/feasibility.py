"""Whether a job could run in an idle cluster with empty caches."""

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.placement import Placer, get_source_capacity
from costage.broker.scheduler.reasons import Reason
from costage.broker.scheduler.resources import Resources
from costage.model.jobs import ANY_SITE, JobKind
from costage.model.records import ServerState
from costage.model.units import format_rate, format_size


class FeasibilityCheck:
    def __init__(self, resources: Resources, placer: Placer) -> None:
        self._resources = resources
        self._context = resources.context
        self._placer = placer
        self._cached_plans: dict[int, list[Booking]] = {}
        self._cached_version = -1

    def list_sites(self, requested_site: str) -> list[str]:
        return [agent.site for agent in self._context.config.agents] if requested_site == ANY_SITE else [requested_site]

    def list_idle_plans(self, job_input: JobInput) -> list[Booking]:
        """Return the job's plan in an idle cluster, for each site that could run it."""
        if self._cached_version != self._resources.forecast.version:
            self._cached_plans, self._cached_version = {}, self._resources.forecast.version
        plans = self._cached_plans.get(job_input.job.job_id)
        if not plans or plans[0].job_input is not job_input:
            ceilings = self._resources.forecast.get_ceilings()
            plans = self._cached_plans[job_input.job.job_id] = [
                booking
                for site in self.list_sites(job_input.job.site)
                if self._has_slots(job_input, site)
                and (booking := self._placer.place_in_empty_cache(job_input, site, ceilings))
            ]
        return plans

    def has_plans(self, job_input: JobInput) -> bool:
        """Return whether `list_idle_plans` has its result at hand."""
        return self._cached_version == self._resources.forecast.version and job_input.job.job_id in self._cached_plans

    def retain_plans(self, job_ids: list[int]) -> None:
        self._cached_plans = {job_id: self._cached_plans[job_id] for job_id in job_ids if job_id in self._cached_plans}

    def _has_slots(self, job_input: JobInput, site: str) -> bool:
        needs_slots = job_input.job.spec.kind is JobKind.COMPUTE
        slot_count = job_input.worker_count * job_input.job.slots_per_worker
        return not needs_slots or slot_count <= self._context.config.get_site(site).slots

    def find_outage(self) -> str:
        """Return why the present capacity may be temporary, so that it justifies no refusal; else the empty string."""
        context = self._context
        placed_names = {
            name
            for site in self._resources.index.site_bits
            for layout in context.servers.list_active_layouts(site)
            for name in layout.servers
        }
        for server in context.state.servers.values():
            if (
                server.state not in (ServerState.LOST, ServerState.FAILED)
                and not server.is_draining
                and server.name not in placed_names
            ):
                return f"{server.name} takes no data at present"
        return ""

    def explain_misfit(self, job_input: JobInput) -> Reason:
        """Return why `list_idle_plans` is empty."""
        job, resources = job_input.job, self._resources
        sites = self.list_sites(job.site)
        site = max(sites, key=lambda site: self._context.config.get_site(site).slots)
        if not self._has_slots(job_input, site):
            subject = f"the largest site, {site}," if job.site == ANY_SITE else site
            slot_count = self._context.config.get_site(site).slots
            required_count = job_input.worker_count * job.slots_per_worker
            return Reason("slots", f"needs {required_count} slots for its workers, but {subject} has {slot_count}")
        is_stage = job.spec.kind is JobKind.STAGE
        sources = sites if is_stage else list(resources.index.site_bits)
        sizes = {
            name: resources.space.estimate_capacity(name) - self._context.space.output_sizes[name] for name in sources
        }
        size_text = ", ".join(f"{format_size(max(size, 0))} at {name}" for name, size in sizes.items())
        rates = {name: get_source_capacity(resources.forecast.get_ceilings(), name, site) for name in sources}
        rate_text = ", ".join(f"{format_rate(rate)} from {name}" for name, rate in rates.items())
        total_rate = format_rate(job_input.worker_count * job.rate)
        if is_stage or job.total_size > sum(sizes.values()):
            return Reason("cache", f"needs {format_size(job.total_size)} of cache, but the capacity is {size_text}")
        text = (
            f"needs {total_rate} of bandwidth ({job_input.worker_count} workers at a rate of {format_rate(job.rate)}), "
            f"but servers and links give {site} at most {rate_text}"
        )
        if job.total_size <= sizes[site]:
            return Reason("bandwidth", text)
        return Reason(
            "cache", f"reads {format_size(job.total_size)}, more than the local cache ({size_text}), and {text}"
        )
