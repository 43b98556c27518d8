"""What a job's workers are told about their reservation, and the credentials that go with it."""

import functools
import time

from msgspec.structs import replace

from costage.agent.compute.tracker import JobTracker
from costage.agent.wakeups import Wakeups
from costage.model.config import ClusterConfig
from costage.model.identity import Identity
from costage.model.jobs import Job, JobKind, JobPlan, JobState, JobStatus, Notice, NoticeKind, compute_reserved_rate
from costage.model.paths import is_output_path
from costage.model.records import FileInfo, Server
from costage.model.state import Change, ClusterState
from costage.model.striping.geometry import Layout
from costage.protocol.api.worker_api import Reservation
from costage.protocol.auth.capabilities import Claims, RequestClass

CAPABILITY_LIFETIME = 3600.0
# Capabilities issued within one step are equal, so a client need not authenticate again after each lookup.
_EXPIRY_STEP = 600.0
_VERSIONS_PER_SEQUENCE = 256
_LINK_PAYLOAD_FRACTION = 0.94
_MIN_START_RATE_FACTOR = 1.25
"""A job needs more than its reserved rate to build up its read-ahead."""

_OUTSIDE_DATASET_CODE = "outside_dataset"


class Reservations:
    def __init__(self, config: ClusterConfig, state: ClusterState, tracker: JobTracker) -> None:
        self.wakeups = Wakeups()
        """By job id."""
        self._config = config
        self._state = state
        self._tracker = tracker
        self._initial_sequence = state.sequence
        self._job_sequences: dict[int, int] = {}
        self._site_sequences: dict[str, int] = {}
        """The latest deltas that changed a job's plan or state, and a site's servers or layouts."""
        self._get_file_ids = functools.lru_cache(256)(self._build_file_ids)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        match record := new or old:
            case Job() if old and new:
                self._get_file_ids.cache_clear()
            case JobStatus() if new is None:
                self._job_sequences.pop(record.job_id, None)
            case JobStatus() if isinstance(old, JobStatus) and old.state is record.state:
                if (old.notices, old.attempt, old.retry_id) != (record.notices, record.attempt, record.retry_id):
                    self.wakeups.notify_key(record.job_id)
            case JobPlan() if isinstance(old, JobPlan) and new and not self._affects_readers(old, record):
                pass
            case JobPlan() | JobStatus():
                self._job_sequences[record.job_id] = self._state.sequence
                self.wakeups.notify_key(record.job_id)
            case Layout() | Server():
                self._site_sequences[record.site] = self._state.sequence
                self.wakeups.notify_all()

    def _affects_readers(self, old: JobPlan, new: JobPlan) -> bool:
        """A job books less after each of its last tasks, and all its readers would locate again each time."""
        job = self._state.jobs.get(new.job_id)
        if not (job and job.spec.files_per_task and old.source_rates.keys() == new.source_rates.keys()):
            return True
        names = ("source_rates", "disk_counts", "estimated_start", "start_deadline")
        return replace(old, **{name: getattr(new, name) for name in names}) != new

    def _build_file_ids(self, job_id: int, submitted_at: float) -> frozenset[int]:
        return frozenset(self._state.jobs[job_id].file_ids)

    def report_unreserved_file(self, identity: Identity, file: FileInfo) -> None:
        """Give a job one notice if it opens archive files that are in none of its datasets."""
        job = self.find_job(identity)
        if not job or job.spec.kind is not JobKind.COMPUTE or job.has_empty_input or is_output_path(file.path):
            return
        codes = (notice.reason_code for notice in self._tracker.list_notices(job.job_id))
        if file.file_id not in self.get_dataset(identity) and _OUTSIDE_DATASET_CODE not in codes:
            text = f"it reads {file.path}, which is outside its datasets: stage and reserve it with --secondary"
            self._tracker.handle_notice(job.job_id, Notice(NoticeKind.WARNING, _OUTSIDE_DATASET_CODE, text, job.rate))

    def find_job(self, identity: Identity) -> Job | None:
        job = self._state.jobs.get(identity.job_id or 0)
        return job if job and job.user == identity.user else None

    def get_dataset(self, identity: Identity) -> frozenset[int]:
        """Return the file ids of the job that `identity` belongs to."""
        job = self.find_job(identity)
        return self._get_file_ids(job.job_id, job.submitted_at) if job else frozenset()

    def build_reservation(self, job: Job) -> Reservation:
        plan, notices = self._state.job_plans.get(job.job_id), self._tracker.list_notices(job.job_id)
        sequences = [self._initial_sequence, self._job_sequences.get(job.job_id, 0)]
        rate = round_trip = 0.0
        if plan and self._state.job_statuses[job.job_id].state is JobState.RUNNING:
            rate = compute_reserved_rate(plan.rate, notices)
            sequences += (self._site_sequences.get(site, 0) for site in (plan.site, *plan.source_rates))
            links = (self._config.get_link(plan.site, site) for site in plan.source_rates)
            round_trip = max((link.round_trip for link in links if link), default=0.0)
        version = max(sequences) * _VERSIONS_PER_SEQUENCE + len(notices)
        return Reservation(version, rate, job.worker_count, round_trip, job.spec.on_revoke, notices)

    def list_link_shares(self, identity: Identity) -> dict[str, tuple[float, float]]:
        """Return `Locations.link_shares` for the job of `identity`. Tasks start at different times, and need none."""
        job, state, shares = self.find_job(identity), self._state, {}
        if job is None or job.spec.files_per_task or (plan := state.job_plans.get(job.job_id)) is None:
            return {}
        for source, rate in plan.source_rates.items():
            if rate and plan.rate and source != plan.site and (link := self._config.get_link(plan.site, source)):
                other_rate = sum(
                    other.source_rates.get(source, 0.0)
                    for other in state.job_plans.values()
                    if other.site == plan.site
                    and other is not plan
                    and state.job_statuses[other.job_id].state is JobState.RUNNING
                )
                free_rate = max(_LINK_PAYLOAD_FRACTION * link.rate - other_rate, _MIN_START_RATE_FACTOR * rate)
                shares[source] = free_rate, min(rate / plan.rate, job.worker_count)
        return shares

    def build_read_claims(self, identity: Identity) -> Claims:
        expires_at = time.time() // _EXPIRY_STEP * _EXPIRY_STEP + CAPABILITY_LIFETIME
        job = self.find_job(identity)
        if job is None or not self.build_reservation(job).rate:
            return Claims(identity.user, expires_at)
        plan = self._state.job_plans[job.job_id]
        order, total_rate = plan.admission_order, plan.rate * job.worker_count * plan.link_factor
        return Claims(identity.user, expires_at, RequestClass.RESERVED_READ, job.job_id, order, total_rate)
