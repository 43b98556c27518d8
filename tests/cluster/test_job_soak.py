"""400 jobs under kills, pauses, cancellations and retries, on both backends, give exactly their expected results."""

# ruff: noqa: F811

import contextlib
import hashlib
import random
import time
from collections import Counter

import psutil
import pytest

import costage
from costage.model.identity import Identity
from costage.testbed.tape_content import generate_content
from tests.cluster.test_compute_backends import (  # noqa: F401
    FILE_SIZE,
    PATHS,
    python,
    root_directory,
    slurm_cluster,
    testbed,
)
from tests.cluster.test_compute_backends import pytestmark as backend_marks

pytestmark = [
    *backend_marks,
    pytest.mark.long,
    pytest.mark.timeout(900),
]

JOB_COUNT = 100
MAX_ACTIVE_JOB_COUNT = 10
# Like many analyses, it ignores failed reads and saves, and exits with 0.
ANALYSIS = "for path in {files}; do sleep 0.1; cat $path | sha256sum; done"
DESTINATIONS = {
    "output": "> sums",
    "mount": "> $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/sums",
    "local": "> sums-{index}",
    "stdout": "",
}


def read_result(client, job, destination, directory):
    if destination == "local":
        return b"".join(path.read_bytes() for path in directory.glob("sums-*"))
    if destination == "stdout":
        return b"".join(chunk.data for chunk in job.read_logs() if chunk.log_name.endswith("stdout"))
    entries = client.list_directory(f"/outputs/operator/{job.id}", recursive=True)
    return b"".join(client.open(entry.path).read() for entry in entries)


def run_jobs(token, root, seed):
    """Retry each job until it completes. Return the results, and how often an attempt ended for each reason."""
    client, generator = costage.Client(token=token), random.Random(seed)
    active_jobs, results, reason_counts = {}, {}, Counter()
    while len(results) < JOB_COUNT:
        while len(active_jobs) < min(MAX_ACTIVE_JOB_COUNT, JOB_COUNT - len(results)):
            (directory := root / str(number := len(active_jobs) + len(results))).mkdir()
            destination = generator.choice(list(DESTINATIONS))
            job = client.submit(
                PATHS,
                ["sh", "-c", f"{ANALYSIS} {DESTINATIONS[destination]}; true"],
                site=("east", "west")[number % 2],
                workers=2,
                rate="1MB/s",
                files_per_task=generator.choice([None, 1]),
                on_revoke=generator.choice(["stop", "requeue"]),
                output="sums" if destination == "output" else (),
                directory=directory,
                environment={"PATH": "/usr/bin:/bin"},
            )
            active_jobs[job] = destination, directory
        for job in list(active_jobs):
            status = job.get_status()
            if status.state == "completed":
                results[job.id] = read_result(client, job, *active_jobs.pop(job))
            elif status.state.is_final:
                assert status.attempt < 20, status
                reason_counts[f"{status.site} {status.reason_code}"] += 1
                job.retry()
            elif status.state == "running" and generator.random() < 0.03:
                job.cancel()
        time.sleep(0.2)
    return results, reason_counts


def inject_fault(testbed, python, generator):
    # Only this testbed's supervisors, reapers and mounts run its interpreter.
    workers = [each for each in psutil.process_iter(["cmdline"]) if (each.info["cmdline"] or [""])[0] == python]
    service = generator.choice(
        [each.name for role in ("agent", "broker", "server") for each in testbed.list_processes(role)]
    )
    kind = generator.choice(
        ["kill service", "pause service", *["kill worker", "kill worker", "pause worker"] * bool(workers)]
    )
    duration = generator.uniform(0.5, 3)
    with contextlib.suppress(psutil.NoSuchProcess):
        if kind == "kill worker":
            generator.choice(workers).kill()
        elif kind == "pause worker":
            (worker := generator.choice(workers)).suspend()
            time.sleep(duration)
            worker.resume()
        else:
            faults, is_kill = testbed.faults, kind == "kill service"
            (faults.kill_process if is_kill else faults.pause_process)(service)
            time.sleep(duration)
            (faults.restart_process if is_kill else faults.resume_process)(service)
    return kind


@pytest.mark.parametrize("seed", range(4))
def test_completed_jobs_have_each_input_exactly_once(testbed, slurm_cluster, root_directory, python, seed):
    (root := root_directory / f"soak-{seed}").mkdir()
    token, generator, fault_counts = testbed.issue_token(Identity("operator")), random.Random(seed), Counter()

    def run_load():
        try:
            return run_jobs(token, root, seed)
        finally:
            (root / "ended").touch()

    load = testbed.start_function("east", run_load)
    while not (root / "ended").exists():
        fault_counts[inject_fault(testbed, python, generator)] += 1
        time.sleep(2)
    results, reason_counts = load.wait_for_result()
    print(dict(fault_counts), dict(reason_counts))
    expected = sorted(f"{hashlib.sha256(generate_content(path, 0, FILE_SIZE)).hexdigest()}  -" for path in PATHS)
    assert {job_id: data for job_id, data in results.items() if sorted(data.decode().splitlines()) != expected} == {}
    assert len(fault_counts) == 4 and reason_counts["east cancelled"] and reason_counts["west cancelled"]
