"""The model by which the read plan is chosen, and the queue order that follows from it."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from costage.scheduler.tape.read_plan import ModelGroup, ModelJob, ModelSite, ReadModel, ReadPlanSearch, Schedule
from costage.scheduler.tape.read_planner import ReadPlanner


def build_model(jobs, groups, site_capacity=10.0):
    return ReadModel(jobs, groups, [ModelSite(site_capacity, 1.0, 0.0)], [0.0], [""], 1000.0, 1.0, 5.0, 1.0)


def build_whole_jobs(group_indexes, site_capacity=10.0):
    """Each job runs for 30 s on one of two groups of 8 bytes, which are on disk at another site."""
    jobs = [ModelJob(0, 30.0, 1.0, 0.0, 0.1, [index]) for index in group_indexes]
    holders = [tuple(np.flatnonzero(np.array(group_indexes) == index).tolist()) for index in range(2)]
    return build_model(jobs, [ModelGroup("", 8.0, 8.0, 0, 0, 0.0, (), each, ()) for each in holders], site_capacity)


@pytest.mark.parametrize(("site_capacity", "end_times"), [(10.0, [40, 40, 82]), (20.0, [40, 40, 48])])
def test_jobs_share_the_space_of_a_group_and_wait_for_that_of_another(site_capacity, end_times):
    schedule = Schedule(build_whole_jobs([0, 0, 1], site_capacity), [[0], [1]])
    assert schedule.end_times == pytest.approx(end_times, abs=1)


def test_task_job_is_limited_by_its_width():
    job, group = ModelJob(0, 10.0, 0.1, 5.0, 0.1, [0]), ModelGroup("", 8.0, 8.0, 1, 0, 0.0, (), (), (0,))
    assert Schedule(build_model([job], [group]), [[0]]).end_times == [40]


def test_search_joins_the_mounts_of_a_cartridge():
    jobs = [ModelJob(0, 1.0, 0.1, 0.0, 0.0, [index]) for index in range(3)]
    groups = [ModelGroup(name, 1.0, 1.0, 0, 1 << index, 0.0, (), (index,), ()) for index, name in enumerate("AAB")]
    search, generator = ReadPlanSearch(build_model(jobs, groups), [[0], [2], [1]]), random.Random(0)
    for _ in range(100):
        search.try_move(generator)
    assert sorted(search.best_plan) == [[0, 1], [2]]


def test_plan_passes_over_neither_a_priority_nor_for_long_over_the_first_job():
    statuses = {job_id: SimpleNamespace(priority=0) for job_id in (1, 2, 3)}
    state = SimpleNamespace(jobs=dict.fromkeys(statuses, SimpleNamespace(site="east")), job_statuses=statuses)
    planner, model = ReadPlanner(SimpleNamespace(state=state), max_delay=100), build_whole_jobs([1, 0, 0])
    groups = [SimpleNamespace(model=group, file_ids=np.array([index])) for index, group in enumerate(model.groups)]
    planner.set_model(model, groups, [1, 2, 3])
    assert planner.order_queue(0, [1, 2, 3]) == planner.order_queue(100, [1, 2, 3]) == [2, 3, 1]
    assert planner.order_queue(101, [1, 2, 3]) == [1, 2, 3]
    statuses[3].priority = 1
    assert planner.order_queue(102, [3, 1, 2])[0] == 3


def test_job_with_a_complete_dataset_precedes_tasks_that_could_start_sooner():
    statuses = {job_id: SimpleNamespace(priority=0) for job_id in (1, 2)}
    state = SimpleNamespace(jobs=dict.fromkeys(statuses, SimpleNamespace(site="east")), job_statuses=statuses)
    jobs = [ModelJob(0, 10.0, 0.1, 5.0, 0.1, [0]), ModelJob(0, 30.0, 1.0, 0.0, 0.1, [1])]
    groups = [ModelGroup("", 4.0, 4.0, 1, 0, 0.0, (), (), (0,)), ModelGroup("", 8.0, 8.0, 0, 0, 0.0, (), (1,), ())]
    planner = ReadPlanner(SimpleNamespace(state=state), max_delay=100)
    file_groups = [SimpleNamespace(model=group, file_ids=np.array([index])) for index, group in enumerate(groups)]
    planner.set_model(build_model(jobs, groups), file_groups, [1, 2])
    assert planner.search.best_schedule.start_times[0] < planner.search.best_schedule.start_times[1]
    assert planner.order_queue(0, [1, 2]) == [2, 1]
