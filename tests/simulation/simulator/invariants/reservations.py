"""Promise 3: an admitted job gets its slots, bandwidth and cache space, or an explicit revocation."""

from collections import Counter

from costage.model.jobs import STARVATION_CODE, Job, JobKind, JobPlan, JobState, JobStatus, RevokePolicy
from costage.model.records import Replica, ReplicaState
from costage.model.tasks import count_tasks, decode_task_set
from tests.simulation.simulator.invariants import InvariantError

_CHECK_INTERVAL = 2.0


class ReservationChecker:
    def __init__(self, cluster):
        self._cluster, self._state = cluster, cluster.state
        self.worker_groups = {}
        """By job id and attempt."""
        self._overdue_keys = set()
        cluster.state.observers.append(self._observe_change)
        cluster.controller.call_periodically(_CHECK_INTERVAL, self._check_waiting_jobs)

    def check_reason(self, job, reason):
        if not any(map(str.isdigit, reason)):
            raise InvariantError("missing reason", f"the reason of job {job} has no number: {reason!r}")

    def check_submission(self, spec, view):
        job = self._state.jobs.get(view.id)
        if job is None or job.spec != spec:
            raise InvariantError("lost submission", f"the log lacks the acknowledged job {view.id}")

    def check_launch(self, group):
        key = group.attempt.job_id, group.attempt.attempt
        if self.worker_groups.setdefault(key, group) is not group:
            raise InvariantError("repeated launch", f"{group.name} has run before")
        slot_count = sum(
            len(other.attempt.share_indexes)
            for other in self.worker_groups.values()
            if other.site == group.site and other.is_running and not other.is_stopping
        )
        if slot_count > self._cluster.config.get_site(group.site).slots:
            raise InvariantError("overbooked slots", f"{slot_count} workers run at {group.site}")

    def _check_waiting_jobs(self):
        overdue_keys = set()
        if leader := self._cluster.find_leader():
            for view in self._cluster.list_unfinished_jobs():
                if view.state is JobState.QUEUED and view.reason_code != "starting":
                    self.check_reason(view.id, view.reason)
                elif view.state is JobState.ADMITTED and leader.get_leader_time() > view.start_deadline:
                    overdue_keys.add((leader.core, view.id, view.attempt))
        for _, job_id, _ in overdue_keys & self._overdue_keys:
            raise InvariantError("missed deadline", f"job {job_id} is still admitted after its start deadline")
        self._overdue_keys = overdue_keys

    def _observe_change(self, old, new):
        if isinstance(new, Job) and sum(job.spec.name == new.spec.name for job in self._state.jobs.values()) > 1:
            raise InvariantError("repeated submission", f"two jobs are named {new.spec.name}")
        if isinstance(new, JobStatus) and old and old.state is not new.state:
            self._check_transition(old, new)
        elif isinstance(new, JobPlan) and old and self._state.job_statuses[new.job_id].state is JobState.RUNNING:
            self._check_links()
        elif (
            isinstance(new, Replica) and old and (old.state, new.state) == (ReplicaState.SEALED, ReplicaState.DELETING)
        ):
            for plan in self._state.job_plans.values():
                is_active = not self._state.job_statuses[plan.job_id].state.is_final
                if is_active and (new.file_id, new.site) in self._list_sources(plan):
                    raise InvariantError("evicted input", f"job {plan.job_id} has booked {old}")

    def _list_sources(self, plan):
        file_ids = self._state.jobs[plan.job_id].file_ids
        return [(file_id, plan.remote_sources.get(file_id, plan.site)) for file_id in file_ids]

    def _check_transition(self, old, new):
        job = self._state.jobs[new.job_id]
        self._cluster.event_counts[f"{new.state} job"] += 1
        if old.state.is_final and new.retry_id == old.retry_id:
            raise InvariantError("changed result", f"job {job.job_id} went from {old.state} to {new.state}")
        if new.state is JobState.QUEUED and (
            indexes := decode_task_set(old.finished_tasks).intersection(new.worker_indexes or range(job.worker_count))
        ):
            raise InvariantError("repeated task", f"job {job.job_id} runs the finished tasks {indexes} again")
        if new.state in (JobState.REFUSED, JobState.REVOKED):
            self.check_reason(job.job_id, new.reason)
        elif new.state is JobState.FAILED and new.reason_code == "recall_failed":
            files = [file for file in self._cluster.files if file.file_id in job.file_ids]
            if not any(self._cluster.tape_error_counts.get(file.path) and file.path in new.reason for file in files):
                raise InvariantError("failed read", f"job {job.job_id} needs no corrupt file: {new.reason}")
        elif new.state is JobState.RUNNING:
            self._check_links()
            self._check_staging(job)
        elif new.state is JobState.COMPLETED and job.spec.kind is JobKind.STAGE:
            self._check_staging(job)
        elif new.state is JobState.COMPLETED and job.spec.kind is JobKind.COMPUTE:
            self._check_success(job, new)
            self._check_outputs(job)

    def _check_staging(self, job):
        for file_id, site in self._list_sources(self._state.job_plans[job.job_id]):
            replica = self._state.files.get_replica(file_id, site)
            if replica is None or replica.state is not ReplicaState.SEALED:
                raise InvariantError("unstaged input", f"job {job.job_id} starts without file {file_id} at {site}")

    def _check_links(self):
        rates = Counter()
        for plan in self._state.job_plans.values():
            if self._state.job_statuses[plan.job_id].state is JobState.RUNNING:
                rates.update({(source, plan.site): rate for source, rate in plan.source_rates.items()})
        for (source, site), rate in rates.items():
            if source != site and rate > self._cluster.config.get_link(source, site).rate:
                raise InvariantError("overbooked link", f"running jobs have booked {rate} B/s from {source} to {site}")

    def _check_success(self, job, status):
        indexes = {
            index
            for (job_id, _), group in self.worker_groups.items()
            for index in group.task_checksums
            if job_id == job.job_id
        }
        # The broker's revocations may arrive after the last exit. A worker's own one has cost it a read.
        is_starved = any(notice.reason_code == STARVATION_CODE for notice in status.notices)
        if len(indexes) < job.worker_count or (is_starved and job.spec.on_revoke is not RevokePolicy.CONTINUE):
            raise InvariantError("false success", f"job {job.job_id} completed with shares {indexes}: {status}")

    def _check_outputs(self, job):
        """The job's directory has one output of each task, from a run that succeeded."""
        indexes = {
            checksum: index for group in self.worker_groups.values() for index, checksum in group.task_checksums.items()
        }
        directory = f"/outputs/{job.user}/{job.job_id}/"
        outputs = [*self._state.outputs.values(), *self._cluster.durability.destroyed_outputs]
        outputs = [output for output in outputs if output.path.startswith(directory)]
        if sorted(indexes.get(output.checksum, -1) for output in outputs) != list(range(count_tasks(job))):
            raise InvariantError("wrong result", f"job {job.job_id} completed with {[each.path for each in outputs]}")
