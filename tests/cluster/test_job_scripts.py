"""The task contract as one table: every job script gives the right total, with and without `--output` and tasks."""

import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import costage
from costage.testbed import LinkConditions, Server, Site, Tape, Topology
from tests.cluster.job_scripts import CUT, SCRIPTS
from tests.programs import require_programs

pytestmark = [require_programs("fusermount3", "gcc", "make", "unshare"), pytest.mark.timeout(900)]

FILE_COUNT = 4
MODES = {
    "plain": (False, None),
    "tasks": (False, 1),
    "output": (True, None),
    "output and tasks": (True, 1),
}
PARALLEL_JOB_COUNT = 3
TIMEOUT = 300


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 64, servers)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )


@pytest.fixture(scope="module")
def expected_total(testbed, tmp_path_factory):
    """No event of the first file passes the cut."""
    directory, generator = tmp_path_factory.mktemp("archive"), random.Random(1)
    files = [[generator.randrange(1000 if index else CUT) for _ in range(2000)] for index in range(FILE_COUNT)]
    for index, events in enumerate(files):
        (directory / f"events{index}").write_text("".join(f"{event}\n" for event in events))
    testbed.archive_directory(directory, "/data")
    return sum(event > CUT for events in files for event in events)


def submit_script(root, name, mode):
    script, (has_output, files_per_task) = SCRIPTS[name], MODES[mode]
    directory = root / name.replace(" ", "_") / mode.replace(" ", "_") / "analysis"
    for path, text in (script.files | {"job.sh": f"#!/bin/bash -e\n{script.text}\n"}).items():
        (directory / path).parent.resolve().mkdir(parents=True, exist_ok=True)
        directory.mkdir(exist_ok=True)
        (directory / path).write_text(text)
    (directory / "job.sh").chmod(0o755)
    filters = subprocess.getoutput("grep Seccomp_filters /proc/self/status")
    job = costage.Client().submit(
        "/data",
        [directory / "job.sh", "{files}"],
        # Otherwise two tasks would wait for their leftover processes in turn.
        workers=FILE_COUNT if script.has_leftover and files_per_task else 2,
        files_per_task=files_per_task,
        rate="100kB/s",
        directory=directory,
        environment=os.environ | {"PYTHON": sys.executable, "FILTERS": filters},
        **{script.output_option: "**/result*.txt"} if has_output else {},
    )
    return job, directory


def read_result(job, directory, mode):
    status, texts = job.wait(TIMEOUT), []
    if MODES[mode][0] and status.state == "completed":
        entries = costage.Client().list_directory(f"/outputs/demo/{job.id}", recursive=True)
        texts = [costage.open(entry.path).read() for entry in entries]
    elif status.state == "completed":
        paths = (path for path in directory.rglob("result*.txt") if f"costage-{job.id}.before" not in path.parts)
        texts = list(map(Path.read_bytes, paths))
    return status, sum(int(word) for text in texts for word in text.split())


@pytest.fixture(scope="module")
def results(testbed, expected_total, tmp_path_factory):
    def run_case(case):
        return read_result(*submit_script(root, *case), case[1])

    def run_cases():
        cases = [(name, mode) for name in SCRIPTS for mode in MODES]
        waiting_jobs = {case: submit_script(root, *case) for case in cases if SCRIPTS[case[0]].has_leftover}
        other_cases = [case for case in cases if case not in waiting_jobs]
        with ThreadPoolExecutor(PARALLEL_JOB_COUNT) as executor:
            results = dict(zip(other_cases, executor.map(run_case, other_cases), strict=True))
        return results | {case: read_result(*submission, case[1]) for case, submission in waiting_jobs.items()}

    root = tmp_path_factory.mktemp("scripts")
    return testbed.start_function("east", run_cases).wait_for_result(800)


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_right_total(results, expected_total, name, mode):
    status, total = results[name, mode]
    assert (status.state, total) == ("completed", expected_total), status.reason
    assert any(notice.reason_code == "processes_killed" for notice in status.notices) == SCRIPTS[name].has_leftover
