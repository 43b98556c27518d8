"""Standard output is the whole output of exactly the runs that count."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from costage.agent.compute.logs import read_logs
from costage.cli._jobs import MAX_BUFFERED_LINE_LENGTH, relay_logs
from costage.client import jobs
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.jobs import ANY_SITE, Job, JobKind, JobSpec, JobState, JobStatus
from costage.model.tasks import assign_reruns, encode_task_set, find_counted_attempts
from costage.protocol.job_api import GetJob, LogChunk
from costage.worker.job_directory import JobDirectory


def read_completed_logs(root, attempts, final_site, excluded_tasks=(), west_slot_count=1):
    """`attempts` has the site of each, the tasks that it has to run, and those that leave a log with a marker."""
    job = Job(1, "demo", JobSpec((), files_per_task=1), "east", 1, 1.0, 1.0, (1, 2), 0, 0.0)
    job, status = replace(job, excluded_tasks=excluded_tasks), JobStatus(1, JobState.FAILED)
    for attempt, (site, pending_indexes, logged_indexes) in enumerate(attempts):
        if attempt:
            status = replace(status, finished_tasks=encode_task_set({0, 1} - pending_indexes))
            status = replace(status, attempt=attempt, rerun_tasks=assign_reruns(job, status))
        (directory := JobDirectory(root / site / str(attempt))).run_path.mkdir(parents=True)
        for index in logged_indexes:
            directory.get_log_path(index, "stdout").write_text(f"task {index} attempt {attempt}")
            directory.get_task_path(index, "succeeded").touch()
    view = Mock(id=1, kind=JobKind.COMPUTE, state=JobState.COMPLETED, site=final_site, attempt=status.attempt)
    view.configure_mock(task_count=2, excluded_task_count=len(excluded_tasks))

    def handle_request(request, timeout=None, site=None):
        if isinstance(request, GetJob):
            return view
        directories = {attempt: JobDirectory(root / site / str(attempt)) for attempt in range(len(attempts))}
        return read_logs(directories, request, True, find_counted_attempts(job, status))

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
