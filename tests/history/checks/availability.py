"""Promise 5: faults delay reads, but never fail them. No client of the load passes a timeout."""

import itertools
import math

from tests.history.checks.disks import list_complete_sites
from tests.history.checks.durability import list_changes
from tests.history.checks.history import CLOCK_TOLERANCE, Violation
from tests.history.content import is_fully_labelled
from tests.history.fault_schedule import DISK_LOSS_KINDS
from tests.history.record import Event
from tests.history.scenario import CORRUPT_PATH, OUTPUT_DIRECTORY, compute_link_rate

MAX_DELAY = 30
"""The seconds for which a read may stay blocked while a disk copy is reachable."""
MIN_LEASE_TIME = 10.0
"""During a fault, an open output that is replaced stays readable for at least this long."""
ELECTION_TIME = 5.0
"""After a fault, etcd and the brokers have leaders again within this time."""
PUBLICATION_TIME = 5.0
"""A copy that was completed less than this long before a fault may be unknown to the reader's agent."""


def _follows_cancellation(history, read):
    """A job's token ends with the job, so a worker's read is refused once a client has cancelled it."""
    worker = history.workers.get(read.process)
    is_refused = read.error == "AuthenticationError" and "the job is cancelled" in (read.message or "")
    if not (worker and (is_refused or (read.interface, read.error) == ("mount", "PermissionError"))):
        return False
    # The cancellation must have taken effect, and no retry may have followed it.
    if [status.state for status in history.job_statuses.get(worker.job, ())][-1:] != ["cancelled"]:
        return False
    return any(event.job == worker.job and event.start < read.end for event in history.list_events("cancel"))


def _follows_restore(history, read):
    """A restore fails the unfinished jobs, which ends their tokens."""
    is_refused = read.error == "AuthenticationError" or (read.interface, read.error) == ("mount", "PermissionError")
    return is_refused and history.is_ended_by_restore(read)


def follows_token_end(history, event):
    return _follows_cancellation(history, event) or _follows_restore(history, event)


def check_read_errors(history):
    changes = list_changes(history)
    for read in history.list_events("read"):
        if read.error is None or (read.error == "ReservationRevokedError" and read.process in history.workers):
            continue
        if follows_token_end(history, read):
            continue
        # Commands, the mount and HTTPS have no exception classes.
        error = read.error if read.interface in ("python", "fsspec") or read.error == "FileNotFoundError" else None
        if read.path == CORRUPT_PATH and error in (None, "IntegrityError"):
            continue
        if read.path.startswith(OUTPUT_DIRECTORY):
            is_replaced = any(
                change.start < read.end and (change.error or change.end > read.start - CLOCK_TOLERANCE)
                for change in changes[read.path]
            )
            has_lost_lease = read.end - read.start > MIN_LEASE_TIME and history.list_failures(read.start, read.end)
            if error == "FileNotFoundError" or (
                error in (None, "ConflictError", "VersionConflictError") and is_replaced and has_lost_lease
            ):
                continue
        if read.error == "CostageTimeoutError" or not history.has_lost_host(read):
            yield Violation("failed_read", "the read had no timeout, and a copy existed", read)


def _has_detour(scenario, fault, faults):
    """Return whether `fault` cuts only the link between two sites, while a third site's servers have no fault."""
    sides = [{scenario.processes[name]["site"] for name in side} for side in (fault.targets, fault.other_side)]
    if list(map(len, sides)) != [1, 1] or sides[0] == sides[1]:
        return False
    impaired = {name for other in faults if other is not fault for name in (*other.targets, *other.other_side)}
    third_sites = scenario.slots.keys() - sides[0] - sides[1]
    return any(impaired.isdisjoint(scenario.list_processes("blockserver", site)) for site in third_sites)


def _list_outages(history, start, end):
    faults = history.list_faults(start, end)
    return [each for each in faults if each.fault != "partition" or not _has_detour(history.scenario, each, faults)]


def _find_commit_time(history, time):
    """Return the latest time up to `time` at which a write committed, or no fault could have prevented a commit."""
    commits = [write.start for write in history.list_events("write") if write.has_succeeded and write.end <= time]
    # A chain of faults can keep etcd without a quorum.
    while starts := [each.start for each in _list_outages(history, time - ELECTION_TIME, time) if each.start < time]:
        time = min(starts)
    return max([time, *commits])


def _is_copy_reachable(history, read, time):
    clients = [history.get_agent(read.site)] + [f"gateway-{read.site}"] * (read.interface in ("https", "xroot"))
    faults = _list_outages(history, time, time)
    unreachable = set()
    for fault, client in itertools.product(faults, clients):
        if not fault.other_side or client in fault.other_side:
            unreachable.update(fault.targets)
        elif client in fault.targets:
            unreachable.update(fault.other_side)
    if unreachable >= set(history.scenario.list_processes("agent")) or unreachable & set(clients[1:]):
        return False
    # The current version of an output is known only to a quorum of etcd and the broker.
    control_processes = {name for role in ("etcd", "broker") for name in history.scenario.list_processes(role)}
    if read.path.startswith(OUTPUT_DIRECTORY) and len(unreachable & control_processes) > 1:
        return False
    known_time = min([_find_commit_time(history, time), *(fault.start for fault in faults)]) - PUBLICATION_TIME
    names = [read.path]
    if read.path.startswith(OUTPUT_DIRECTORY):
        names = [write.version for write in history.list_events("write", "job_output") if write["path"] == read.path]
    damaged = {name for fault in history.list_faults(-math.inf, time, DISK_LOSS_KINDS) for name in fault.targets}
    impaired_sites = {name.split("-")[1] for name in unreachable | damaged if name.startswith("server-")}
    for name in names:
        blocks = [block for block in history.disks.list_blocks(name, time, time) if block.seen_at <= known_time]
        sites = list_complete_sites(name, [block for block in blocks if block.server not in unreachable])
        # A last block that is too short for a label can be on any server of the site.
        if any(is_fully_labelled(name) or site not in impaired_sites for site in sites):
            return True
    return False


def check_read_delays(history):
    for read in history.list_events("read"):
        end = read.end
        if end == math.inf:
            worker = history.workers.get(read.process)
            if worker and not worker.is_external:
                continue  # The job's end stops its workers, and promise 3 limits their waits.
            if (end := history.find_kill_time(read)) == math.inf:
                yield Violation("blocked_read", "the read did not return after all faults had ended", read)
                continue
        reachable_count, file_reads = 0, [Event(read, path=path) for path in read.paths or [read.path]]
        size = sum(int(digest.partition(":")[0]) for digest in read.digests or ())
        max_delay = MAX_DELAY + int(size / compute_link_rate(history.scenario.file_size))
        for second in range(int(end - read.start)) if end - read.start > max_delay else ():
            is_reachable = all(_is_copy_reachable(history, each, read.start + second) for each in file_reads)
            reachable_count = reachable_count + 1 if is_reachable else 0
            if reachable_count > max_delay:
                yield Violation("delayed_read", f"a disk copy was reachable for {max_delay} s of the wait", read)
                break
