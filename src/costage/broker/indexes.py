"""The indexes that take seconds to build from a large state. A standby maintains them, so that a failover need not."""

import contextlib

from costage.broker.context import BrokerContext
from costage.broker.jobs.inputs import JobInputs
from costage.model.config import ClusterConfig
from costage.model.errors import UnavailableError
from costage.model.jobs import Job, JobStatus
from costage.model.state import Change, ClusterState
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.waiting_files import WaitingFiles
from costage.scheduler.tape.queue import TapeQueue
from costage.store.names.namespace import Namespace


class StateIndexes:
    def __init__(self, config: ClusterConfig, state: ClusterState, namespace: Namespace, now: float) -> None:
        observer_count = len(state.observers)
        self.context = BrokerContext(config, state, namespace, now)
        self.replicas = ReplicaColumns(self.context)
        self.inputs = JobInputs(self.context, self.replicas)
        self.waiting_files = WaitingFiles(state, self.replicas)
        self.tape = TapeQueue(self.context)
        # The first write to each page of a column is slow, so it happens now and not in a failover.
        self.begin_term(now)
        state.observers.append(self._observe_change)
        self._observers = state.observers[observer_count:]

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        # A former leader may have applied records that were never committed, and whose ids another has used.
        if isinstance(old, Job) or (isinstance(old, JobStatus) and not _has_same_shares(old, new)):
            self.inputs.discard_input(old.job_id)

    def begin_term(self, now: float) -> None:
        """Reset whatever a previous core derived from more than the state."""
        self.context.begin_term(now)
        self.tape.begin_term()
        for column in (self.replicas.pending, self.replicas.pinned):
            column.fill(0)

    def run_deferred_step(self) -> bool:
        """Do some of the work that is otherwise left until its result is needed, and return whether more remains."""
        for job_id, status in self.context.state.job_statuses.items():
            if job_id not in self.inputs and not status.state.is_final:
                with contextlib.suppress(UnavailableError):
                    return bool(self.inputs.get_input(job_id))
                break
        with contextlib.suppress(UnavailableError):
            self.tape.list_queues()
        for site in self.context.config.sites:
            self.context.space.get_used_size(site.name)
        return False

    def close(self) -> None:
        for observer in self._observers:
            self.context.state.observers.remove(observer)


def _has_same_shares(old: JobStatus, new: Change | None) -> bool:
    return isinstance(new, JobStatus) and new.worker_indexes == old.worker_indexes
