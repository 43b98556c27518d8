"""The status page: HTML that is rendered on the server, and reloads itself."""

import datetime
import functools
import shlex
from typing import NamedTuple

import jinja2

from costage.agent.monitoring.problems import list_problems, select_servers
from costage.agent.monitoring.snapshot import Snapshot
from costage.model import units
from costage.model.jobs import JobKind, JobState, NoticeKind
from costage.protocol.api.job_api import JobView
from costage.protocol.api.monitoring_api import CacheClass

PAGE_LENGTH = 20
RELOAD_SCRIPT = (
    "const field = document.forms[0].search;"
    "setInterval(() => field.value == field.defaultValue && location.reload(), 10000)"
)
"""A refresh header does not reload an address that has a fragment."""
_MAX_PROBLEM_COUNT = 20
_MAX_WAIT_FRACTION = 0.05
_MAX_HISTORY_DURATION = 6 * 3600.0
_CHART_HEADROOM = 1.25
_MAX_TIMESTAMP = 2e11
"""A queue of long jobs can end after the last year of `datetime`."""


class JobPage(NamedTuple):
    jobs: list[JobView]
    offset: int
    previous_query: str
    next_query: str
    """Empty on the last page."""


class _Booking(NamedTuple):
    job: JobView
    start: float
    end: float


@functools.cache
def _create_environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("costage.agent.monitoring", ""), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters.update(
        size=units.format_size,
        rate=lambda rate: "unknown" if rate is None else units.format_rate(rate),
        fraction=lambda fraction: "unknown" if fraction is None else f"{min(fraction, 1):.0%}",
        quantity=units.format_count,
        duration=lambda seconds: units.format_duration(round(max(seconds, 0))),
        clock=_format_time,
        command=shlex.join,
        percent=lambda part, total: f"{100 * part / (total or 1):.2f}%",
    )
    environment.globals.update(
        cache_classes=list(CacheClass),
        format_chart_points=_format_chart_points,
        max_problem_count=_MAX_PROBLEM_COUNT,
        max_wait_fraction=_MAX_WAIT_FRACTION,
        is_revoked=_is_revoked,
        reload_script=RELOAD_SCRIPT,
    )
    return environment


def _format_time(timestamp: float | None) -> str:
    if timestamp is None or timestamp > _MAX_TIMESTAMP:
        return "unknown"
    return f"{datetime.datetime.fromtimestamp(timestamp, datetime.UTC):%Y-%m-%d %H:%M:%S}"


def _is_revoked(job: JobView) -> bool:
    """The notices include those of earlier attempts, but the reason is the current attempt's."""
    return any(notice.kind is NoticeKind.REVOKED and notice.reason_code == job.reason_code for notice in job.notices)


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


def render_page(now: float, own_site: str, snapshot: Snapshot, pages: dict[str, JobPage] | None, search: str) -> str:
    """`pages` is by section id, and None if no broker has listed the jobs."""
    sites = snapshot.list_telemetry()
    measurements = {(site, job_id): each for site, telemetry in sites for job_id, each in telemetry.jobs.items()}
    jobs = [job for page in (pages or {}).values() for job in page.jobs]
    bookings, server_names = _list_bookings(now, jobs), {server.name for server in snapshot.config.servers}
    return (
        _create_environment()
        .get_template("page.html")
        .render(
            now=now,
            own_site=own_site,
            search=search,
            snapshot=snapshot,
            overview=snapshot.overview,
            servers=select_servers(snapshot.status, server_names) if snapshot.status else [],
            problems=list_problems(snapshot),
            pages=pages,
            measurements=measurements,
            bookings=bookings,
            timeline_start=min([now, *(booking.start for booking in bookings)]),
            timeline_end=max([now, *(booking.end for booking in bookings)]),
        )
    )


def render_job_page(now: float, own_site: str, job: JobView) -> str:
    return _create_environment().get_template("job.html").render(now=now, own_site=own_site, search="", job=job)
