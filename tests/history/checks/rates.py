"""Promise 3, at the workers: a worker gets its rate, or its job gets a notice in time."""

import math

import numpy as np

from tests.history.checks.history import Violation
from tests.history.record import Event

STARVATION_WINDOW, STARVATION_FRACTION = 10.0, 0.5
SHORTFALL_WINDOW, SHORTFALL_FRACTION = 60.0, 0.9
NOTICE_DELAY = 2.0
MEASUREMENT_MARGIN = 0.5
"""The worker and the client library time the same reads from different sides, so a window counts only if it misses
both thresholds by this many seconds."""
TIME_STEP = 0.05


def _find_end(history, worker):
    """Return the last time at which the worker is known to have run without a notice."""
    last_time = history.last_record_times[worker.process]
    last_event = history.process_events[worker.process][-1]
    if last_event.kind != "read" or last_event.end < math.inf:
        return last_time
    # It was killed in a read. Losing the agent's disk also ends a job.
    faults = history.list_faults(last_time, math.inf, ("erase", "rollback"), history.get_agent(worker.site))
    times = [status.start for status in history.job_statuses.get(worker.job, ()) if status.state == "running"]
    return min(history.find_kill_time(worker), max([last_time, *times]), *(fault.start for fault in faults))


def _find_shortfall_time(history, worker, rate, window, fraction):
    """Return the end of the first window with less than `fraction` of `rate`, and waits for the rest of the time."""
    reads = [event for event in history.process_events[worker.process] if event.kind == "read"]
    end = _find_end(history, worker)
    if not reads or end - reads[0].start <= window:
        return None
    times, wait_totals, byte_totals = [], [0.0], [0]
    for read in reads:
        read_end = max(read.start, min(read.end, end))
        times += [min(read.start + history.scenario.round_trip, read_end), read_end]
        wait_totals += [wait_totals[-1], wait_totals[-1] + times[-1] - times[-2]]
        byte_totals.append(byte_totals[-1] + (int(read.digests[0].partition(":")[0]) if read.digests else 0))
    ends = np.arange(reads[0].start + window, end, TIME_STEP)
    bounds = np.stack([ends - window, ends])
    waits = np.diff(np.interp(bounds, times, wait_totals[1:]), axis=0)[0]
    byte_counts = np.diff(np.array(byte_totals)[np.searchsorted(times[1::2], bounds)], axis=0)[0]
    deficits = np.minimum(fraction * window - byte_counts / rate, waits - (1 - fraction) * window)
    if not (deficits > MEASUREMENT_MARGIN).any():
        return None
    index = np.argmax(deficits > MEASUREMENT_MARGIN)
    return float(ends[index])


def _find_notice_time(history, worker, include_reductions=False):
    """Return when the first of the job's concurrent workers got a notice, or else when this one ended."""
    times = [_find_end(history, worker)]
    for other in history.workers.values():
        for event in history.process_events[other.process] if other.job == worker.job else ():
            is_notice = event.kind == "notice" and (include_reductions or not event.is_reduction)
            if (is_notice or event.error == "ReservationRevokedError") and event.end >= worker.start:
                times.append(event.end)
    return min(times)


def _list_reduced_rates(history, worker):
    statuses = history.job_statuses.get(worker.job, ())
    return [notice["rate"] for status in statuses for notice in status.notices if notice["kind"] == "rate_reduced"]


def list_starved_workers(history):
    """Return (worker, time at which it was starved) pairs."""
    pairs = []
    for worker in history.workers.values():
        rate = min([worker.rate, *_list_reduced_rates(history, worker)])
        if time := _find_shortfall_time(history, worker, rate, STARVATION_WINDOW, STARVATION_FRACTION):
            pairs.append((worker, time))
    return pairs


def check_starvation(history):
    for worker, time in list_starved_workers(history):
        notice_time = _find_notice_time(history, worker)
        if notice_time > time + NOTICE_DELAY:
            description = f"the worker was starved in this window, and had no notice {notice_time - time:.1f} s later"
            yield Violation("starved_without_notice", description, Event(worker, start=time - 10, end=time))


def check_shortfalls(history):
    for worker in history.workers.values():
        time = _find_shortfall_time(history, worker, worker.rate, SHORTFALL_WINDOW, SHORTFALL_FRACTION)
        if time is None or _list_reduced_rates(history, worker):
            continue
        if _find_notice_time(history, worker, include_reductions=True) > time + NOTICE_DELAY:
            description = "the worker got less than 90% of its rate in this window, and no notice"
            yield Violation("shortfall_without_notice", description, Event(worker, start=time - 60, end=time))
