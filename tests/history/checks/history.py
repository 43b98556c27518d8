"""A recorded run, with the indexes that several checks need."""

import math
from collections import defaultdict, namedtuple
from datetime import datetime
from functools import cached_property

from tests.history.checks.disks import Disks
from tests.history.record import Event, load_events, read_json_lines
from tests.history.scenario import Scenario

CLOCK_TOLERANCE = 0.1
"""The largest difference between the clocks of two hosts, in seconds."""
RECOVERY_TIME = 20.0
"""How long after its undo a fault still explains an unavailable control service."""
LAUNCH_TIME = 2.0
"""The time from the creation of a job's directory to its workers' first records."""
FINAL_STATES = ("completed", "failed", "refused", "revoked", "cancelled")

Violation = namedtuple("Violation", "rule description event")


def group_by(events, field):
    groups = defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups


class History:
    def __init__(self, scenario, events, tape_reads=(), log_entries=()):
        self.scenario = scenario
        self.events = events
        self.tape_reads = tape_reads
        self.log_entries = log_entries
        """The services' warnings and errors."""
        self._events_by_kind = group_by(events, "kind")
        # A backup or a drain explains no error and no delay.
        faults = [fault for fault in self.list_events("fault") if fault.fault not in ("backup", "drain")]
        self.faults = [fault for fault in faults if fault.applied_at or not fault.error]

    @classmethod
    def load(cls, directory):
        tape_events = [Event(line) for path in directory.glob("logs/tape.jsonl") for line in read_json_lines(path)]
        log_entries = []
        for path in directory.glob("logs/*.log"):
            for line in read_json_lines(path):
                if "process" in line and line.get("level") != "info":
                    time = datetime.fromisoformat(line.pop("time")).timestamp()
                    log_entries.append(Event(line, start=time, end=time))
        tape_reads = [event for event in tape_events if event.event == "read"]
        return cls(Scenario.load(directory), load_events(directory), tape_reads, log_entries)

    def list_events(self, *kinds):
        return [event for kind in kinds for event in self._events_by_kind[kind]]

    def list_faults(self, start, end, kinds=None, target=None):
        """Return the faults that overlap the interval."""
        return [
            fault
            for fault in self.faults
            if fault["start"] <= end + CLOCK_TOLERANCE
            and fault.end >= start - CLOCK_TOLERANCE
            and (kinds is None or fault.fault in kinds)
            and (target is None or target in fault.targets)
        ]

    def list_failures(self, start, end):
        """Return the overlapping faults other than restores, which explain only their documented effects."""
        return [fault for fault in self.list_faults(start, end) if fault.fault != "restore"]

    def list_replays(self, start, end):
        """Return the overlapping restores that follow a loss of all control state. Any other changes nothing."""
        return [fault for fault in self.list_faults(start, end, ("restore",)) if fault.arguments or fault.targets]

    def may_lack_broker(self, start, end):
        return bool(self.list_failures(start - RECOVERY_TIME, end))

    def get_agent(self, site):
        """Clients and workers run on the host of their site's agent."""
        return self.scenario.list_processes("agent", site)[0]

    @cached_property
    def process_events(self):
        return group_by(self.events, "process")

    @cached_property
    def last_record_times(self):
        return {
            process: max(event.get("end", event.start) for event in events)
            for process, events in self.process_events.items()
        }

    @cached_property
    def workers(self):
        return {worker.process: worker for worker in self.list_events("worker")}

    def find_kill_time(self, event):
        """Return when a fault killed the process of an unfinished operation, or inf."""
        last_time = self.last_record_times[event.process]
        faults = self.list_faults(last_time, math.inf, ("destroy", "power-loss"), self.get_agent(event.site))
        first_time = self.process_events[event.process][0].start
        return min((fault.start for fault in faults if (fault.applied_at or fault.end) > first_time), default=math.inf)

    def has_lost_gateway(self, event):
        return bool(self.list_faults(event.start, event.end, ("kill", "rollback"), f"gateway-{event.site}"))

    def has_lost_host(self, event):
        """Return whether the caller's own host failed. A worker's directory and token are on its agent's disk."""
        worker = self.workers.get(event.process)
        if worker and not worker.is_external and event.error not in ("IntegrityError", "ProtocolError"):
            agent = self.get_agent(event.site)
            if self.list_faults(worker.start - LAUNCH_TIME, event.end, ("erase", "rollback"), agent):
                return True
        is_disconnected = event.error == "GatewayError" and not event.message[:3].isdecimal()
        if is_disconnected and self.has_lost_gateway(event):
            return True  # An HTTP client has to repeat a request whose connection broke.
        return self.find_kill_time(event) <= event.end

    @cached_property
    def job_statuses(self):
        """Each status that a client received, by job id and in the order of receipt."""
        statuses = [
            Event(status, start=event.start, end=event.end, process=event.process)
            for event in self.list_events("status", "list_jobs")
            if event.has_succeeded
            for status in ([event.status] if event.status else event.statuses)
        ]
        return dict(group_by(sorted(statuses, key=lambda status: status.end), "id"))

    def is_restored_status(self, status):
        """Return whether a replay may have failed the job: it was submitted before the loss, and not seen to end."""
        attempt = [each for each in self.job_statuses[status.id] if each.attempt == status.attempt]
        ends = [each for each in attempt if each.state in FINAL_STATES and each.end < status.start]
        if status.reason_code != "restored" or any(each.reason_code != "restored" for each in ends):
            return False
        submitted_at = min(each.start for each in self.list_events("submit", "reserve") if each.name == status.name)
        return any(
            submitted_at < min(each.end for each in self._list_erasures(replay) or [replay])
            for replay in self.list_replays(-math.inf, status.end)
        )

    def _list_erasures(self, replay):
        faults = self.list_faults(replay.start, replay.end, ("erase",))
        return [fault for fault in faults if set(self.scenario.list_processes("agent")) <= set(fault.targets)]

    def is_ended_by_restore(self, event):
        """Return whether `event` is of a worker whose job a restore has failed."""
        worker = self.workers.get(event.process)
        if not (worker and self.list_replays(worker.start - LAUNCH_TIME, event.end)):
            return False
        return any(map(self.is_restored_status, self.job_statuses.get(worker.job, ())))

    def find_final_status(self, job_id):
        return next((status for status in self.job_statuses.get(job_id, ()) if status.state in FINAL_STATES), None)

    @cached_property
    def tape_passes(self):
        """The runs of one drive's reads at consecutive offsets, by path."""
        passes = defaultdict(list)
        for read in sorted(self.tape_reads, key=lambda read: read.time):
            latest = next((each for each in reversed(passes[read.path]) if each[0].drive == read.drive), None)
            if latest and latest[-1].offset + latest[-1].length == read.offset:
                latest.append(read)
            else:
                passes[read.path].append([read])
        return passes

    @cached_property
    def disks(self):
        return Disks(self.list_events("observer_start", "piece", "scan"))
