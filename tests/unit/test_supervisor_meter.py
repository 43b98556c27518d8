"""What a supervisor's meter reports."""

import os
import subprocess
import sys
from unittest.mock import Mock

from costage.client.starvation import Cause
from costage.model.jobs import RevokePolicy
from costage.protocol.api.pilot_api import Share
from costage.protocol.api.worker_api import Reservation
from costage.worker.metering.meter import SupervisorMeter

BUSY_PROGRAM = """
import sys, time
data = b"x" * 50_000_000
while time.process_time() < 0.2:
    pass
print(flush=True)
sys.stdin.read()
"""


def test_report_has_the_usage_of_all_processes_of_a_worker():
    meter = SupervisorMeter(Reservation(0, 1e6, 1, 0.0, RevokePolicy.STOP, ()), link := Mock(), print)
    meter.add_share(Share(3, 1, []), os.getpid())
    first, second = (meter.directory.acquire_counters("3.0") for _ in range(2))
    meter.start()
    first.totals[0], second.totals[0], first.totals[Cause.ROUND_TRIP] = 100, 20, 0.01
    with subprocess.Popen([sys.executable, "-c", BUSY_PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        meter.close()
    [usage] = link.report_usages.call_args.args[0]
    assert (usage.index, usage.read_size, usage.fault_wait_time) == (3, 120, 0)
    assert usage.wait_time > 0 and usage.cpu_time > 0.15 and usage.peak_memory_size > 50e6
    assert not meter.directory.path.exists()
