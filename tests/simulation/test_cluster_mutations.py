"""Each test breaks the system on purpose, and requires the simulator to report the invariant that this violates."""

import pytest
from msgspec.structs import replace

from costage.agent.compute.tracker import JobTracker
from costage.agent.storage.deletions import Deleter
from costage.agent.storage.reconciler import StorageReconciler
from costage.agent.storage.replica_index import SiteReplicaIndex
from costage.broker.context import BrokerContext
from costage.broker.core import BrokerCore
from costage.broker.leader.request_guard import RequestGuard
from costage.broker.storage.durability import OutputRepairer
from costage.broker.storage.space import SpaceLedger
from costage.broker.storage.uploads import UploadManager
from costage.model.jobs import Job, JobPlan, JobState, JobStatus
from costage.model.records import Output, Recall, ReplicaState
from costage.model.striping.geometry import Layout
from costage.mover.scheduler import DriveScheduler
from costage.protocol.api.admin_api import SetDraining
from costage.protocol.api.job_api import ListJobs, SubmitJob
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.pilot_api import ShareResult
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.upload_api import CommitUpload
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from costage.protocol.block.management import ServerStatus
from costage.store.etcd import voting
from costage.transfer.read.parts import Part
from costage.transfer.read.planner import ReadPlanner
from tests.simulation.simulator import network
from tests.simulation.simulator.brokers import Broker
from tests.simulation.simulator.cluster import Cluster
from tests.simulation.simulator.invariants import InvariantError

MAX_SEED_COUNT = 150
"""The rarest mutation shows in one seed of ten, and each change of a core draws new runs."""


def wrap_method(owner, name, wrapper):
    """Return a mutation under which `wrapper` gets each call of the method, with the original as first argument."""
    original = getattr(owner, name)
    return lambda monkeypatch: monkeypatch.setattr(
        owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options)
    )


def set_result(owner, name, result):
    return wrap_method(owner, name, lambda *arguments: result)


def set_constant(target, value):
    return lambda monkeypatch: monkeypatch.setattr(target, value)


def change_config(owner, change):
    return wrap_method(owner, "__init__", lambda original, core, config, *rest: original(core, change(config), *rest))


def change_requests(request_type, **fields):
    def handle_request(original, core, now, identity, request):
        return original(core, now, identity, replace(request, **fields) if type(request) is request_type else request)

    return wrap_method(BrokerCore, "handle_request", handle_request)


def change_replies(request_type, change):
    def handle_request(original, core, now, identity, request):
        reply = original(core, now, identity, request)
        return change(reply) if isinstance(request, request_type) else reply

    return wrap_method(BrokerCore, "handle_request", handle_request)


def change_records(record_type, change):
    """Return a mutation under which the log gets the list `change(record)` for each record of `record_type`."""

    def take_changes(original, core):
        return [new for old in original(core) for new in (change(old) if isinstance(old, record_type) else [old])]

    return wrap_method(BrokerCore, "take_changes", take_changes)


def change_sealed_replicas(state, *, skips_inputs=False):
    def handle_tick(original, core, now):
        original(core, now)
        jobs = map(core.context.state.jobs.get, core.context.state.job_plans if skips_inputs else ())
        skipped_ids = {file_id for job in jobs for file_id in job.file_ids}
        for replica in core.context.state.files.iterate_replicas():
            if replica.state is ReplicaState.SEALED and not replica.is_durable and replica.file_id not in skipped_ids:
                core.context.set_replica_state(replica, state)

    return wrap_method(BrokerCore, "handle_tick", handle_tick)


def add_slots(config):
    return replace(config, sites=tuple(replace(site, slots=100) for site in config.sites))


def remove_window(config):
    return replace(config, recall_window=0.0)


def remove_new_name(original, context, change):
    original(context, change)
    if isinstance(change, Output):
        context.remove_record(Output, change.path)


def report_success(original, tracker, job_id, results):
    original(tracker, job_id, [ShareResult(result.index) for result in results])


def hide_damage(original, reconciler, now, call_id, reply):
    status = replace(reply, damaged_pieces=[], piece_count=10**6) if isinstance(reply, ServerStatus) else reply
    original(reconciler, now, call_id, status)


def remove_causes(original, scheduler, now):
    return [replace(item, cause=None) if hasattr(item, "cause") else item for item in original(scheduler, now)]


def multiply_rates(plan):
    return [replace(plan, source_rates={site: 20 * rate for site, rate in plan.source_rates.items()})]


def reopen_job(status):
    return [status, replace(status, state=JobState.QUEUED)] if status.state.is_final else [status]


def keep_plans(original, context, record_type, key):
    """Remove a plan only from the broker's memory, and not from the log."""
    original(context, record_type, key)
    if record_type is JobPlan:
        context.changes.pop()


async def skip_commit(*arguments):
    pass


def execute_late_removals(original, guard, handler, now, identity, request):
    if isinstance(request, RemoveOutput | RenameOutput):
        return handler(now, identity, request)
    return original(guard, handler, now, identity, request)


def confirm_own_disk(original, config, own, *rest):
    return original(config, replace(own, is_confirmed=True), *rest)


def hide_write_errors(original, reconciler, now, call_id, reply):
    original(reconciler, now, call_id, replace(reply, write_error=None) if isinstance(reply, ServerStatus) else reply)


MUTATIONS = {
    # Promise 1
    "wrong data": ("corruption", set_result(Part, "verify_reply", True)),
    "false seal": ("crash", set_result(Layout, "is_readable", True)),
    "unbounded retries": ("slow_server", set_constant("costage.mover.scheduler.MAX_READ_COUNT", 100)),
    "unrepaired piece": ("corruption", wrap_method(StorageReconciler, "handle_reply", hide_damage)),
    # Promise 2
    "unsafe commit": (
        "slow_server",
        set_constant("costage.broker.storage.uploads.OUTPUT_SITE_COUNT", 1),
    ),
    "uncommitted reply": ("crash", wrap_method(Broker, "wait_for_commit", skip_commit)),
    "lost name": ("crash", wrap_method(BrokerContext, "apply", remove_new_name)),
    "repeated commit": ("crash", change_records(Output, lambda output: [output, replace(output, file_id=999)])),
    "unsafe deletion": ("drain", change_replies(SetDraining, lambda hazards: [])),
    "deleted live piece": ("crash", set_result(SiteReplicaIndex, "find_replica", None)),
    "unrepaired output": ("site_destruction", set_result(OutputRepairer, "handle_tick", None)),
    "late change": ("late_requests", wrap_method(RequestGuard, "_apply_once", execute_late_removals)),
    "late change, by an abandoned writer": ("abandoned_writer", set_result(CommitUpload, "list_subjects", [])),
    "lost commit": ("site_rollback", wrap_method(voting, "explain_unsafe_vote", confirm_own_disk)),
    "wrong server state": ("disk_failure", wrap_method(StorageReconciler, "handle_reply", hide_write_errors)),
    # Promise 3
    "overbooked slots": ("slow_server", change_config(BrokerCore, add_slots)),
    "overbooked link": ("slow_server", change_records(JobPlan, multiply_rates)),
    "unstaged input": ("slow_server", change_records(JobPlan, lambda plan: [replace(plan, remote_sources={})])),
    "evicted input": ("slow_server", change_sealed_replicas(ReplicaState.DELETING)),
    "missed deadline": (
        "crash",
        change_replies(ListJobs, lambda jobs: [replace(job, start_deadline=0) for job in jobs]),
    ),
    "missing reason": ("partition", change_records(JobStatus, lambda status: [replace(status, reason="no")])),
    "lost submission": ("crash", change_requests(SubmitJob, is_dry_run=True)),
    "repeated submission": ("crash", change_records(Job, lambda job: [job, replace(job, job_id=job.job_id + 100)])),
    "changed result": ("crash", change_records(JobStatus, reopen_job)),
    "repeated launch": (
        "empty_disk",
        wrap_method(
            JobTracker, "handle_synchronized", lambda original, tracker, **_: original(tracker, may_lack_records=False)
        ),
        change_records(JobStatus, lambda status: [replace(status, is_launched=False)]),
    ),
    "leaked booking": ("slow_server", wrap_method(BrokerContext, "remove_record", keep_plans)),
    "false success": ("crash", wrap_method(JobTracker, "handle_exit", report_success)),
    "wrong result": ("empty_disk", set_constant("costage.broker.tasks.select_rerun_outputs", lambda *_: [])),
    "unfinished job": ("slow_server", change_requests(AgentReport, jobs=())),
    # Promise 4
    "repeated recall": (
        "pause",
        change_config(BrokerCore, remove_window),
        change_config(DriveScheduler, remove_window),
        change_sealed_replicas(ReplicaState.DELETING, skips_inputs=True),
    ),
    "needless recall": ("crash", change_records(Output, lambda output: [Recall(output.file_id, "east", 0.0)])),
    "missing cause": ("empty_disk", wrap_method(DriveScheduler, "handle_tick", remove_causes)),
    "premature loss": ("crash", change_config(BrokerCore, lambda config: replace(config, server_lost_timeout=1.0))),
    "false damage": ("slow_server", change_sealed_replicas(ReplicaState.DAMAGED)),
    "unfinished recall": ("slow_server", change_requests(MoverReport, results=())),
    # Promise 5
    "failed read": ("slow_server", set_constant("costage.mover.scheduler.MAX_READ_COUNT", 1)),
    "stalled read": ("slow_server", set_result(ReadPlanner, "relocate_file", None)),
    "stalled read, behind a cut link": ("cut_link", set_result(network, "choose_forwarder", None)),
    # Space
    "open upload": ("message_errors", set_result(UploadManager, "handle_tick", None)),
    "leaked replica": ("slow_server", change_requests(AgentReport, deleted=())),
    "leaked piece": (
        "slow_server",
        wrap_method(Deleter, "delete_replica", lambda original, *rest: original(*rest[:2], [])),
        set_result(Deleter, "delete_piece", None),
    ),
    "wrong space accounting": ("slow_server", set_result(SpaceLedger, "get_used_size", 0)),
}


def find_violation(seed, fault_name):
    try:
        Cluster(seed, fault_names=[fault_name]).run()
    except InvariantError as error:
        return error.invariant
    return None


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_violates_invariant(name, monkeypatch):
    invariant, (fault_name, *mutations) = name.partition(",")[0], MUTATIONS[name]
    monkeypatch.setattr("tests.simulation.simulator.cluster.CONVERGENCE_TIMEOUT", 50.0)
    for seed in range(MAX_SEED_COUNT):
        with monkeypatch.context() as patches:
            for apply_mutation in mutations:
                apply_mutation(patches)
            violation = find_violation(seed, fault_name)
        if violation == invariant and find_violation(seed, fault_name) is None:
            return
    pytest.fail(f"none of {MAX_SEED_COUNT} seeds violates {invariant!r} only under the mutation")
