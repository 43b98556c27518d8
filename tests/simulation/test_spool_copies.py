"""A last replica is evicted because a spool keeps its file, and then a fault strikes the spool or the broker."""

import math

import pytest
from msgspec.structs import replace

from costage.model.jobs import JobKind, JobSpec, JobState
from costage.model.striping.geometry import BLOCK_SIZE
from costage.mover.scheduler import DriveScheduler
from costage.protocol.api.job_api import SubmitJob
from costage.scheduler.tape.spool_copies import SpoolCopies
from tests.simulation.scenarios import FILE_SIZE, LOST_TIMEOUT, RECALL_WINDOW, USER, advance_until, get_agent
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.faults import FaultInjector
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.kernel import Task

SHARED_IDS, OTHER_IDS = range(4), range(4, 8)
FAULT_NAMES = [
    "crash",
    "pause",
    "mute_peer",
    "empty_disk",
    "old_disk",
    "drive_failure",
    "late_requests",
    "message_errors",
    "etcd_outage",
]
BLOCK_COUNT = (len(SHARED_IDS) + len(OTHER_IDS)) * FILE_SIZE // BLOCK_SIZE


def submit_job(cluster, file_ids, site, kind=JobKind.STAGE):
    async def submit():
        spec = JobSpec(paths, ("analyze",), kind, site, worker_count=1, rate=5e6, time_limit=10.0, name=name)
        await client.broker.call_until_answered(USER, SubmitJob(spec, "east"))

    paths, name = tuple(cluster.files[file_id].path for file_id in file_ids), f"job-{len(cluster.state.jobs)}"
    client = Client(cluster, name, "east").start()
    task = Task(submit())
    advance_until(cluster, lambda: task.is_done)
    return max(cluster.state.jobs)


def complete_job(cluster, job_id, timeout=RECALL_WINDOW / 3):
    advance_until(cluster, lambda: cluster.state.job_statuses[job_id].state.is_final, timeout)
    assert cluster.state.job_statuses[job_id].state is JobState.COMPLETED


class Scenario:
    """The cache at east holds five files. A job at west, whose agent is down, waits for `SHARED_IDS`."""

    def __init__(self, create_cluster):
        self.cluster = cluster = create_cluster(
            capacity=8 * BLOCK_SIZE, spool_capacity=100 * BLOCK_SIZE, east=3, archive=1
        )
        get_agent(cluster, "west").crash()
        cluster.kernel.advance_time(4.0)
        self._waiting_id = submit_job(cluster, SHARED_IDS, "west", JobKind.COMPUTE)
        complete_job(cluster, submit_job(cluster, SHARED_IDS, "east"))
        (self.mover,) = (mover for mover in cluster.movers if mover.disk.spool_sizes)

    def evict_to_spool(self):
        """Return the file ids that are now only in the spool."""
        complete_job(self.cluster, submit_job(self.cluster, OTHER_IDS, "east"))
        return [recall.file_id for recall in self.cluster.state.recalls.values() if recall.is_spooled]

    def finish(self, timeout=RECALL_WINDOW / 3):
        """Return how many blocks were read from tape again."""
        self.cluster.start_process(get_agent(self.cluster, "west"))
        complete_job(self.cluster, self._waiting_id, timeout)
        self.cluster.wait_for_convergence()
        return self.cluster.event_counts["tape read"] - BLOCK_COUNT


@pytest.fixture
def scenario(create_cluster, monkeypatch):
    # The tests require the job to complete, which must not depend on a draw.
    monkeypatch.setattr("tests.simulation.simulator.workers.EXIT_FAILURE_PROBABILITY", 0.0)
    return Scenario(create_cluster)


def restart_process(cluster, process, downtime=1.0):
    process.crash()
    cluster.kernel.advance_time(downtime)
    cluster.start_process(process)


@pytest.mark.parametrize("role", [None, "mover", "broker"])
def test_evicted_file_is_delivered_again_without_a_tape_read(scenario, role):
    assert scenario.evict_to_spool()
    if role:
        restart_process(scenario.cluster, scenario.mover if role == "mover" else scenario.cluster.find_leader())
    assert scenario.finish() == 0


def test_new_leader_learns_what_the_spools_keep(scenario):
    restart_process(scenario.cluster, scenario.cluster.find_leader())
    advance_until(scenario.cluster, scenario.cluster.find_leader)
    assert scenario.evict_to_spool()
    assert scenario.finish() == 0


def test_only_the_damaged_part_of_a_spool_file_is_read_again(scenario):
    content_id = scenario.cluster.files[scenario.evict_to_spool()[0]].content_id
    scenario.mover.damage_last_block(content_id)
    assert scenario.finish() == 1


@pytest.mark.parametrize("downtime", [1.0, 2 * LOST_TIMEOUT], ids=["restarted", "lost"])
def test_files_of_a_lost_spool_are_recalled_within_their_window(scenario, downtime):
    file_ids = scenario.evict_to_spool()
    scenario.mover.crash()
    scenario.mover.replace_disk(scenario.mover.create_disk())
    restart_process(scenario.cluster, scenario.mover, downtime)
    assert scenario.finish() == len(file_ids) * FILE_SIZE // BLOCK_SIZE > 0


@pytest.mark.parametrize("seed", range(40))
def test_promises_hold_with_faults_during_evictions_to_the_spool(scenario, seed):
    cluster, duration = scenario.cluster, 12.0
    cluster.kernel.random.seed(seed)
    start_time = cluster.kernel.now
    faults = FaultInjector(cluster, cluster.kernel.now + duration)
    faults.schedule_faults(duration, FAULT_NAMES)
    cluster.kernel.advance_time(cluster.kernel.random.uniform(0, duration / 2))
    submit_job(cluster, OTHER_IDS, "east")
    advance_until(
        cluster, lambda: cluster.kernel.now > start_time + duration and all(each.is_done for each in faults.tasks)
    )
    cluster.start_process(get_agent(cluster, "west"))
    cluster.kernel.advance_time(math.ceil(cluster.kernel.now) - cluster.kernel.now)  # Convergence counts whole seconds.
    cluster.wait_for_convergence()


@pytest.fixture
def outdated_report(scenario, monkeypatch):
    """The mover deletes the kept files, and the broker does not learn of that."""
    handle_orders = DriveScheduler.handle_orders
    monkeypatch.setattr(SpoolCopies, "handle_report", lambda *_: None)
    monkeypatch.setattr(
        DriveScheduler,
        "handle_orders",
        lambda self, now, report, reply: handle_orders(self, now, report, replace(reply, kept_file_ids=frozenset())),
    )
    scenario.cluster.kernel.advance_time(2.0)


@pytest.mark.usefixtures("outdated_report")
def test_simulator_detects_a_dropped_spool_file(scenario):
    with pytest.raises(InvariantError, match="dropped spool file"):
        scenario.evict_to_spool()


@pytest.mark.usefixtures("outdated_report")
def test_recall_of_a_dropped_spool_file_waits_for_the_end_of_its_window(scenario, monkeypatch):
    monkeypatch.setattr(scenario.cluster.recalls, "check_spool_copy", lambda _: None)
    scenario.evict_to_spool()
    advance_until(scenario.cluster, lambda: scenario.cluster.state.recall_deferrals)
    assert scenario.finish(2 * RECALL_WINDOW) > 0
    assert not scenario.cluster.event_counts["justified repeat"]
