import io
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from benchmarks.goodput.attribution import attribute_drive_time, attribute_slot_time
from benchmarks.goodput.bound import compute_bound
from benchmarks.goodput.record import JobResult, RunRecord, Sample, load_record, save_record
from benchmarks.goodput.report import build_report, format_report
from benchmarks.goodput.timeline import draw_timeline
from benchmarks.goodput.worker import JobFile, WorkerResult, run_worker
from benchmarks.goodput.workload import File, Job, Parameters, Workload
from costage.testbed import Site, Tape, Topology
from costage.testbed.tape_content import generate_content


@pytest.fixture
def record():
    topology = Topology((Site("archive"), Site("east", slots=2)), tape=Tape(drives=1, rate=1e6, mount_time=2.0))
    files = [File("/a", 10**7, "A", 0), File("/b", 10**7, "B", 0)]
    jobs = [Job(f"job{index}", "demo", "east", 3.0 * index, index, 1, 1e6, "sequential") for index in range(2)]
    results = [
        JobResult(
            f"job{index}", 100, 150, "completed", are_outputs_saved=True, workers=[WorkerResult(120, 20, 1, 0, size)]
        )
        for index, size in enumerate((2 * 10**7, 10**7))
    ]
    read = {
        "event": "read",
        "drive": "0",
        "cartridge": "A",
        "offset": 0,
        "length": 10**7,
        "duration": 10,
        "seek_time": 0,
    }
    events = [read | {"path": "/a", "time": 110}, read | {"path": "/b", "time": 125}]
    return RunRecord("test", Workload(Parameters(), topology, files, [[0, 1], [1]], jobs, []), 100, results, events)


def test_bound_counts_shared_files_once(record):
    times = compute_bound(record.workload).times
    assert times == {"tape": 24, "slots at east": 15, "links to east": 0.02, "last arrival": 20}


def test_report_of_saved_events(record, tmp_path):
    save_record(record, tmp_path / "events.json")
    report = build_report(load_record(tmp_path / "events.json"))
    assert (report.bound_fraction, report.jobs_per_hour, report.drive_use, report.violations) == (0.48, 144, 0.8, [])
    assert sum(report.drive_times.values()) == report.makespan
    assert format_report(report).endswith("on-rate goodput: 0.6 MB/s")
    assert len(draw_timeline(record).axes) == 6


@pytest.mark.parametrize(
    ("job_changes", "worker_changes", "on_rate_count", "violation_count"),
    [
        ({}, {"wait_time": 1.01}, 1, 0),
        ({"state": "revoked"}, {}, 1, 0),
        ({"has_starved_task": True}, {}, 1, 0),
        ({"state": "failed"}, {}, 1, 1),
        ({"are_outputs_saved": False}, {}, 1, 1),
        ({}, {"wrong_range_count": 1}, 2, 1),
        ({}, {"verified_size": 1}, 2, 1),
    ],
)
def test_report_detects_each_shortfall(record, job_changes, worker_changes, on_rate_count, violation_count):
    job = record.jobs[0]
    record.jobs[0] = replace(job, workers=[replace(job.workers[0], **worker_changes)], **job_changes)
    report = build_report(record)
    assert (report.on_rate_count, len(report.violations)) == (on_rate_count, violation_count)


@pytest.mark.parametrize(("slots", "on_rate_count"), [(("", ""), 2), (("1.0", "2.0"), 2), (("1.0", "1.0"), 1)])
def test_tasks_are_merged_into_workers_and_a_held_slot_counts_as_waiting(record, slots, on_rate_count):
    record.workload.jobs[0] = replace(record.workload.jobs[0], files_per_task=1)
    record.jobs[0].workers = [
        WorkerResult(110, 10, 0.8, verified_size=10**7, first_path="/a", slot=slots[0]),
        WorkerResult(125, 10, 0.0, verified_size=10**7, first_path="/b", slot=slots[1]),
        WorkerResult(135, 10, 0.0, verified_size=10**7, first_path="/b", slot=slots[1]),
    ]
    report = build_report(record)
    assert (report.on_rate_count, report.violations) == (on_rate_count, [])


def test_idle_time_excludes_the_time_of_drives_and_workers(record):
    assert build_report(record).idle_fraction == pytest.approx((5 + 10) / 50, abs=0.01)


def test_report_detects_a_service_that_has_exited_and_was_restarted(record):
    samples = [Sample(100 + index, {}, {}, exited_processes=names) for index, names in enumerate([[], ["east-1"], []])]
    assert build_report(replace(record, samples=samples)).violations == ["1 services exited without a fault: east-1"]


def test_report_detects_a_repeated_recall(record):
    record.tape_events.append(record.tape_events[0] | {"time": 140})
    assert "/a" in build_report(record).violations[0]


@pytest.mark.parametrize(("reads_in_turn", "wait_time"), [(False, 0.75), (True, 2.25)])
def test_worker_counts_wrong_and_short_reads_and_only_the_wait_that_processing_does_not_hide(
    monkeypatch, reads_in_turn, wait_time
):
    clock = SimpleNamespace(now=0.0, time=lambda: 0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda duration: setattr(clock, "now", clock.now + duration)
    monkeypatch.setattr("benchmarks.goodput.worker.time", clock)
    delays = iter([0.25, 0.5, 1.5, 0.0])

    class SlowFile(io.BytesIO):
        def read(self, length):
            clock.sleep(next(delays))
            return super().read(length)

    content = generate_content("/b", 0, 100) + generate_content("/a", 100, 2**20 - 101)
    result = run_worker(
        JobFile("sequential", 2**18, {"/a": 2**20}, reads_in_turn=reads_in_turn), lambda _: SlowFile(content), ["/a"]
    )
    assert result == WorkerResult(
        0.0, 4 + wait_time, wait_time, 0.25, verified_size=2**19, wrong_range_count=2, first_path="/a"
    )


def test_idle_drive_time_is_attributed_to_the_reason_of_the_jobs_with_files_on_tape(record):
    record.jobs[0].record_status(100, "tape", 10**7)
    record.jobs[0].record_status(112, "cache", 10**7)
    record.jobs[1].record_status(100, "recall_quota", 0)
    times, stalls = attribute_drive_time(record, 50)
    assert {cause: round(time, 1) for cause, time in times.items() if time} == {
        "streaming": 20,
        "no order": 2,
        "cache": 3,
        "after the last read": 25,
    }
    assert stalls == [(pytest.approx(5), pytest.approx(10), "drive", "cache")]


def test_gap_between_the_chunks_of_a_file_is_not_idle_time(record):
    record.tape_events[1] |= {"path": "/a", "offset": 10**7}
    times, stalls = attribute_drive_time(record, 50)
    assert (times["inside files"], stalls) == (5, [])


def test_empty_slots_are_attributed_to_the_jobs_that_could_use_them(record):
    for job, code in zip(record.jobs, ("staging", "disk_time"), strict=True):
        job.record_status(100, code, 0)
    record.jobs[0].launch_time, record.jobs[0].end_time = 118, 142
    times, stalls = attribute_slot_time(record, 50, "east", 2)
    assert {cause: round(time, 1) for cause, time in times.items() if time} == {
        "used": 20,
        "staging": 9,
        "disk_time": 10,
        "launch": 1,
        "save": 6,
        "no demand": 4,
    }
    assert max(stalls) == (pytest.approx(20), 0, "east", "disk_time")


def test_summary_names_each_job_that_missed_its_rate_and_stays_short(record):
    record.jobs[0].workers[0].wait_time = 4
    record.jobs[1].state, record.jobs[1].reason = "revoked", "a worker starved " * 100
    summary = build_report(record).summary
    assert "sequential API 0 e 20%(0) 4.0s@20" in summary
    assert "1 sequential API revoked@50: a worker starved" in summary
    record.jobs.extend(record.jobs * 50)
    record.workload.jobs.extend(record.workload.jobs * 50)
    text = format_report(build_report(record))
    assert len(text) - text.index("seed 1: makespan") < 1900
