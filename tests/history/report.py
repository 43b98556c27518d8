"""The counts and violations of a history, as text."""

from collections import Counter, defaultdict

from tests.history.checks import find_violations
from tests.history.checks.rates import list_starved_workers
from tests.history.checks.recalls import list_repeated_passes
from tests.history.content import get_size

MAX_EXAMPLE_COUNT = 4


def format_counts(values):
    counts = Counter(values)
    return f"{counts.total()} ({', '.join(f'{name} {count}' for name, count in counts.most_common())})"


def list_remote_plans(history):
    """Return "mixed" or "remote" for each job that ran with a source at another site."""
    return {
        job_id: "mixed" if status.site in status.sources else "remote"
        for job_id, statuses in history.job_statuses.items()
        for status in statuses
        if status.state == "running" and {*status.sources} - {status.site}
    }.values()


def summarize_history(history):
    reads = [read for read in history.list_events("read") if read.has_succeeded]
    writes = [write for write in history.list_events("write") if write.has_succeeded]
    output_sizes = [get_size(write.version) for write in writes]
    power_losses = [fault.applied_at for fault in history.faults if fault.fault == "power-loss"]
    # Each affected host records a scheduled fault.
    distinct_faults = {(fault.fault, fault.offset or fault.start) for fault in history.faults}
    return {
        "seed, duration": f"{history.scenario.seed}, {history.scenario.duration:g} s",
        "further load for late faults": f"{history.scenario.delay:.0f} s",
        "faults": format_counts(kind for kind, _ in distinct_faults),
        "disks erased after a drain": len(history.list_events("drained")),
        "reads": format_counts(read.interface for read in reads),
        "bytes read": f"{sum(int(digest.partition(':')[0]) for read in reads for digest in read.digests):,}",
        "longest read": f"{max((read.end - read.start for read in reads), default=0):.1f} s",
        "acknowledged writes": format_counts(write.interface or "fsync" for write in writes),
        "of these, within 1 s before a power loss": sum(
            any(0 <= time - write.end <= 1 for time in power_losses) for write in writes
        ),
        "of these, copies": sum(bool(write.source) for write in writes),
        "bytes saved": f"{sum(output_sizes):,}, at most {max(output_sizes, default=0):,} in one output",
        "stats and listings": format_counts(event.interface for event in history.list_events("stat", "list")),
        "jobs": format_counts(statuses[-1].state for statuses in history.job_statuses.values()),
        "of these, run with remote reads": format_counts(list_remote_plans(history)),
        "of these, with --files-per-task": sum(
            bool(each.has_succeeded and each.options.get("files_per_task")) for each in history.list_events("submit")
        ),
        "starved workers": len(list_starved_workers(history)),
        "tape passes": sum(map(len, history.tape_passes.values())),
        "of these, repeats within the window": len(list_repeated_passes(history)),
        "errors": format_counts(f"{event.kind}:{event.error}" for event in history.events if event.error),
    }


def print_report(history):
    """Return the exit status: 1 if there is a violation."""
    for name, value in summarize_history(history).items():
        print(f"{name}: {value}")
    groups = defaultdict(list)
    for promise, violation in find_violations(history):
        groups[promise, violation.rule].append(violation)
    origin = history.scenario.start
    for (promise, rule), violations in groups.items():
        print(f"\nVIOLATION of {promise}: {rule}, {len(violations)} times")
        for _, description, event in violations[:: -(-len(violations) // MAX_EXAMPLE_COUNT)]:
            fields = {name: value for name, value in event.items() if name not in ("start", "end")}
            print(f"  {event.start - origin:.2f} to {event.end - origin:.2f} s: {description}\n    {fields!s:.900}")
            faults = [
                f"{fault.fault} {' '.join(fault.arguments)} ({fault.start - origin:.1f} to {fault.end - origin:.1f})"
                for fault in history.list_faults(event.start - 10, event.end)
            ]
            print(f"    faults: {'; '.join(faults):.600}")
    print(f"violations: {sum(map(len, groups.values()))}")
    return int(bool(groups))
