"""The limits on `stage --pin`. A pin counts from its submission, and a file that several pins share counts once."""

from collections.abc import Iterable

from costage.broker.context import BrokerContext
from costage.model.errors import JobRefusedError, UsageError
from costage.model.jobs import ANY_SITE, Job
from costage.model.striping.geometry import BLOCK_OVERHEAD
from costage.model.units import format_size

DEFAULT_QUOTA_FRACTION = 0.5
"""The part of the largest site's space for pins that one user may fill if no quota is set."""


def _list_pin_jobs(context: BrokerContext) -> list[Job]:
    statuses = context.state.job_statuses
    return [
        job
        for job_id, job in context.state.jobs.items()
        if job.spec.pin_duration and (statuses[job_id].pinned_until or not statuses[job_id].state.is_final)
    ]


def _sum_sizes(context: BrokerContext, jobs: Iterable[Job], file_overhead: int = 0) -> int:
    file_ids: dict[str, set[int]] = {}
    for job in jobs:
        file_ids.setdefault(job.site, set()).update(job.file_ids)
    sizes = (context.namespace.get_columns(sorted(each)).rows["size"] for each in file_ids.values())
    return sum(int(each.sum()) + file_overhead * len(each) for each in sizes)


def _get_site_limit(context: BrokerContext, site: str) -> int:
    return int(context.config.pin_fraction * context.space.get_data_capacity(site, with_lost_servers=True))


def get_pin_quota(context: BrokerContext, user: str) -> int:
    if (quota := context.get_user_policy(user).pin_quota) is not None:
        return quota
    return int(DEFAULT_QUOTA_FRACTION * max(_get_site_limit(context, site.name) for site in context.config.sites))


def sum_pinned_size(context: BrokerContext, user: str) -> int:
    return _sum_sizes(context, (job for job in _list_pin_jobs(context) if job.user == user))


def check_pin(context: BrokerContext, job: Job) -> None:
    """Raise JobRefusedError if the job's pin exceeds its user's quota or its site's space for pins."""
    if not job.spec.pin_duration:
        return
    if job.site == ANY_SITE:
        raise UsageError("--pin needs a --site that has a cache")
    others = [each for each in _list_pin_jobs(context) if each.job_id != job.job_id]
    own_jobs = [each for each in others if each.user == job.user]
    site_jobs = [each for each in others if each.site == job.site]
    for subject, jobs, file_overhead, limit in (
        (f"the pin quota of {job.user}", own_jobs, 0, get_pin_quota(context, job.user)),
        (f"the space for pins at {job.site}", site_jobs, BLOCK_OVERHEAD, _get_site_limit(context, job.site)),
    ):
        if (size := _sum_sizes(context, [*jobs, job], file_overhead)) > limit:
            raise JobRefusedError(
                f"job refused: with it, pins would take {format_size(size)}, but {subject} is {format_size(limit)}: "
                "see `costage pins`"
            )
