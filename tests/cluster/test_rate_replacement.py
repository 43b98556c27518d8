"""A lasting shortfall replaces one job's rate, and outages of the control plane meanwhile affect no job."""

import sys
import time

import costage
from benchmarks.goodput.runner import find_active_broker
from costage.model.jobs import NoticeKind
from costage.protocol.api.admin_api import GetClusterStatus
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until

FILE_SIZE = 16 * 10**6
RATE = 5e6
JOB_TIMEOUT = 90
SERVERS = (Server(3),)
TOPOLOGY = Topology(
    (Site("archive", 0, SERVERS), Site("east", 2, SERVERS), Site("remote", 1)), tape=Tape(drives=1, mount_time=0.2)
)
# Appends a line to argv[2], then reads its share at RATE, over and over, until the file argv[1] exists.
WORKER = f"""
import itertools, os, sys, time, costage
from costage.testbed.tape_content import matches_content
print("started", file=open(sys.argv[2], "a"), flush=True)
for path in itertools.cycle(open(os.environ["COSTAGE_FILE_LIST"]).read().split()):
    with costage.open(path) as file:
        for offset in range(0, {FILE_SIZE}, 500_000):
            data = file.read(500_000)
            assert len(data) == 500_000 and matches_content(path, offset, data)
            time.sleep(500_000 / {RATE})
            if os.path.exists(sys.argv[1]):
                sys.exit()
"""


def test_shortfall_replaces_the_rate_while_a_standby_takes_over_and_an_agent_restarts(start_testbed, tmp_path):
    testbed = start_testbed(TOPOLOGY)
    testbed.archive_files(ArchiveFile(f"/data/run/{index}", FILE_SIZE, "tape") for index in range(6))
    stop_path, start_log = tmp_path / "stop", tmp_path / "starts"

    def submit_job(site, command):
        return costage.Client().submit("/data/run", command, site=site, workers=1, rate=f"{RATE:.0f}B/s").id

    def get_status(job_id):
        return testbed.run_function("east", lambda: costage.Client().get_job(job_id).get_status())

    def wait_for_end(job_id):
        return testbed.run_function("east", lambda: costage.Client().get_job(job_id).wait(JOB_TIMEOUT))

    command = [sys.executable, "-c", WORKER, stop_path, start_log]
    local_id, remote_id = (testbed.run_function("east", submit_job, site, command) for site in ("east", "remote"))
    wait_until(lambda: start_log.exists() and len(start_log.read_text().split()) == 2, JOB_TIMEOUT)
    for source in ("archive", "east"):
        testbed.faults.degrade_link(source, "remote", rate=0.75 * RATE)
    degraded_at = time.monotonic()

    # The paused leader still considers itself active when it resumes, so only fencing keeps it from committing.
    leader, epoch = find_active_broker(testbed), testbed.call_agent("east", GetClusterStatus()).epoch
    testbed.faults.pause_process(leader)
    assert wait_for_end(testbed.run_function("east", submit_job, "east", ["true"])).state == "completed"
    testbed.faults.resume_process(leader)
    assert testbed.call_agent("east", GetClusterStatus()).epoch > epoch
    [agent] = testbed.list_processes("agent", "east")
    testbed.faults.kill_process(agent.name)
    time.sleep(12)
    testbed.faults.restart_process(agent.name)

    notice = wait_until(lambda: get_status(remote_id).notices, JOB_TIMEOUT, interval=2)[0]
    assert time.monotonic() - degraded_at < 60 + 10
    assert notice.kind is NoticeKind.RATE_REDUCED and 0.5 * RATE < notice.rate < 0.9 * RATE
    assert "of its reserved 5 MB/s" in notice.reason
    assert get_status(remote_id).state == "running"
    stop_path.touch()
    local, remote = wait_for_end(local_id), wait_for_end(remote_id)
    assert (local.state, local.notices, remote.state) == ("completed", (), "completed")
    assert len(start_log.read_text().split()) == 2
