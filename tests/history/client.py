"""The client process of one site: `python -m tests.history.client PHASE HISTORY_DIRECTORY`."""

import faulthandler
import functools
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from tests.history.file_load import COPY_INTERFACES, DIRECTORY_INTERFACES, FileLoad
from tests.history.interfaces import ALL_INTERFACES
from tests.history.job_load import JobLoad
from tests.history.record import Recorder
from tests.history.scenario import COLD_DATASET_INTERVAL, OUTPUT_DIRECTORY, Scenario

AUDIT_THREAD_COUNT = 8


def repeat_steps(scenario, site, files, steps):
    def repeat_step(index, step):
        generator = random.Random(f"{scenario.seed} {site} {index} {max(0, time.time() - scenario.start) // 10}")
        time.sleep(max(0, scenario.start - time.time()))
        if step == files.write_new_output:
            files.adopt_outputs()
        while scenario.is_under_load(time.time()):
            step(generator)
            time.sleep(generator.uniform(0, 2 * scenario.think_time))

    with ThreadPoolExecutor(len(steps)) as executor:
        list(executor.map(repeat_step, range(len(steps)), steps))


def generate_load(scenario, site, files, jobs):
    steps = [files.write_new_output, files.change_shared_output, files.observe_shared_output]
    steps += [files.read_archive] * 3 + [jobs.run_job] * 2 + [files.create_exclusive_output]
    if set(COPY_INTERFACES) & set(scenario.interfaces):
        steps.append(files.copy_output)
    if set(DIRECTORY_INTERFACES) & set(scenario.interfaces):
        steps.append(files.read_directory)
    steps += [files.read_sparse_ranges, files.reuse_missing_name, jobs.run_digest_job, files.write_batch]
    names = [name for name in scenario.interfaces if hasattr(ALL_INTERFACES[name], "write_with_timeout")]
    steps += [functools.partial(files.write_with_timeout, name) for name in names]
    steps += [files.append_line, *[files.archive_output] * scenario.archives_outputs]
    repeat_steps(scenario, site, files, steps)


def reuse_names(scenario, site, files, jobs):
    """Only an open connection takes a request to a paused agent. In its own process, no other thread uses it first."""
    repeat_steps(scenario, site, files, [files.reuse_missing_name])


def transfer_bulk_files(scenario, site, files, jobs):
    """In its own process, because copying such a file holds the GIL for a second."""
    repeat_steps(scenario, site, files, [files.read_bulk_file, files.replace_bulk_output])


def audit_jobs(scenario, site, files, jobs):
    while not jobs.list_jobs():
        time.sleep(3)
    if scenario.slots[site]:
        jobs.fill_slots()


def audit_files(scenario, site, files, jobs):
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        interfaces = itertools.cycle(name for name in scenario.interfaces if name not in ("command", "xroot"))
        list(executor.map(files.read_file, files.list_outputs(OUTPUT_DIRECTORY), interfaces))


def audit_archive(scenario, site, files, jobs):
    for path in scenario.list_files(scenario.get_cold_dataset(scenario.end - COLD_DATASET_INTERVAL)):
        files.read_file(path)
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        list(executor.map(files.read_file, files.list_archived_paths()))


PHASES = {
    "load": generate_load,
    "reuse_names": reuse_names,
    "bulk_files": transfer_bulk_files,
    "audit_jobs": audit_jobs,
    "audit_files": audit_files,
    "audit_archive": audit_archive,
}


def follow_load_end(scenario, history_directory):
    while scenario.has_pending_faults:
        time.sleep(0.2)
        saved = Scenario.load(history_directory)
        scenario.delay, scenario.has_pending_faults = saved.delay, saved.has_pending_faults


def run_client(phase, history_directory):
    faulthandler.register(signal.SIGTERM, chain=True)  # Shows where a client that had to be stopped was blocked.
    scenario, site = Scenario.load(history_directory), os.environ["COSTAGE_SITE"]
    recorder = Recorder(history_directory, "client", site)
    threading.Thread(target=follow_load_end, args=(scenario, history_directory), daemon=True).start()
    names = ["python"] if phase == "reuse_names" else scenario.interfaces
    with recorder.record_operation("client", phase=phase), ExitStack() as stack:
        for child_phase in ["reuse_names", *["bulk_files"] * scenario.has_bulk_files] if phase == "load" else ():
            command = sys.executable, "-m", "tests.history.client", child_phase, history_directory
            stack.enter_context(subprocess.Popen(command))
        interfaces = {name: ALL_INTERFACES[name](allow_incomplete=True) for name in names}
        files = FileLoad(scenario, site, recorder, interfaces)
        jobs = JobLoad(scenario, site, recorder, history_directory)
        PHASES[phase](scenario, site, files, jobs)


if __name__ == "__main__":
    run_client(*sys.argv[1:])
