"""What the status page says of jobs."""

import re
from types import SimpleNamespace

import pytest

from costage.agent.monitoring import page
from costage.model.jobs import JobKind, JobState, Notice, NoticeKind, WorkerUsage
from costage.protocol.api.job_api import JobView

REVOCATION = Notice(NoticeKind.REVOKED, "disks", "3 of 4 disks at east have failed")


def build_job(**fields):
    defaults = {"id": 7, "name": "skim", "label": None, "user": "demo", "kind": JobKind.COMPUTE, "site": "east"}
    defaults |= {
        "state": JobState.RUNNING,
        "reason_code": "",
        "reason": "",
        "dataset": "/data/run",
        "command": ("true",),
    }
    defaults |= {"worker_count": 2, "rate": 7e7, "time_limit": 60, "file_count": 2, "total_size": 9, "staged_size": 9}
    return JobView(**defaults | {"submitted_at": 0.0, "started_at": 1.0} | fields)


def render_section(monkeypatch, section, job):
    monkeypatch.setattr(page, "list_problems", lambda snapshot: [])
    snapshot = SimpleNamespace(list_telemetry=list, config=SimpleNamespace(servers=()), overview=None, status=None)
    pages = {name: page.JobPage([job] * (name == section), 0, "", "") for name in ("queue", "rates", "ended")}
    return re.search(f'(?s)id="{section}".*?</section>', page.render_page(2.0, "east", snapshot, pages, ""))[0]


def test_revoked_job_that_continues_shows_no_reserved_rate(monkeypatch):
    job = build_job(notices=(REVOCATION,), reason_code=REVOCATION.reason_code, reason=REVOCATION.reason)
    text = render_section(monkeypatch, "rates", job)
    assert "revoked" in text and REVOCATION.reason in text and "140 MB/s" not in text


def test_revocation_of_an_earlier_attempt_leaves_the_reserved_rate(monkeypatch):
    assert "140 MB/s" in render_section(monkeypatch, "rates", build_job(notices=(REVOCATION,), attempt=1))


@pytest.mark.parametrize(("timestamp", "expected"), [(8 * 86400, "1970-01-09 00:00:00"), (1e15, "unknown")])
def test_job_page_gives_the_date_of_the_estimated_start(timestamp, expected):
    job = build_job(state=JobState.QUEUED, started_at=None, estimated_start=timestamp)
    assert f"Estimated start<dd>{expected}" in page.render_job_page(2.0, "east", job)


def test_job_page_marks_the_waiting_worker_and_escapes_users_text():
    usage = {"read_size": 1, "fault_wait_time": 0, "cpu_time": 1, "peak_memory_size": 1, "run_time": 10}
    workers = tuple(WorkerUsage(index=index, wait_time=wait_time, **usage) for index, wait_time in enumerate((0.1, 9)))
    notice = Notice(NoticeKind.WARNING, "blocked", "worker 1 waits for <b>")
    text = page.render_job_page(
        2.0, "east", build_job(workers=workers, notices=(notice,), name="<b>", command=("<b>",))
    )
    assert re.findall(r'class="problem">(\d+)%', text) == ["90"]
    assert "worker 1 waits for &lt;b&gt;" in text and "<b>" not in text
