"""A command fails if a signal that it has not sent kills its background process, whenever the reaper sees that."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from costage.testbed import wait_until
from costage.worker.process.reaper import DRAIN_TIMEOUT

TIMEOUT = 60
WRITER_PROGRAM = """
import os, sys
from costage.worker.process import reaper, workers
exec(sys.argv[1])
# Each process blocks on its named pipe. Unlike a shell, `cat` reaps no child.
script = "(read line < writer.fifo; echo row) & echo $PPID $$ $! > ids; exec cat command.fifo"
request = reaper.CommandRequest(["sh", "-c", script], ".", dict(os.environ), "stdout", "stderr")
workers.WorkerProcess().run_command(request)
"""
MARK_DRAIN = """
def wait_for_children(self, timeout, wait=reaper._RunningCommand.wait_for_children):
    open("draining", "w").close()
    wait(self, timeout)
reaper._RunningCommand.wait_for_children = wait_for_children
reaper.DRAIN_TIMEOUT = 600
"""
SIGNAL_DURING_SCAN = """
def list_descendants(root_id, list_ids=reaper.list_descendants):
    import psutil, signal, time
    writer_id = int(open("ids").read().split()[2])
    if os.path.exists("scanned") and psutil.pid_exists(writer_id):
        os.kill(writer_id, signal.SIGKILL)
        while psutil.Process(writer_id).status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.01)
    return list_ids(root_id)
def waits_for_mount(process_id):
    open("scanned", "w").close()
reaper.list_descendants, reaper.waits_for_mount = list_descendants, waits_for_mount
"""


class BackgroundWriter:
    """A command that exits at the test's request, and leaves one process."""

    def __init__(self, directory, setup_code):
        self._directory = directory
        for name in ("command", "writer"):
            os.mkfifo(directory / f"{name}.fifo")
        arguments = [sys.executable, "-c", WRITER_PROGRAM, setup_code]
        self.supervisor = subprocess.Popen(arguments, cwd=directory, stderr=subprocess.PIPE, text=True)
        ids = wait_until(lambda: (directory / "ids").exists() and (directory / "ids").read_text(), TIMEOUT)
        self.reaper, self.command, self.writer = (psutil.Process(int(word)) for word in ids.split())

    def end_command(self):
        (self._directory / "command.fifo").write_text("\n")
        wait_for_exit(self.command)

    def read_error(self):
        error = self.supervisor.communicate(timeout=TIMEOUT)[1]
        assert bool(error) == bool(self.supervisor.returncode)
        return error


def wait_for_exit(process):
    wait_until(lambda: not process.is_running() or has_status(process, psutil.STATUS_ZOMBIE), TIMEOUT)


def has_status(process, status):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == status
    return False


def stop_process(process):
    process.suspend()
    wait_until(lambda: has_status(process, psutil.STATUS_STOPPED), TIMEOUT)


@pytest.fixture
def start_writer(tmp_path):
    jobs = []

    def start_writer(setup_code=""):
        jobs.append(BackgroundWriter(tmp_path, setup_code))
        return jobs[-1]

    yield start_writer
    for job in jobs:
        for process in (job.writer, job.command, job.reaper, job.supervisor):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        job.supervisor.wait()


def test_writer_that_is_killed_during_a_scan_of_descendants_fails_the_command(start_writer):
    job = start_writer(SIGNAL_DURING_SCAN)
    job.end_command()
    assert "signal 9 killed a background process" in job.read_error()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGUSR2, signal.SIGTERM])
def test_only_a_termination_request_may_kill_a_writer_right_after_its_command(start_writer, tmp_path, signal_number):
    job = start_writer(MARK_DRAIN)
    job.end_command()
    wait_until((tmp_path / "draining").exists, TIMEOUT)
    job.writer.send_signal(signal_number)
    error = job.read_error()
    assert not error if signal_number == signal.SIGTERM else f"signal {signal_number} killed a background" in error


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_only_a_termination_request_may_kill_a_writer_while_its_reaper_is_stopped(start_writer, signal_number):
    job = start_writer()
    stop_process(job.reaper)
    job.end_command()
    time.sleep(DRAIN_TIMEOUT)  # The minimum length of the stall.
    job.writer.send_signal(signal_number)
    wait_for_exit(job.writer)
    job.reaper.resume()
    error = job.read_error()
    assert not error if signal_number == signal.SIGTERM else "signal 9 killed a background process" in error


def test_command_may_kill_its_background_process_with_sigkill(start_writer):
    job = start_writer(MARK_DRAIN)
    job.writer.kill()
    job.end_command()
    assert not job.read_error()


def test_terminated_process_may_be_slow_to_exit(start_writer):
    job = start_writer(SIGNAL_DURING_SCAN.replace("SIGKILL", "SIGCONT"))
    stop_process(job.writer)
    job.writer.terminate()
    job.end_command()
    assert not job.read_error()
