"""The status page: static HTML without scripts, which reloads itself."""

import datetime
import functools
from typing import NamedTuple

import jinja2

from costage.agent.monitoring.snapshot import Snapshot
from costage.model import units
from costage.model.jobs import JobKind, JobState
from costage.model.records import Server, ServerState
from costage.protocol.job_api import JobView
from costage.protocol.monitoring_api import CacheClass

MAX_JOB_COUNT = 500
"""Of queued jobs, and of admitted and running ones."""
_MAX_HISTORY_DURATION = 6 * 3600.0
_CHART_HEADROOM = 1.25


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
        rate=units.format_rate,
        duration=lambda seconds: units.format_duration(round(max(seconds, 0))),
        clock=lambda time: f"{datetime.datetime.fromtimestamp(time, datetime.UTC):%a %H:%M:%S}",
        percent=lambda part, total: f"{100 * part / (total or 1):.2f}%",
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


def _describe_problems(server: Server, observed_rate: float | None) -> list[str]:
    problems = [] if server.state is ServerState.UP else [server.state.value]
    if observed_rate is not None:
        problems.append(f"slow: {units.format_rate(observed_rate)} of {units.format_rate(server.rate)}")
    if server.write_error:
        problems.append(f"cannot write: {server.write_error}")
    return problems + ["draining"] * server.is_draining


def render_page(now: float, snapshot: Snapshot, jobs: list[JobView]) -> str:
    sites = snapshot.list_telemetry()
    server_rates = {name: rate for _, telemetry in sites for name, rate in telemetry.server_rates.items()}
    samples = {(site, job_id): each for site, telemetry in sites for job_id, each in telemetry.job_rates.items()}
    servers = snapshot.overview.servers if snapshot.overview else []
    bookings = _list_bookings(now, jobs)
    return _load_template().render(
        now=now,
        overview=snapshot.overview,
        telemetry=snapshot.telemetry,
        cache_classes=list(CacheClass),
        jobs=jobs,
        bookings=bookings,
        timeline_start=min([now, *(booking.start for booking in bookings)]),
        timeline_end=max([now, *(booking.end for booking in bookings)]),
        charts=[
            (job, _format_chart_points(job, job_samples), job_samples[-1][1])
            for job in jobs
            if (job_samples := samples.get((job.site, job.id)))
        ],
        link_rates={(site, other): rate for site, telemetry in sites for other, rate in telemetry.link_rates.items()},
        impaired_servers=[
            (server, problems)
            for server in servers
            if (problems := _describe_problems(server, server_rates.get(server.name)))
        ],
    )
