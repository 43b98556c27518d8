"""`costage archive` in the simulated cluster, whose checkers require every published file to be on tape."""

import contextlib

import pytest

from costage.model.errors import ConflictError, PathExistsError, PathNotFoundError
from costage.model.jobs import JobKind
from costage.model.segments import ArchiveFile
from costage.protocol.api.job_api import CancelJob
from costage.protocol.api.tape_api import ArchiveOutputs, CancelArchiving, GetArchiveStatus
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from tests.simulation.scenarios import FILE_SIZE, USER, advance_until, call_broker, get_agent, read_file, save_output
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.faults import FaultInjector
from tests.simulation.simulator.kernel import Task
from tests.simulation.test_spool_copies import FAULT_NAMES, complete_job, restart_process, submit_job

SOURCE, DESTINATION = "/outputs/ada/skim", "/data/ada/skim"
NAMES = ["a", "b/c", "empty"]


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(archive=3, east=3, west=3)
    for name in NAMES:
        save_output(cluster, FILE_SIZE * (name != "empty"), f"{SOURCE}/{name}")
    return cluster


def wait_for_end(cluster):
    advance_until(cluster, lambda: (each := cluster.state.tape_requests.values()) and all(r.ended_at for r in each))
    return call_broker(cluster, GetArchiveStatus(SOURCE, DESTINATION))


def start_request(cluster, state=None):
    call_broker(cluster, ArchiveOutputs(SOURCE, DESTINATION))
    advance_until(cluster, lambda: [r for r in cluster.state.tape_requests.values() if state in (None, r.state)])


def test_outputs_stay_durable_until_all_are_on_tape_and_are_then_evicted_and_recalled(cluster):
    cluster.tape.buffer_time = 20.0
    start_request(cluster)
    cluster.kernel.advance_time(15.0)
    status = call_broker(cluster, ArchiveOutputs(SOURCE, DESTINATION))
    assert (status.state, status.tape_file_count) == ("writing", 1) and "not yet written" in status.reason
    assert len(cluster.state.outputs) == 3 and not cluster.catalog.scan_files(DESTINATION, "/data/b", 10)
    for request in (RemoveOutput(f"{SOURCE}/a"), RenameOutput(f"{SOURCE}/a", f"{SOURCE}/b/c", True)):
        with pytest.raises(ConflictError, match="is being archived"):
            call_broker(cluster, request)
    assert wait_for_end(cluster).state == "completed"
    assert sorted(cluster.tape.upload_paths) == [f"{DESTINATION}/{name}" for name in NAMES]
    assert not cluster.state.outputs
    advance_until(cluster, lambda: not cluster.state.tape_writes)
    read_file(cluster, "east", f"{DESTINATION}/a")
    assert not cluster.event_counts["tape read"]
    file_id = cluster.catalog.get_file(f"{DESTINATION}/b/c").file_id
    for index, site in enumerate(["archive", "east", "west"]):
        for start in (0, 6):
            complete_job(cluster, submit_job(cluster, range(12 * index + start, 12 * index + start + 6), site), 400)
    assert not cluster.state.files.list_replicas(file_id)
    read_file(cluster, "east", f"{DESTINATION}/b/c")
    cluster.wait_for_convergence()


def test_unregistered_file_on_tape_fails_the_request_before_any_write_even_with_an_equal_checksum(cluster):
    output = cluster.state.outputs[f"{SOURCE}/b/c"]
    cluster.tape.files[f"{DESTINATION}/b/c"] = output.size, output.checksum, 0.0
    start_request(cluster)
    status = wait_for_end(cluster)
    assert status.state == "failed" and "already has a file" in status.reason
    assert not cluster.tape.upload_paths and len(cluster.state.outputs) == 3


@pytest.mark.parametrize("is_replaced", [False, True])
def test_cancelled_request_resumes_only_with_the_same_versions(cluster, is_replaced):
    cluster.tape.buffer_time = 20.0
    start_request(cluster)
    advance_until(cluster, lambda: len(cluster.tape.upload_paths) == 3)
    assert call_broker(cluster, CancelArchiving(SOURCE, DESTINATION)).state == "cancelled"
    if is_replaced:
        save_output(cluster, FILE_SIZE, f"{SOURCE}/a")
    start_request(cluster, "checking")
    assert wait_for_end(cluster).state == ("failed" if is_replaced else "completed")
    assert (len(cluster.tape.upload_paths), len(cluster.state.outputs)) == (3, 3 * is_replaced)


def test_publication_waits_for_a_job_that_reads_the_outputs(cluster):
    cluster.files.append(ArchiveFile(SOURCE, 0, ""))
    get_agent(cluster, "west").crash()
    cluster.kernel.advance_time(4.0)
    job_id = submit_job(cluster, [-1], "west", JobKind.COMPUTE)
    start_request(cluster, "publishing")
    restart_process(cluster, cluster.find_leader())
    cluster.kernel.advance_time(15.0)
    assert f"is an input of job {job_id}" in call_broker(cluster, GetArchiveStatus(SOURCE, DESTINATION)).reason
    call_broker(cluster, CancelJob(str(job_id)))
    assert wait_for_end(cluster).state == "completed"


def test_names_in_the_catalog_or_of_another_request_are_refused(cluster):
    for source, destination in [(SOURCE, "/data/0"), (f"{SOURCE}/a", "/data/0"), (f"{SOURCE}/a", "/data")]:
        with pytest.raises(PathExistsError, match="of this name"):
            call_broker(cluster, ArchiveOutputs(source, destination))
    call_broker(cluster, ArchiveOutputs(f"{SOURCE}/b", DESTINATION))
    for source, destination in [(f"{SOURCE}/a", f"{DESTINATION}/c"), (SOURCE, "/data/ada/other")]:
        with pytest.raises(ConflictError):
            call_broker(cluster, ArchiveOutputs(source, destination))


@pytest.mark.parametrize("seed", range(30))
def test_no_file_is_lost_or_published_early_under_faults(cluster, seed):
    async def archive_outputs():
        """Repeats the request until it completes, and meanwhile cancels it and reads."""
        message = ArchiveOutputs(SOURCE, DESTINATION)
        while (await client.broker.call_until_answered(USER, message)).state != "completed":
            await client.sleep(generator.uniform(0, 4))
            if generator.random() < 0.1:
                await client.broker.call_until_answered(USER, CancelArchiving(SOURCE, DESTINATION))
            with contextlib.suppress(PathNotFoundError):
                await client.read_file(USER, generator.choice([f"{SOURCE}/a", f"/data/{generator.randrange(4)}"]))
            message = ArchiveOutputs(SOURCE, DESTINATION)
        for name in NAMES:
            await client.read_file(USER, f"{DESTINATION}/{name}")

    generator, tape, duration = cluster.kernel.random, cluster.tape, 15.0
    generator.seed(seed)
    tape.buffer_time, tape.error_rate, tape.corruption_rate = generator.choice([0, 5]), 0.08, 0.25
    faults = FaultInjector(cluster, cluster.kernel.now + duration)
    faults.schedule_faults(duration, [name for name in FAULT_NAMES if not name.endswith("_disk")])
    client = Client(cluster, "archiver", "east").start()
    task = Task(archive_outputs())
    cluster.kernel.advance_time(duration)
    advance_until(cluster, lambda: task.is_done and all(each.is_done for each in faults.tasks), timeout=400)
    assert not [path for path in cluster.state.outputs if path.startswith(SOURCE)]
    cluster.wait_for_convergence()


def test_recall_goes_to_an_idle_drive_instead_of_the_one_that_writes(cluster, monkeypatch):
    async def execute_slowly(mover, order):
        if order.sources:
            writers.append(mover)
            await mover.sleep(60.0)
        return await execute_order(mover, order)

    writers, execute_order = [], cluster.tape.execute_order
    monkeypatch.setattr(cluster.tape, "execute_order", execute_slowly)
    start_request(cluster)
    advance_until(cluster, lambda: writers)
    cluster.kernel.advance_time(2.0)
    for other in cluster.movers:
        if other not in writers:  # The writing mover then reports first.
            other.crash()
            cluster.controller.call_later(1.5, cluster.start_process, other)
    complete_job(cluster, submit_job(cluster, [0], "east"), timeout=20.0)
