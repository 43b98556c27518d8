"""Draw a run's drives, links, cache, slots and jobs from its raw events, and account for its gap to the bound."""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch

from benchmarks.goodput.record import RunRecord, load_record
from benchmarks.goodput.report import build_report, format_report, is_on_rate

_DRIVE_COLORS = {"streaming": "#0072b2", "seek": "#cc79a7", "mount": "#e69f00"}
_JOB_COLORS = {"queued": "#d0d0d0", "admitted": "#e69f00", "on-rate": "#009e73", "not on-rate": "#d55e00"}
_LEGEND_OPTIONS = {"loc": "upper left", "bbox_to_anchor": (1.0, 1.0), "frameon": False}


def _add_legend(axes: Axes, colors: dict[str, str]) -> None:
    axes.legend(handles=[Patch(color=color, label=label) for label, color in colors.items()], **_LEGEND_OPTIONS)


def _draw_drives(axes: Axes, record: RunRecord) -> None:
    spans = defaultdict(list)
    for event in record.tape_events:
        start = event["time"] - event["duration"] - record.start_time
        spans[event["drive"], "mount" if event["event"] == "mount" else "streaming"].append((start, event["duration"]))
        if seek_time := event.get("seek_time"):
            spans[event["drive"], "seek"].append((start - seek_time, seek_time))
    drives = sorted({drive for drive, _ in spans})
    for (drive, activity), ranges in spans.items():
        row = (drives.index(drive) - 0.4, 0.8)
        axes.broken_barh(ranges, row, facecolor=_DRIVE_COLORS[activity], antialiased=False)
    axes.set_yticks(range(len(drives)), drives)
    _add_legend(axes, _DRIVE_COLORS)


def _draw_sites(link_axes: Axes, cache_axes: Axes, slot_axes: Axes, record: RunRecord) -> None:
    times = [sample.time - record.start_time for sample in record.samples]
    for index, site in enumerate(record.workload.topology.sites):
        style = {"color": f"C{index}", "label": site.name}
        rates = [
            (end.received_sizes.get(site.name, 0) - start.received_sizes.get(site.name, 0)) / (end.time - start.time)
            for start, end in itertools.pairwise(record.samples)
        ]
        link_axes.step(times[1:], [rate / 1e6 for rate in rates], where="pre", **style)
        if capacity := sum(server.count * server.capacity for server in site.servers):
            sizes = [sample.cache_sizes.get(site.name, 0) for sample in record.samples]
            cache_axes.plot(times, [100 * size / capacity for size in sizes], **style)
        changes = [(record.start_time, 0)]
        for job, result in zip(record.workload.jobs, record.jobs, strict=True):
            for worker in result.workers if job.site == site.name else ():
                changes += [(worker.start_time, 1), (worker.end_time, -1)]
        if site.slots:
            changes.sort()
            percentages = list(itertools.accumulate(100 * change / site.slots for _, change in changes))
            slot_axes.step([time - record.start_time for time, _ in changes], percentages, where="post", **style)
    link_axes.set_ylabel("links: inbound MB/s")
    cache_axes.set(ylabel="cache: % of disks", ylim=(0, 105))
    slot_axes.set(ylabel="slots: % in use", ylim=(0, 105))
    link_axes.legend(**_LEGEND_OPTIONS)


def _draw_jobs(axes: Axes, record: RunRecord) -> None:
    for index, job in enumerate(record.jobs):
        start_time = min((worker.start_time for worker in job.workers), default=job.end_time)
        times = (job.submit_time, min(job.admit_time or start_time, start_time), start_time, job.end_time)
        phases = ("queued", "admitted", "on-rate" if is_on_rate(record.workload.jobs[index], job) else "not on-rate")
        ranges = [(start - record.start_time, end - start) for start, end in itertools.pairwise(times)]
        axes.broken_barh(ranges, (index - 0.4, 0.8), facecolors=[_JOB_COLORS[phase] for phase in phases])
    axes.set_ylabel("jobs, in arrival order")
    _add_legend(axes, _JOB_COLORS)


def _draw_faults(axes: Axes, record: RunRecord) -> None:
    kinds = sorted({fault.kind for fault in record.workload.faults})
    for fault in record.workload.faults:
        ranges = [(fault.start_time, fault.end_time - fault.start_time)]
        axes.broken_barh(ranges, (kinds.index(fault.kind) - 0.4, 0.8), facecolor="gray", edgecolor="white")
    axes.set_yticks(range(len(kinds)), [kind.replace("_", " ") for kind in kinds])


def draw_timeline(record: RunRecord) -> Figure:
    report = build_report(record)
    figure = Figure(figsize=(12, 12), layout="constrained")
    drives, links, cache, slots, jobs, faults = figure.subplots(6, sharex=True, height_ratios=(2, 2, 2, 2, 5, 1.3))
    _draw_drives(drives, record)
    _draw_sites(links, cache, slots, record)
    _draw_jobs(jobs, record)
    _draw_faults(faults, record)
    for axes in figure.axes:
        axes.axvline(report.bound.makespan, color="black", linestyle=":")
    faults.set(xlim=(0, report.makespan), xlabel=f"seconds; dotted: the least makespan ({report.bound.resource})")
    figure.suptitle(
        f"{record.system}: on-rate goodput {report.goodput / 1e6:.0f} MB/s, {report.bound_fraction:.0%} of the bound; "
        f"{report.jobs_per_hour:.0f} jobs an hour"
    )
    return figure


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.goodput.timeline", description=__doc__)
    parser.add_argument("events", type=Path)
    parser.add_argument("image", type=Path, help="the file to write, such as timeline.png")
    options = parser.parse_args()
    record = load_record(options.events)
    draw_timeline(record).savefig(options.image, dpi=90)
    print(format_report(build_report(record)))


if __name__ == "__main__":
    main()
