"""A full cache keeps working: no job waits for space that only a waiting job would release."""

import itertools
import random

import pytest
from msgspec.structs import replace

from costage.model.identity import Identity
from costage.model.jobs import JobKind, RevokePolicy
from costage.model.records import Replica, ReplicaState
from costage.model.shares import split_shares
from costage.mover.scheduler import DriveScheduler
from costage.protocol.api.admin_api import SetJobPriority
from costage.protocol.api.job_api import CancelJob
from costage.protocol.api.monitoring_api import GetOverview
from costage.testbed.topology import Link, LinkConditions, Server, Site, Tape

ONE_CACHE_SITES = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, (Server(count=5, capacity=10**9),)))
TWO_CACHE_SITES = (*ONE_CACHE_SITES, Site("west", 10, (Server(count=5, capacity=5 * 10**8),)))


def run_jobs(model, job_ids, max_idle_time):
    """Complete the jobs, and return the time in which no drive, link or worker was busy."""
    idle_time, active_at = 0.0, model.now
    while not all(model.state.job_statuses[job_id].state.is_final for job_id in job_ids):
        model.advance(0.5)
        has_workers = any(run.running for site in model.sites.values() for run in site.runs.values())
        if has_workers or model.state.recalls or any(model.network.fills.values()):
            active_at = model.now
        idle_time += 0.5 * (active_at < model.now)
        assert model.now - active_at < max_idle_time, [model.get_job(job_id).reason for job_id in job_ids]
    assert {(view.state, view.attempt) for view in map(model.get_job, job_ids)} == {("completed", 0)}
    assert not model.summarize_tape().repeated_paths
    return idle_time


@pytest.mark.parametrize("seed", range(2))
def test_overlapping_datasets_that_span_all_cartridges_never_deadlock(create_model, seed):
    generator, names = random.Random(seed), "abcd"
    model = create_model(dict.fromkeys(names, 60), sites=TWO_CACHE_SITES, recall_window=20, tape=Tape(drives=2))
    paths, job_ids = [f"/data/{name}/{index:04d}" for name in names for index in range(60)], []
    for index in range(8):
        dataset = tuple(sorted(generator.sample(paths, generator.randint(25, 85))))
        fields = generator.choice(({"files_per_task": 1, "runtime": 1, "time_limit": 60}, {"runtime": 5}))
        job_ids.append(model.submit(dataset, site=generator.choice(("east", "west")), user=f"user{index}", **fields))
        model.advance(generator.uniform(0, 5))
    run_jobs(model, job_ids, max_idle_time=30)


@pytest.mark.parametrize("is_other_site_busy", [False, True])
def test_job_does_not_wait_for_the_space_of_a_task_job_that_cannot_run(create_model, is_other_site_busy):
    file_counts = {"tasks": 8, "cached": 55, "cold": 15, "large": 60, "small": 1}
    model = create_model(file_counts, sites=TWO_CACHE_SITES, recall_window=20)
    model.run_job(("/data/tasks", "/data/cached"))
    if is_other_site_busy:
        model.wait_for_state(model.submit("/data/small", site="west", runtime=1000), "running")
    task_job_id = model.submit("/data/tasks", files_per_task=1, worker_count=1, runtime=1, time_limit=20)
    model.wait_for_state(task_job_id, "running")
    model.sites["east"].usable_cpu_count = 0
    job_id = model.submit("/data/large", kind=JobKind.STAGE, user="first")
    model.submit(("/data/cached", "/data/cold"))
    model.wait_for_state(job_id, "completed", timeout=150 if is_other_site_busy else 40)


def test_admitted_job_whose_space_an_output_takes_returns_to_the_queue(create_model):
    model = create_model({"a": 70, "b": 70}, sites=ONE_CACHE_SITES, recall_window=1)
    model.run_job("/data/a")
    model.network.latency = 2
    job_id = model.submit("/data/b")
    model.wait_for_state(job_id, "admitted")
    context = model.core.context
    layout_id, generation = context.servers.list_active_layouts("east")[0].layout_id, model.state.next_generation
    output = Replica(1000, "east", ReplicaState.FILLING, generation, layout_id, 10**9, 1, is_durable=True)
    context.apply(output)
    view = model.wait_for_state(job_id, "queued", timeout=60)
    assert [notice.reason_code for notice in view.notices] == ["cache"] and not model.state.job_plans
    context.set_replica_state(output, ReplicaState.DELETING)
    model.wait_for_state(job_id, "completed", timeout=60)


@pytest.fixture
def pinning_model(create_model):
    """/data/a leaves about 200 MB free at east, which every output needs as one of its two sites."""
    return create_model({"a": 74}, sites=TWO_CACHE_SITES, recall_window=86400)


def test_job_does_not_pin_the_space_that_its_own_outputs_need(pinning_model):
    job_id = pinning_model.submit("/data/a")
    pinning_model.profiles[job_id] = pinning_model.profiles[job_id]._replace(output_fraction=0.13)
    assert not pinning_model.wait_for_state(job_id, "completed", timeout=100).notices


@pytest.mark.parametrize("fields", [{"kind": JobKind.RESERVE}, {"on_revoke": RevokePolicy.CONTINUE}])
def test_output_waits_for_pinned_space_only_for_the_lost_timeout(pinning_model, fields):
    model, saved_times = pinning_model, []
    job_id = model.submit("/data/a", runtime=10**6, **fields)
    started_at = model.wait_for_state(job_id, "running").started_at
    model.network.fill_rates["west"] = 0  # So no reader can move to another copy.
    model.outputs.save_output(model.state.job_plans[job_id], 5 * 10**8, lambda: saved_times.append(model.now))
    model.advance_until(lambda: saved_times, timeout=model.config.server_lost_timeout + 10)
    assert saved_times[0] > started_at + model.config.server_lost_timeout
    assert model.wait_for_state(job_id, "revoked").reason_code == "cache"


def test_readers_move_to_other_copies_of_the_files_whose_space_an_output_needs(pinning_model):
    model, saved_times = pinning_model, []
    job_ids = [model.submit("/data/a", runtime=100, user=user) for user in "ab"]
    started_at = model.wait_for_state(job_ids[1], "running").started_at
    model.outputs.save_output(model.state.job_plans[job_ids[0]], 5 * 10**8, lambda: saved_times.append(model.now))
    model.advance_until(lambda: saved_times)
    assert saved_times[0] < started_at + model.config.server_lost_timeout / 2
    assert not any(model.wait_for_state(job_id, "completed").notices for job_id in job_ids)
    assert model.summarize_tape().amplification == 1


def test_file_that_an_output_displaces_gets_a_copy_behind_a_link_that_carries_its_reader(create_model):
    sites = (*TWO_CACHE_SITES, Site("north", 0, (Server(count=5, capacity=15 * 10**7),)))
    links = (Link(sites=("north", "east"), rate=10**6),)
    model, saved_times = create_model({"a": 74}, sites=sites, links=links, recall_window=86400), []
    model.run_job("/data/a/000*", kind=JobKind.STAGE, site="north")
    model.run_job("/data/a", kind=JobKind.STAGE)
    job_id = model.submit("/data/a", runtime=100)
    started_at = model.wait_for_state(job_id, "running").started_at
    model.outputs.save_output(model.state.job_plans[job_id], 5 * 10**8, lambda: saved_times.append(model.now))
    model.advance_until(lambda: saved_times)
    assert saved_times[-1] < started_at + model.config.server_lost_timeout / 2
    assert not model.wait_for_state(job_id, "completed").notices


@pytest.fixture
def buffering_model(create_model):
    """Job 1 pins the whole cache, so the drive has read the files of jobs 2 and 3 into the spool."""
    model = create_model({"a": 74, "b": 20, "c": 20}, sites=ONE_CACHE_SITES, tape=Tape(drives=1), recall_window=86400)
    model.wait_for_state(model.submit("/data/a", runtime=40), "running")
    for digits in ("01234", "56789"):
        model.submit(f"/data/[bc]/*[{digits}]")
    model.advance(20)
    assert model.summarize_tape().distinct_size == 114 * 50e6 and len(model.state.recalls) > 30
    return model


@pytest.mark.parametrize("has_failover", [False, True])
def test_buffered_files_reach_their_jobs_without_a_second_read(buffering_model, has_failover):
    if has_failover:
        buffering_model.restart_broker(1)
    assert run_jobs(buffering_model, [1, 2, 3], max_idle_time=2) < 2
    assert buffering_model.summarize_tape().amplification == 1


def test_overview_counts_buffered_files_that_never_had_a_replica(buffering_model):
    [drive] = buffering_model.call(GetOverview()).drives
    assert drive.spool_size == len(buffering_model.state.recalls) * 50e6


def test_buffered_files_of_a_cancelled_job_leave_the_spool_and_keep_their_recall_window(buffering_model):
    for job_id in "23":
        buffering_model.call(CancelJob(job_id))
    buffering_model.advance_until(lambda: not buffering_model.state.recalls, timeout=40)
    job_id = buffering_model.submit(("/data/b", "/data/c"))
    buffering_model.advance(40)
    assert buffering_model.get_job(job_id).reason_code == "recall_window"
    assert buffering_model.summarize_tape().amplification == 1


def test_queue_of_twice_the_cache_keeps_drives_or_slots_busy(create_model):
    names = "abcdefgh"
    model = create_model(dict.fromkeys(names, 20), sites=ONE_CACHE_SITES, tape=Tape(drives=1), recall_window=150)
    job_ids, start_time = [model.submit(f"/data/{name}", user=name, runtime=10) for name in names], model.now
    assert run_jobs(model, job_ids, max_idle_time=2) < 0.02 * (model.now - start_time)


def test_first_of_many_scattered_datasets_starts_before_half_of_them_are_staged(create_model):
    model = create_model(dict.fromkeys("abcd", 40), tape=Tape(drives=1, rate=50e6))
    job_ids = [model.submit(f"/data/*/*[{digit}{digit + 1}]", user=f"user{digit}") for digit in range(9)]
    model.advance_until(lambda: any(model.state.job_statuses[job_id].started_at for job_id in job_ids))
    assert model.summarize_tape().distinct_size < 1 / 2 * 160 * 50e6


def test_buffered_files_leave_a_spool_whose_disk_is_smaller_than_configured(create_model):
    model = create_model(dict.fromkeys("ab", 30), tape=Tape(drives=1, rate=50e6))
    mover = replace(model.config.movers[0], spool_capacity=4 * 50 * 10**6)
    model.drives[mover.name].scheduler = DriveScheduler(model.config, mover)
    job_ids = [model.submit(f"/data/*/*[{digits}]") for digits in ("02468", "13579")]
    for job_id in job_ids:
        assert not model.wait_for_state(job_id, "completed", timeout=200).notices


def test_admitted_job_gets_a_drive_whose_spool_is_full_of_files_without_space(create_model):
    model = create_model({"a": 47, "b": 34}, sites=ONE_CACHE_SITES, tape=Tape(drives=1), recall_window=86400)
    mover = replace(model.config.movers[0], spool_capacity=4 * 50 * 10**6)
    model.drives[mover.name].scheduler = DriveScheduler(model.config, mover)
    model.run_job("/data/b/00[012]*", kind=JobKind.STAGE)
    model.submit("/data/b", user="blocked", worker_count=20)
    model.sites["east"].usable_cpu_count = 0
    model.core.scheduler.stager.buffer_files(model.now, "east", list(range(77, 81)))
    job_id = model.submit("/data/a", kind=JobKind.STAGE)
    model.call(SetJobPriority(str(job_id), 5))
    assert model.wait_for_state(job_id, "completed", timeout=100).attempt == 0


def test_save_waits_for_a_job_that_is_about_to_end(pinning_model):
    model, saved_times = pinning_model, []
    job_id = model.submit("/data/a", runtime=37)
    model.wait_for_state(job_id, "running")
    model.outputs.save_output(model.state.job_plans[job_id], 5 * 10**8, lambda: saved_times.append(model.now))
    assert not model.wait_for_state(job_id, "completed").notices
    model.advance_until(lambda: saved_times, timeout=5)


def test_files_of_a_blocked_job_move_to_another_site_instead_of_being_recalled_again(create_model):
    model = create_model({"blocked": 35, "large": 60, "small": 1}, sites=TWO_CACHE_SITES, recall_window=1)
    model.run_job("/data/blocked")
    model.wait_for_state(model.submit("/data/small", worker_count=1, runtime=60), "running")
    blocked_id = model.submit("/data/blocked", worker_count=20)
    model.advance(1)
    model.wait_for_state(model.submit("/data/large", kind=JobKind.STAGE, user="other"), "completed", timeout=30)
    model.wait_for_state(blocked_id, "completed")
    assert model.summarize_tape().amplification == 1


def submit_alternating_jobs(model):
    """Return jobs that read two datasets in turn, each of which takes most of the cache at east."""
    model.wait_for_state(model.submit("/data/small", worker_count=20, runtime=20), "running")
    return [
        model.submit(f"/data/{name}", worker_count=20, runtime=6, user=f"user{index}")
        for index, name in enumerate("ababab")
    ]


def test_jobs_on_one_dataset_run_in_sequence_while_space_is_scarce(create_model):
    model = create_model({"a": 60, "b": 60, "small": 1}, tape=Tape(drives=1, rate=100e6))
    views = [model.wait_for_state(job_id, "completed") for job_id in submit_alternating_jobs(model)]
    datasets = [view.dataset for view in sorted(views, key=lambda view: view.started_at)]
    assert len(list(itertools.groupby(datasets))) == 2


def test_jobs_keep_their_order_while_space_is_ample(create_model):
    model = create_model({"a": 30, "b": 30, "small": 1})
    views = [model.wait_for_state(job_id, "completed") for job_id in submit_alternating_jobs(model)]
    assert views == sorted(views, key=lambda view: view.started_at)


def test_full_sites_exchange_the_datasets_of_their_waiting_jobs(create_model):
    sites = (*ONE_CACHE_SITES, Site("west", 20, ONE_CACHE_SITES[1].servers))
    model = create_model({"a": 65, "b": 65}, sites=sites)
    for name, site in (("a", "west"), ("b", "east")):
        model.run_job(f"/data/{name}", kind=JobKind.STAGE, site=site)
    job_ids = [
        model.submit(f"/data/{name}", site=site, worker_count=20, rate=50e6, user=name)
        for name, site in (("a", "east"), ("b", "west"))
    ]
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed", timeout=60)
    assert model.summarize_tape().amplification == 1


def test_output_moves_the_file_of_a_waiting_job_instead_of_evicting_it(create_model):
    model = create_model({"a": 72, "small": 1}, sites=TWO_CACHE_SITES, recall_window=1)
    model.run_job("/data/a", kind=JobKind.STAGE)
    writer_id = model.submit("/data/small", worker_count=1, runtime=10)
    model.profiles[writer_id] = model.profiles[writer_id]._replace(output_fraction=8)
    blocker_id = model.submit("/data/small", worker_count=1, runtime=60, user="blocker")
    model.wait_for_state(blocker_id, "running")
    waiting_id = model.submit("/data/a", worker_count=20)
    for job_id in (writer_id, waiting_id):
        model.wait_for_state(job_id, "completed")
    assert model.summarize_tape().amplification == 1


@pytest.mark.parametrize("has_failover", [False, True])
def test_slow_recalls_of_a_task_job_do_not_lengthen_the_predicted_run_time(create_model, has_failover):
    model = create_model({"a": 10}, tape=Tape(drives=1, rate=5e6))
    job_id = model.submit("/data/a", files_per_task=1, runtime=5, time_limit=20)
    model.advance(80)
    if has_failover:
        model.restart_broker()
    model.wait_for_state(job_id, "completed")
    assert model.core.scheduler._lifecycle.runtimes.predict_runtime(model.state.jobs[job_id]) < 7


def test_claimant_takes_the_space_of_unneeded_files_while_it_waits_for_pinned_space(create_model):
    sites = (*ONE_CACHE_SITES, Site("west", 20, ONE_CACHE_SITES[1].servers))
    model = create_model({"a": 60, "b": 40, "old": 35}, sites=sites, default_link=LinkConditions(rate=200e6))
    for name, site in (("a", "west"), ("old", "east")):
        model.run_job(f"/data/{name}", kind=JobKind.STAGE, site=site)
    first_id = model.wait_for_state(model.submit("/data/b", worker_count=1, runtime=30), "running").id
    job_id = model.submit("/data/a", worker_count=19, rate=50e6)
    ended_at = model.wait_for_state(first_id, "completed").ended_at
    # The link needs 13 s for all of the files that the job reads locally.
    assert model.wait_for_state(job_id, "running").started_at < ended_at + 8


def test_deadlocked_job_is_not_refused_while_another_site_can_take_what_outputs_displace(create_model):
    sites = (*ONE_CACHE_SITES, Site("west", 20, ONE_CACHE_SITES[1].servers))
    model = create_model({"a": 72, "small": 1}, sites=sites)
    scheduler, job_id = model.core.scheduler, model.submit("/data/small", runtime=1000, worker_count=1)
    model.wait_for_state(job_id, "running")
    job_input = scheduler.inputs.get_input(model.submit("/data/a"))
    [plan] = scheduler._feasibility.list_idle_plans(job_input)
    model.outputs.save_output(model.state.job_plans[job_id], 5 * 10**8, lambda: None)
    model.outputs.send_requests()
    assert plan.is_local and not scheduler._space.has_space_after_moves(model.now, plan)
    assert "west" in scheduler._complete_round._find_forced_plan(plan).uses


def test_claimant_replaces_its_own_files_until_the_link_carries_the_other_shares(create_model):
    sites = (*ONE_CACHE_SITES, Site("west", 20, (Server(count=5, capacity=2 * 10**9),)))
    model = create_model({"a": 120, "small": 1}, sites=sites, default_link=LinkConditions(rate=500e6))
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    model.wait_for_state(model.submit("/data/small", site="west", worker_count=1, runtime=1000), "running")
    model.run_job(tuple(f"/data/a/{index:04d}" for index in range(77)), kind=JobKind.STAGE)
    # Each worker has files of both halves, and the link carries only nine workers.
    model.wait_for_state(model.submit("/data/a", worker_count=20, rate=50e6), "completed", timeout=120)
    assert model.summarize_tape().amplification == 1


def test_save_between_two_full_sites_evicts_only_files_of_the_last_job(create_model):
    model = create_model({"a": 75, "b": 37, "small": 1}, sites=TWO_CACHE_SITES, recall_window=86400)
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.run_job("/data/b", kind=JobKind.STAGE, site="west")
    blocker_ids = [
        model.submit("/data/small", site=site, worker_count=1, runtime=100, user=site) for site in ("east", "west")
    ]
    model.wait_for_state(blocker_ids[1], "running")
    first_id, saved_times = model.submit("/data/a", worker_count=20), []
    model.call(SetJobPriority(str(first_id), 1), Identity("admin", is_admin=True))
    model.submit("/data/b", site="west", worker_count=10)
    model.advance(2)
    model.outputs.save_output(model.state.job_plans[blocker_ids[0]], 3 * 10**8, lambda: saved_times.append(model.now))
    model.advance_until(lambda: saved_times, timeout=30)
    assert model.state.recall_deferrals.keys().isdisjoint(model.state.jobs[first_id].file_ids)
    model.wait_for_state(first_id, "completed")


def test_space_that_is_freed_for_a_save_stays_free_until_its_next_request(create_model):
    model = create_model({"old": 75, "new": 75, "small": 1}, sites=TWO_CACHE_SITES, recall_window=1)
    model.run_job("/data/old", kind=JobKind.STAGE)
    job_id, saved_times = model.submit("/data/small", worker_count=1, runtime=100), []
    model.wait_for_state(job_id, "running")
    model.advance(2)
    model.outputs.save_output(model.state.job_plans[job_id], 5 * 10**8, lambda: saved_times.append(model.now))
    model.step()
    model.outputs.is_save_delayed = lambda: True
    model.submit("/data/new/000*", kind=JobKind.STAGE)
    model.advance(5)
    model.outputs.is_save_delayed = lambda: False
    model.step()
    assert model.core.context.space.output_sizes["east"] == 5 * 10**8


def test_file_that_was_written_without_spare_parity_survives_a_failed_disk_in_its_spool(create_model):
    tape = Tape(drives=1, spool_capacity=3 * 10**9)
    model = create_model({"a": 6, "b": 70, "c": 70}, sites=ONE_CACHE_SITES, tape=tape, recall_window=86400)
    east = model.sites["east"]
    east.stopped_servers = {"server-east-0"}
    job_id = model.submit("/data/a", runtime=100)
    model.wait_for_state(job_id, "running")
    for digits in ("01234", "56789"):
        model.submit(f"/data/[bc]/*[{digits}]", worker_count=20)
    model.advance(40)
    assert model.summarize_tape().distinct_size > 1.5 * tape.spool_capacity
    # The model has no pieces, so the test marks what a further failed disk would damage.
    file_ids = model.state.jobs[job_id].file_ids
    for file_id in file_ids:
        model.core.context.set_replica_state(model.state.files.get_replica(file_id, "east"), ReplicaState.DAMAGED)
    model.advance_until(lambda: model.core.scheduler.index.sealed[list(file_ids)].all())
    assert model.summarize_tape().amplification == 1


def test_job_that_exceeds_its_site_completes_the_shares_that_are_mostly_there(create_model):
    sites = (*ONE_CACHE_SITES, Site("west", 20, (Server(count=5, capacity=2 * 10**9),)))
    model = create_model({"a": 120}, sites=sites, default_link=LinkConditions(rate=500e6))
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    shares = split_shares([1] * 120, [1] * 20)
    # The link carries nine workers, eleven shares each lack one file, and the other files fill east.
    kept_ids = [file_id for share in shares[9:] for file_id in share[1:]]
    other_ids = [share[index] for index in range(3) for share in shares[:9]][:22]
    model.run_job(tuple(f"/data/a/{file_id:04d}" for file_id in kept_ids + other_ids), kind=JobKind.STAGE)
    replicas = [model.state.files.get_replica(file_id, "east") for file_id in kept_ids]
    model.wait_for_state(model.submit("/data/a", worker_count=20, rate=50e6), "running", timeout=120)
    assert replicas == [model.state.files.get_replica(file_id, "east") for file_id in kept_ids]


def test_new_leader_keeps_the_spool_files_without_spare_parity_of_a_queued_job(create_model):
    model = create_model({"a": 6, "small": 1}, sites=ONE_CACHE_SITES, tape=Tape(drives=1), recall_window=86400)
    model.wait_for_state(model.submit("/data/small", worker_count=20, runtime=100), "running")
    model.sites["east"].stopped_servers = {"server-east-0"}
    model.submit("/data/small", worker_count=20, runtime=100)
    job_id = model.submit("/data/a", worker_count=20)
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.advance(3)
    model.restart_broker()
    # The mover's report precedes the new leader's first round.
    orders = model.call(model.drives["mover-0"].build_report(model.now))
    assert model.get_job(job_id).state == "queued"
    assert orders.kept_file_ids == set(model.state.jobs[job_id].file_ids)
