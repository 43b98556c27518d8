"""A job's worker: it reads at its reserved rate, records each read and notice, and saves an output."""

import importlib
import itertools
import json
import logging
import os
import signal
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from tests.history.content import compute_digest, generate_content, get_size
from tests.history.interfaces import INTERFACES, MountInterface
from tests.history.record import Recorder
from tests.history.scenario import Scenario

READ_SIZE = 2**19
OUTPUT_SIZE = 3000
READ_MODULE = "costage.client.read.file"


class NoticeHandler(logging.Handler):
    """A job that continues after a notice learns of it from a warning."""

    def __init__(self, recorder):
        super().__init__(logging.WARNING)
        self._recorder = recorder

    def emit(self, record):
        message = record.getMessage()
        if "revoked" in message or "reduced" in message:
            self._recorder.record_event("notice", message=message, is_reduction="reduced" in message)


def read_at_rate(recorder, interface_name, interface, paths, rate, duration):
    """Read `rate * duration` bytes, catching up after delays. Return whether every read succeeded."""
    start, byte_count = time.monotonic(), 0
    for path in itertools.cycle(paths):
        with ExitStack() as stack:
            file = None
            for offset in range(0, get_size(path) + 1, READ_SIZE):
                time.sleep(max(0, start + byte_count / rate - time.monotonic()))
                fields = {"path": path, "ranges": [(offset, READ_SIZE)], "interface": interface_name}
                with recorder.record_operation("read", **fields) as result:
                    file = file or stack.enter_context(interface.open_file(path, "rb"))
                    data = file.read(READ_SIZE)
                    result["digests"] = [compute_digest(data)]
                    byte_count += len(data)
                if result.error or byte_count >= rate * duration:
                    return not result.error


def save_output(recorder, interface, behavior):
    version = f"{recorder.process}-{OUTPUT_SIZE}"
    fields = {"path": f"{os.environ['COSTAGE_OUTPUT_DIRECTORY']}/result", "version": version}
    if behavior.get("has_output_glob"):
        recorder.record_event("job_output", job=int(os.environ["COSTAGE_JOB_ID"]), **fields)
        Path("result").write_bytes(generate_content(version))
        return True
    with recorder.record_operation("write", interface=behavior["interface"], **fields) as result:
        interface.write_file(fields["path"], generate_content(version))
    return not result.error


def find_mount_point(file_list):
    return Path(file_list).read_text().splitlines()[0].rpartition("/data/")[0]


def run_worker(history_directory, behavior, file_list=None):
    recorder = Recorder(history_directory, "worker", os.environ["COSTAGE_SITE"])

    def wait_for_termination():
        os.read(read_descriptor, 1)
        recorder.record_event("notice", message="SIGTERM")
        os._exit(1)

    # A signal handler would not run while the main thread is blocked in a read of the mount.
    signal.signal(signal.SIGTERM, lambda *_: None)
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    signal.set_wakeup_fd(write_descriptor)
    threading.Thread(target=wait_for_termination, daemon=True).start()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    logging.getLogger("costage").addHandler(NoticeHandler(recorder))
    job_id, index = int(os.environ["COSTAGE_JOB_ID"]), int(os.environ["COSTAGE_WORKER_INDEX"])
    scenario = Scenario.load(history_directory)
    # Jobs that are still queued when the load ends must not use up the time that recovery may take.
    duration = min(behavior["duration"], max(1, scenario.end - time.time()))
    paths = scenario.list_files(behavior["dataset"])
    paths = paths[index % len(paths) :] + paths[: index % len(paths)]
    name, rate = behavior["interface"], behavior["rate"]
    interface = MountInterface(find_mount_point(file_list)) if file_list else INTERFACES[name]()
    # The first open would import these, which takes over a second on a busy machine and is no wait for data.
    for module_name in {"python": [READ_MODULE], "fsspec": [READ_MODULE, "costage.access.filesystem"]}.get(name, ()):
        importlib.import_module(module_name)
    exit_status = 1
    with recorder.record_operation("worker", job=job_id, index=index, rate=rate) as result:
        if not read_at_rate(recorder, name, interface, paths, rate, duration):
            exit_status = 0  # Like a framework that skips unreadable files. The job must not count as completed.
        elif behavior.get("should_crash") and index == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        elif save_output(recorder, interface, behavior):
            result["is_finished"], exit_status = True, 0
    return exit_status


if __name__ == "__main__":
    sys.exit(run_worker(sys.argv[1], json.loads(sys.argv[2]), *sys.argv[3:]))
