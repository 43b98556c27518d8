"""Standard output is the whole output of exactly the runs that count."""

import itertools
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from costage.agent.compute import journal, logs
from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.logs import LogSource, read_logs
from costage.agent.compute.records import EventReceived
from costage.cli._jobs import MAX_BUFFERED_LINE_LENGTH, relay_logs
from costage.client import jobs
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.jobs import ANY_SITE, Job, JobKind, JobSpec, JobState, JobStatus
from costage.model.tasks import assign_reruns, encode_task_set, find_counted_attempts
from costage.protocol.api.job_api import GetJob, LogChunk, LogCursor, ReadLogs
from costage.protocol.api.pilot_api import LogWritten, TaskStarted, TaskSucceeded


def append_events(path, events):
    path.mkdir(parents=True, exist_ok=True)
    with (directory := AttemptDirectory(path)).journal_path.open("ab") as file:
        file.write(journal.encode_records(EventReceived(0, event) for event in events))
    return directory


def read_completed_logs(root, attempts, final_site, excluded_tasks=(), west_slot_count=1):
    """`attempts` has the site of each, the tasks that it has to run, and those that leave a log with a marker."""
    job = Job(1, "demo", JobSpec((), files_per_task=1), "east", 1, 1.0, 1.0, (1, 2), 0, 0.0)
    job, status = replace(job, excluded_tasks=excluded_tasks), JobStatus(1, JobState.FAILED)
    for attempt, (site, pending_indexes, logged_indexes) in enumerate(attempts):
        if attempt:
            status = replace(status, finished_tasks=encode_task_set({0, 1} - pending_indexes))
            status = replace(status, attempt=attempt, rerun_tasks=assign_reruns(job, status))
        events = (
            [
                TaskStarted(index),
                LogWritten(index, "stdout", b"task %d attempt %d" % (index, attempt)),
                TaskSucceeded(index),
            ]
            for index in logged_indexes
        )
        append_events(root / site / str(attempt), itertools.chain(*events))
    view = Mock(id=1, kind=JobKind.COMPUTE, state=JobState.COMPLETED, site=final_site, attempt=status.attempt)
    view.configure_mock(task_count=2, excluded_task_count=len(excluded_tasks))

    def handle_request(request, timeout=None, site=None):
        if isinstance(request, GetJob):
            return view
        sources = {each: LogSource(AttemptDirectory(root / site / str(each))) for each in range(len(attempts))}
        return read_logs(sources, request, True, find_counted_attempts(job, status))

    session = Mock(call=handle_request, config=Mock(grace_period=1, sites=[Mock(), Mock(slots=west_slot_count)]))
    session.config.sites[0].name, session.config.sites[1].name = "east", "west"
    session.config.agents = [Mock(site=site.name) for site in session.config.sites]
    return sorted(chunk.data.decode() for chunk in jobs.Job(session, view).read_logs())


def test_superseded_run_at_the_last_site_is_not_shown(tmp_path):
    attempts = [("east", {0, 1}, [0]), ("west", {0, 1}, [0]), ("east", {1}, [1])]
    assert read_completed_logs(tmp_path, attempts, "east") == ["task 0 attempt 1", "task 1 attempt 2"]


def test_logs_of_a_site_without_slots_are_shown(tmp_path):
    attempts = [("west", {0, 1}, [0]), ("east", {1}, [1])]
    assert read_completed_logs(tmp_path, attempts, "east", west_slot_count=0) == [
        "task 0 attempt 0",
        "task 1 attempt 1",
    ]


def test_superseded_run_does_not_replace_a_missing_log(tmp_path):
    with pytest.raises(UnavailableError, match="1 of 2 tasks are missing"):
        read_completed_logs(tmp_path, [("east", {0, 1}, [0]), ("west", {0, 1}, []), ("east", {1}, [1])], "east")


@pytest.mark.parametrize("final_site", ["west", ANY_SITE])
def test_exclusion_leaves_the_logs_of_the_other_tasks(tmp_path, final_site):
    attempts = [("west", {0, 1}, [0, 1]), ("west", set(), [])]
    assert read_completed_logs(tmp_path, attempts, final_site, (1,)) == ["task 0 attempt 0"]


def test_excluded_task_does_not_hide_a_missing_log(tmp_path):
    with pytest.raises(UnavailableError, match="1 of 1 tasks are missing"):
        read_completed_logs(tmp_path, [("west", {0, 1}, [1]), ("west", set(), [])], "west", (1,))


@pytest.mark.parametrize("reply_count", range(5))
def test_copies_continue_the_output_of_a_site_that_fails_between_two_replies(tmp_path, monkeypatch, reply_count):
    """West has a copy from before task 1 succeeded, and north a whole one."""
    monkeypatch.setattr(logs, "MAX_REPLY_SIZE", 1)
    events = [
        *map(TaskStarted, range(2)),
        *(LogWritten(index, "stdout", part) for part in (b"a", b"b") for index in range(2)),
    ]
    events += map(TaskSucceeded, range(2))
    site_events, reply_numbers = {"east": events, "west": events[:-1], "north": events}, itertools.count()
    directories = {site: append_events(tmp_path / site / "0", each) for site, each in site_events.items()}
    view = Mock(id=1, kind=JobKind.COMPUTE, state=JobState.COMPLETED, site="east", attempt=0)
    view.configure_mock(task_count=2, excluded_task_count=0)

    def handle_request(request, timeout=None, site=None):
        if isinstance(request, GetJob):
            return view
        if site == "east" and next(reply_numbers) >= reply_count:
            raise UnavailableError("no reply")
        assert request.reads_copies == (site != "east")
        return read_logs({0: LogSource(directories[site])}, request, True, {0: 0, 1: 0})

    sites = [SimpleNamespace(name=name, site=name, slots=1) for name in directories]
    session = Mock(call=handle_request, config=Mock(grace_period=1, sites=sites, agents=sites))
    chunks = list(jobs.Job(session, view).read_logs())
    assert [b"".join(chunk.data for chunk in chunks if chunk.process_index == index) for index in range(2)] == [
        b"ab"
    ] * 2


@pytest.mark.parametrize("prefix_lines", [False, True])
def test_long_lines_of_concurrent_workers_stay_whole(capsysbinary, prefix_lines):
    parts = [b"x" * (MAX_BUFFERED_LINE_LENGTH + 1)] * 2 + [b"end\nnext", b"\n"]
    chunks = [LogChunk("", index, "stdout", part, 0) for part in parts for index in range(2)]
    relay_logs(chunks, prefix_lines=prefix_lines)
    lines = [(b"[%d] " % index) * prefix_lines + line for line in b"".join(parts).split() for index in range(2)]
    assert capsysbinary.readouterr().out.splitlines() == lines


@pytest.mark.parametrize("state", [JobState.COMPLETED, JobState.FAILED])
def test_logs_at_a_removed_site_are_unavailable(state):
    view = Mock(id=1, kind=JobKind.COMPUTE, state=state, site="gone", attempt=0, task_count=2, excluded_task_count=0)
    session = Mock(config=Mock(grace_period=1, sites=[], agents=[]))
    session.call = lambda request, timeout=None, site=None: Session._rank_agents(session, site) if site else view
    job = jobs.Job(session, view)
    for chunks in (job.read_logs(), job.read_attempt_logs(0)):
        with pytest.raises(UnavailableError, match="site gone of job 1 is not in the configuration"):
            list(chunks)


def read_new_logs(directory, cursor, counted_attempts=None):
    """Return the data by task in the order of its arrival, and the last reply."""
    parts = []
    while (reply := read_logs({0: LogSource(directory)}, ReadLogs(1, cursor), True, counted_attempts)).chunks:
        parts, cursor = parts + [(chunk.process_index, chunk.data) for chunk in reply.chunks], reply.cursor
    groups = itertools.groupby(parts, key=lambda part: part[0])
    return [(index, b"".join(data for _, data in group)) for index, group in groups], reply


def test_logs_arrive_in_task_order_and_a_follower_reads_each_record_once(tmp_path, monkeypatch):
    monkeypatch.setattr(logs, "MAX_REPLY_SIZE", 3)
    events = [LogWritten(index, "stdout", part) for part in (b"ab", b"cd", b"ef") for index in (2, 0, 1)]
    directory = append_events(tmp_path, [*map(TaskStarted, range(3)), *events])
    parts, reply = read_new_logs(directory, LogCursor())
    assert parts == [(index, b"abcdef") for index in range(3)] and reply.is_finished

    append_events(tmp_path, [LogWritten(1, "stdout", b"g")])
    monkeypatch.setattr(journal, "_decoder", decoder := Mock(wraps=journal._decoder))
    assert read_new_logs(directory, reply.cursor)[0] == [(1, b"g")]
    assert decoder.decode.call_count == 2, "once for the index, and once for the reply"


def test_task_with_a_damaged_log_counts_as_missing(tmp_path):
    for index in range(2):
        events = [TaskStarted(index), LogWritten(index, "stdout", b"result %d" % index), TaskSucceeded(index)]
        directory = append_events(tmp_path, events)
    directory.journal_path.write_bytes(directory.journal_path.read_bytes().replace(b"result 1", b"result 7"))
    parts, reply = read_new_logs(directory, LogCursor(), {0: 0, 1: 0})
    assert (parts, reply.completed_indexes) == ([(0, b"result 0")], {0})


def test_job_directory_of_release_0_3_keeps_its_logs_and_its_age(tmp_path):
    (run_path := tmp_path / "job/run").mkdir(parents=True)
    (tmp_path / "secret").write_text("of the agent")
    contents = {"../handle": "7", "../launch.json": "{}", "0.results": '{"index":1,"version":1}\n{"index":3,"rea'}
    contents |= {f"{index}.files": "" for index in range(4)} | {"0.succeeded": "", "2.succeeded": ""}
    for name, text in (
        contents | {"0.stdout": "a" * 3_000_000, "0.stderr": "b", "1.stdout": "c", "3.stdout": "d"}
    ).items():
        (run_path / name).write_text(text)
    (run_path / "2.stdout").symlink_to(tmp_path / "secret")
    os.utime((directory := AttemptDirectory(run_path.parent)).path, (1000, 1000))
    expected = [(0, b"a" * 3_000_000 + b"b"), (1, b"c")]
    assert read_new_logs(directory, LogCursor())[0] == [*expected, (3, b"d")]
    parts, reply = read_new_logs(directory, LogCursor(), dict.fromkeys(range(4), 0))
    assert (parts, reply.completed_indexes) == (expected, {0, 1, 2})
    assert directory.path.stat().st_mtime == 1000 and not (run_path / "../launch.json").exists()
