"""Promise 2: an acknowledged output is on disk at two sites, and is what every later operation sees.

Each output name is checked as a register. A refused change has no effect. One that failed otherwise, or was
abandoned, may take effect later, but not after a change that started after its end.
"""

import math
from collections import Counter, defaultdict
from fnmatch import fnmatchcase

from tests.history.checks.disks import list_complete_sites
from tests.history.checks.history import CLOCK_TOLERANCE, Violation, group_by
from tests.history.content import HEADER_SIZE, compute_expected_digest, compute_expected_metadata, get_size
from tests.history.fault_schedule import DISK_LOSS_KINDS
from tests.history.record import Event
from tests.history.scenario import APPEND_DIRECTORY, DIGESTS_PREFIX, OUTPUT_DIRECTORY

WRITEBACK_TIME = 60.0
"""A power loss can drop unsynced writes of at most this age."""
OBSERVER_START_TIME = 0.5
LEASE_RENEWAL_INTERVAL, LEASE_LIFETIME = 2.0, 300.0


def _list_moves_aside(history):
    """Return the renames by which a later attempt of a job may have moved what its workers had saved."""
    moves = []
    for write in history.list_events("write"):
        if worker := history.workers.get(write.process):
            last_attempt = max((status.attempt for status in history.job_statuses.get(worker.job, ())), default=0)
            name = write.path.removeprefix(f"{OUTPUT_DIRECTORY}/{worker.job}/")
            for attempt in range(last_attempt):
                path = f"{OUTPUT_DIRECTORY}/earlier-attempts/{worker.job}/{attempt}/{name}"
                moves.append(Event(write, kind="rename", path=path, old_path=write.path, error="unacknowledged"))
    return moves


def _is_refused(history, change):
    """XRootD's client repeats a removal after a lost connection, so its first request may have taken effect."""
    if (change.kind, change.interface) == ("remove", "xroot") and history.has_lost_gateway(change):
        return False
    return change.error in ("PathExistsError", "FileNotFoundError")


def list_changes(history):
    """Return the writes and removals of each path. The state `completed` acknowledges the matches of `--output`."""
    changes = history.list_events("write", "remove", "rename", "archive") + _list_moves_aside(history)
    changes = [each for each in changes if not _is_refused(history, each)]
    changes += [Event(each, path=each.old_path, version=None) for each in changes if each.kind == "rename"]
    for outputs in group_by(history.list_events("job_output"), "path").values():
        for output in outputs:
            status = history.find_final_status(output.job)
            is_acknowledged = output is outputs[-1] and status and status.state == "completed"
            changes.append(Event(output, end=status.end) if is_acknowledged else Event(output, error="unacknowledged"))
    return group_by(changes, "path")


def _list_observations(history, changes):
    """Return what clients saw of each path. An observation without `digest` and `metadata` saw no file."""
    observations = defaultdict(list)
    for event in history.list_events("read", "stat"):
        if event.path.startswith(OUTPUT_DIRECTORY) and (event.has_succeeded or event.error == "FileNotFoundError"):
            observations[event.path].append(Event(event, digest=event.digests and event.digests[0]))
    for listing in history.list_events("list"):
        if listing.has_succeeded:
            for path in {*listing.entries, *(path for path in changes if path.startswith(f"{listing.path}/"))}:
                metadata, is_complete = listing.entries.get(path, (None, None))
                fields = {"path": path, "entries": None, "metadata": metadata, "is_complete": is_complete}
                observations[path].append(Event(listing, **fields))
    return observations


def _matches_change(observation, change):
    value = observation.digest or observation.metadata
    if value is None or change.version is None:
        return value is None and change.version is None
    if not value.startswith((f"{get_size(change.version)}:", "*:")):
        return False
    if observation.digest:
        return value == compute_expected_digest(change.version)
    has_same_state = observation.is_complete in (None, not change.is_partial)
    return has_same_state and fnmatchcase(compute_expected_metadata(change.version), value)


def _is_acknowledged_before(change, observation, scenario):
    """Times from one clock need no tolerance."""
    has_same_clock = scenario.has_one_clock or change.process == observation.process
    return has_same_clock and change.has_succeeded and change.end < observation.start


def _check_register(changes, observations, scenario):
    changes = [Event(kind="initial state", start=-math.inf, end=-math.inf), *changes]
    # The time by which each change had certainly taken effect: its acknowledgement, or its first observation.
    effect_times = [change.end if change.has_succeeded else math.inf for change in changes]
    starts = [change.start - CLOCK_TOLERANCE for change in changes]
    candidate_lists = []
    for observation in observations:
        end = observation.end
        indexes = [i for i, change in enumerate(changes) if starts[i] <= end and _matches_change(observation, change)]
        candidate_lists.append(indexes)
        if len(indexes) == 1:
            effect_times[indexes[0]] = min(effect_times[indexes[0]], end)
    for observation, indexes in zip(observations, candidate_lists, strict=True):
        if not indexes:
            yield Violation("unwritten_output", "no close() or fsync() saved this content in this state", observation)
            continue
        latest_time = max(min(effect_times[index], changes[index].end) for index in indexes)
        limit = observation.start - CLOCK_TOLERANCE
        newer = [
            i
            for i, start in enumerate(starts)
            if start > latest_time
            and (effect_times[i] < limit or _is_acknowledged_before(changes[i], observation, scenario))
        ]
        if newer:
            change, effect_time = changes[newer[0]], effect_times[newer[0]] - scenario.start
            rule = "stale_output" if observation.digest or observation.metadata else "missing_output"
            rule = "late_change" if all(changes[index].error for index in indexes) else rule
            description = f"the {change.kind} of {change.version or change.path} took effect by {effect_time:.2f} s"
            yield Violation(rule, description, observation)


def check_observations(history):
    changes = list_changes(history)
    for path, observations in _list_observations(history, changes).items():
        # `check_results` and `check_appends` cover the others.
        if f"/{DIGESTS_PREFIX}" not in path and not path.startswith(APPEND_DIRECTORY):
            yield from _check_register(changes.get(path, []), observations, history.scenario)


def check_appends(history):
    appends = group_by(history.list_events("append"), "path")
    for read in [read for read in history.list_events("read_lines") if read.has_succeeded]:
        started = [each for each in appends[read.path] if each.start < read.end + CLOCK_TOLERANCE]
        acknowledged = [each for each in started if each.has_succeeded and each.end < read.start - CLOCK_TOLERANCE]
        if lines := {each.line for each in acknowledged} - {*read.lines}:
            yield Violation("lost_append", f"it lacks the acknowledged lines {sorted(lines)}", read)
        if lines := Counter(read.lines) - Counter(each.line for each in started):
            yield Violation("repeated_append", f"it has the surplus lines {sorted(lines)}", read)


def check_incomplete_outputs(history):
    for read in history.list_events("read_incomplete"):
        if read.has_succeeded:
            yield Violation("unrequested_incomplete_output", "the reader had default settings", read)


def check_exclusive_creation(history):
    for writes in group_by([write for write in history.list_events("write") if write.is_exclusive], "path").values():
        if sum(write.has_succeeded for write in writes) > 1:
            yield Violation("replaced_exclusive_output", "two creations with mode xb were acknowledged", writes[-1])
        elif all(write.error == "PathExistsError" for write in writes):
            yield Violation("false_conflict", "every creation of a new name was refused as existing", writes[-1])


def _may_be_replaced(write, changes, time):
    return any(
        other is not write
        and other["start"] <= time
        and other.get("end", other["start"] + 60) >= write["start"] - CLOCK_TOLERANCE
        for other in changes
    )


def _list_labelled_writes(changes):
    return [each for each in changes if each.version and each.has_succeeded and get_size(each.version) >= HEADER_SIZE]


def _find_too_few_sites(history, write, changes, time):
    """Return the sites with a copy at `time`, unless there are two or another event explains the missing one."""
    blocks = history.disks.list_blocks(write.version, time - CLOCK_TOLERANCE, time + CLOCK_TOLERANCE)
    if len(sites := list_complete_sites(write.version, blocks)) >= 2:
        return None
    # A copy can disappear before the observer's next scan.
    scan_end = history.disks.find_scan_end(time)
    damaged_sites = {
        target.split("-")[1]
        for fault in history.list_faults(write.start, scan_end, DISK_LOSS_KINDS)
        for target in fault.targets
        if target.startswith("server-")
    }
    return None if len({*sites, *damaged_sites}) >= 2 or _may_be_replaced(write, changes, scan_end) else sites


def check_acknowledged_copies(history):
    """The check after a power loss shows a missing fsync at one site, which a repair would soon hide from readers."""
    power_losses = history.list_faults(-math.inf, math.inf, ("power-loss",))
    for changes in list_changes(history).values():
        for write in _list_labelled_writes(changes):
            if (sites := _find_too_few_sites(history, write, changes, write.end)) is not None:
                yield Violation("too_few_copies", f"at the acknowledgement, only {sites} had a copy on disk", write)
            for fault in [fault for fault in power_losses if 0 < fault.applied_at - write.end < WRITEBACK_TIME]:
                if (sites := _find_too_few_sites(history, write, changes, fault.end + OBSERVER_START_TIME)) is not None:
                    yield Violation("unsynced_copy", f"after a power loss, only {sites} had a copy on disk", write)
                    break


def check_isolated_sites(history):
    for fault in history.list_faults(-math.inf, math.inf, ("partition",)):
        for site in history.scenario.slots:
            members = set(history.scenario.list_processes(site=site))
            sides = [set(fault.targets), set(fault.other_side)]
            if members in sides and history.scenario.processes.keys() - members in sides:
                for write in history.list_events("write"):
                    is_inside = fault.applied_at < write.start and write.end < (fault.undone_at or fault.end)
                    if write.site == site and write.has_succeeded and is_inside:
                        yield Violation("isolated_acknowledgement", f"{site} was cut off from all other sites", write)


def _may_be_leased(history, write, time):
    """A reader that is killed, or turns to another agent, does not release the lease that it has renewed."""
    for read in history.list_events("read"):
        if read.path == write.path and read.digests in (None, [compute_expected_digest(write.version)]):
            end = min(read.end, history.find_kill_time(read))
            is_renewed = end > read.start + LEASE_RENEWAL_INTERVAL or end < read.end
            if is_renewed and time < end + LEASE_LIFETIME + 10 and history.list_faults(read.start, end):
                return True
    return False


def check_final_disks(history):
    """After recovery, the listed outputs are at two sites again, and all other versions have been collected."""
    audits = {frozenset(audit.failed_servers or ()): audit for audit in history.list_events("disk_audit")}
    for failed_servers, audit in audits.items():
        listings = [each for each in history.list_events("list") if each.path == OUTPUT_DIRECTORY and not each.error]
        for listing in [each for each in listings if each.end <= audit.start][-1:]:
            writes = history.list_events("write", "job_output", "abort", "rename") + _list_moves_aside(history)
            listed_versions = set()
            archived = {each.destination for each in history.list_events("archive")}
            for write in writes:
                metadata, is_complete = listing.entries.get(write.path, (None, None))
                if _matches_change(Event(metadata=metadata, is_complete=is_complete), write):
                    listed_versions.add(write.version)
            for write in [write for write in writes if get_size(write.version) >= HEADER_SIZE]:
                blocks = history.disks.list_blocks(write.version, audit.start, audit.start)
                blocks = [block for block in blocks if block.server not in failed_servers]
                if write.version in listed_versions:
                    if len(sites := list_complete_sites(write.version, blocks)) < 2:
                        yield Violation("not_rebuilt", f"after recovery, only {sites} have an intact copy", write)
                elif blocks and write.version not in archived and not _may_be_leased(history, write, audit.start):
                    servers = sorted({block.server for block in blocks})
                    yield Violation("not_collected", f"{servers} still store a version without a name", write)
