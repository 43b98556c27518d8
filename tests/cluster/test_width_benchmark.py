"""The width benchmark on one machine, with the local backend."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

import costage
from benchmarks.hosts.width import report, runner
from benchmarks.hosts.width.record import Workload
from costage.testbed import Topology
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.topology import ADMIN_USER, Server, Site, Tape

WORKLOAD = Workload("test", job_worker_count=2, tasks_per_worker=2, task_times=(0.2, 0.3), dataset_count=1)


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=2, servers=(Server(count=3),)) for name in ("east", "west"))
    return Topology(sites, tape=Tape(drives=1, mount_time=0.1))


@pytest.fixture(scope="module")
def result(testbed, tmp_path_factory):
    layout, start_log = DirectoryLayout(testbed.directory), tmp_path_factory.mktemp("logs") / "starts"
    testbed.run_function("east", runner.stage_datasets, layout, WORKLOAD, 60)
    run = testbed.run_function("east", runner.run_jobs, layout, WORKLOAD, 4, start_log, 60, user=ADMIN_USER)
    return run, Counter(msgspec.json.Decoder(tuple[int, int]).decode_lines(start_log.read_bytes()))


def test_run_checks_every_task_at_both_sites(result):
    run, start_counts = result
    assert report.list_violations(run, start_counts) == []
    assert [(job.site, len(job.tasks), len(job.save_times)) for job in run.jobs] == [("east", 4, 4), ("west", 4, 4)]
    assert "tasks: 8 checked, 0 repeated" in report.format_report(run, start_counts)


def test_second_start_in_one_attempt_is_a_violation(result):
    run, start_counts = result
    job_id = run.jobs[0].job_id
    violations = report.list_violations(run, start_counts + Counter([(job_id, 1)]))
    assert violations == [f"job {job_id}: the hosts logged 2 starts of task 1"]


def test_lost_doubled_and_wrong_tasks_are_violations(result):
    tasks = sorted(result[0].jobs[0].tasks, key=lambda task: task.task_index)
    checksums = {task.path: task.checksum for task in tasks}
    violations = list(runner.check_tasks([tasks[1], tasks[1], replace(tasks[2], checksum="0"), tasks[3]], checksums))
    assert violations[:2] == ["task 0 has 0 results in the logs", "task 1 has 2 results in the logs"]
    assert [violation.partition(",")[0] for violation in violations[2:]] == ["task 2 read /width/test/0/0002 as 0"]


def test_output_of_another_run_is_a_violation(testbed, result):
    job = result[0].jobs[0]
    job = replace(job, tasks=[replace(task, run_id="other") if task.task_index == 3 else task for task in job.tasks])
    violations = testbed.run_function("east", lambda: list(runner.check_outputs(costage.Client(), job)))
    assert violations == [f"/outputs/{job.user}/{job.job_id}/3/result.out is not the output of the run other"]
