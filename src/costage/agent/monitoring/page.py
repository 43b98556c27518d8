"""The status page: HTML that is rendered on the server, and reloads itself."""

import datetime
import functools
from typing import NamedTuple

import jinja2

from costage.agent.monitoring.problems import list_problems, select_servers
from costage.agent.monitoring.snapshot import Snapshot
from costage.model import units
from costage.model.jobs import JobKind, JobState
from costage.protocol.job_api import JobView
from costage.protocol.monitoring_api import CacheClass

MAX_WAITING_COUNT = 10
MAX_RUNNING_COUNT = 500
RELOAD_SCRIPT = 'setInterval(() => document.activeElement.name == "user" || location.reload(), 10000)'
"""A refresh header does not reload an address that has a fragment."""
_MAX_PROBLEM_COUNT = 20
_MAX_HISTORY_DURATION = 6 * 3600.0
_CHART_HEADROOM = 1.25
_WEEK_DURATION = 7 * 86400
"""The page shows only weekdays and times. A queue of long jobs can end after the last year of `datetime`."""


class _Booking(NamedTuple):
    job: JobView
    start: float
    end: float


@functools.cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("costage.agent.monitoring", ""), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters.update(
        size=units.format_size,
        rate=lambda rate: "unknown" if rate is None else units.format_rate(rate),
        fraction=lambda fraction: "unknown" if fraction is None else f"{min(fraction, 1):.0%}",
        quantity=units.format_count,
        duration=lambda seconds: units.format_duration(round(max(seconds, 0))),
        clock=lambda time: f"{datetime.datetime.fromtimestamp(time % _WEEK_DURATION, datetime.UTC):%a %H:%M:%S}",
        percent=lambda part, total: f"{100 * part / (total or 1):.2f}%",
    )
    environment.globals.update(
        cache_classes=list(CacheClass),
        format_chart_points=_format_chart_points,
        max_problem_count=_MAX_PROBLEM_COUNT,
        max_waiting_count=MAX_WAITING_COUNT,
        reload_script=RELOAD_SCRIPT,
    )
    return environment.get_template("page.html")


def _list_bookings(now: float, jobs: list[JobView]) -> list[_Booking]:
    bookings = []
    for job in jobs:
        start = job.started_at if job.state.is_final or job.state is JobState.RUNNING else job.estimated_start
        if start is not None and job.kind is not JobKind.STAGE:
            end = job.ended_at if job.state.is_final and job.ended_at else max(start + job.time_limit, now)
            if end > now - _MAX_HISTORY_DURATION:
                bookings.append(_Booking(job, max(start, now - _MAX_HISTORY_DURATION), end))
    return sorted(bookings, key=lambda booking: (booking.job.site, booking.start))


def _format_chart_points(job: JobView, samples: list[tuple[float, float]]) -> str:
    """Return the points of an SVG polyline in a 100 by 100 box, in which the reserved rate lies at y = 20."""
    start, duration = samples[0][0], samples[-1][0] - samples[0][0]
    top_rate = job.rate * job.worker_count * _CHART_HEADROOM
    points = [((time - start) / (duration or 1), 1 - min(rate / top_rate, 1)) for time, rate in samples]
    return " ".join(f"{100 * x:.1f},{100 * y:.1f}" for x, y in (*points, (1, points[-1][1])))


def render_page(now: float, own_site: str, snapshot: Snapshot, jobs: list[JobView] | None, user: str) -> str:
    """`jobs` is None if no broker has listed them."""
    sites = snapshot.list_telemetry()
    measurements = {(site, job_id): each for site, telemetry in sites for job_id, each in telemetry.jobs.items()}
    bookings, server_names = _list_bookings(now, jobs or []), {server.name for server in snapshot.config.servers}
    return _load_template().render(
        now=now,
        own_site=own_site,
        user=user,
        snapshot=snapshot,
        overview=snapshot.overview,
        servers=select_servers(snapshot.status, server_names) if snapshot.status else [],
        problems=list_problems(snapshot),
        jobs=jobs,
        waiting_jobs=[job for job in jobs or () if job.state in (JobState.QUEUED, JobState.ADMITTED)],
        running_jobs=[
            (job, measurements.get((job.site, job.id))) for job in jobs or () if job.state is JobState.RUNNING
        ],
        bookings=bookings,
        timeline_start=min([now, *(booking.start for booking in bookings)]),
        timeline_end=max([now, *(booking.end for booking in bookings)]),
    )
