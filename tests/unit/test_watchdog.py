"""A supervisor's meter, its report file, and the agent's watchdog."""

import os
import subprocess
import sys

from costage.agent.compute.watchdog import MAX_MISSED_REPORT_COUNT, Watchdog
from costage.client.starvation import Cause
from costage.model.jobs import Notice, NoticeKind, RevokePolicy
from costage.protocol.worker_api import Reservation
from costage.worker.job_directory import Share
from costage.worker.meter import SupervisorMeter
from costage.worker.report import SupervisorReport, decode_report

BUSY_PROGRAM = """
import sys, time
data = b"x" * 50_000_000
while time.process_time() < 0.2:
    pass
print(flush=True)
sys.stdin.read()
"""


def test_report_has_the_usage_of_all_processes_of_a_worker(tmp_path):
    meter = SupervisorMeter(Reservation(0, 1e6, 1, 0.0, RevokePolicy.STOP, ()), tmp_path / "report", print)
    meter.add_share(Share(3, 1, []), os.getpid())
    first, second = (meter.directory.acquire_counters("3.0") for _ in range(2))
    meter.start()
    first.totals[0], second.totals[0], first.totals[Cause.ROUND_TRIP] = 100, 20, 0.01
    with subprocess.Popen([sys.executable, "-c", BUSY_PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        meter.close()
    report = decode_report((tmp_path / "report").read_bytes(), SupervisorReport)
    [usage] = report.usages
    assert (report.is_final, usage.index, usage.read_size, usage.fault_wait_time) == (True, 3, 120, 0)
    assert usage.wait_time > 0 and usage.cpu_time > 0.15 and usage.peak_memory_size > 50e6
    assert not meter.directory.path.exists()


def test_only_a_supervisor_that_stops_before_its_final_report_revokes_the_job():
    watchdog, warning = Watchdog(), Notice(NoticeKind.WARNING, "worker_stopped", "", 1.0)
    reports = {"0": SupervisorReport(1, [], [warning], is_final=True), "1": SupervisorReport(1, [], [])}
    assert watchdog.handle_reports(reports) == [warning]
    notices = [watchdog.handle_reports(reports if index % 2 else {}) for index in range(MAX_MISSED_REPORT_COUNT)]
    assert not any(notices[:-1]) and [notice.reason_code for notice in notices[-1]] == ["unresponsive"]
