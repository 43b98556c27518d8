"""The scenarios with jobs."""

import os
from concurrent.futures import ThreadPoolExecutor

import costage
from benchmarks.features.measuring import SITE, Run, print_duration
from costage.testbed import ArchiveFile

SLOT_COUNT = 4
FILE_SIZE = 1000


def archive_files(run: Run, directory: str, count: int) -> list[str]:
    files = [ArchiveFile(f"{directory}/events-{index:06}.root", FILE_SIZE, "T1") for index in range(count)]
    return [file.path for file in run.testbed.archive_files(files)]


def queue_jobs(run: Run, dataset: list[str], count: int) -> None:
    """Queue jobs with the label `queued` behind one that holds all slots."""

    def submit_jobs() -> None:
        client, options = costage.Client(), {"workers": SLOT_COUNT, "rate": "1MB/s"}
        blocker = client.submit(dataset[0], ["sleep", "3600"], **options)
        next(status for status in blocker.watch_status() if status.state == "running")
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda _: client.submit(dataset, ["true"], label="queued", **options), range(count)))

    with print_duration("submissions from 16 threads"):
        run.testbed.run_function(SITE, submit_jobs)


def measure_file_list(run: Run, count: int) -> None:
    """queued jobs with one list of 15,000 paths"""
    paths = archive_files(run, "/data/run", 15_000)
    queue_jobs(run, paths, count - 1)
    (run.directory / "list").write_text("\n".join(paths))
    run.time_command("submit --files-from list --workers 1 --label queued -- true")
    assert len(run.time_command("queue --label queued")) == count + 1
    run.print_peak_memory("broker", "agent")


def measure_label(run: Run, count: int) -> None:
    """queued jobs with one label"""
    queue_jobs(run, archive_files(run, "/data/run", 10), count)
    assert len(run.time_command(f"queue --label queued --limit {count}")) == count + 1
    run.time_command("cancel --label queued")
    run.time_command("wait --label queued", expected_status=1)
    assert len(run.time_command(f"queue --label queued --state cancelled --limit {count}")) == count + 1
    run.print_peak_memory("broker")


def measure_tasks(run: Run, count: int) -> None:
    """tasks on cold files of which one is corrupt, with a secondary file, a retry and a merge"""
    paths, [calibration_path] = archive_files(run, "/data/run", count), archive_files(run, "/data/calibration", 1)
    run.testbed.tape.corrupt_file(paths[-1])
    options = f"--files-per-task 1 --secondary {calibration_path} --rate 1MB/s --output part"
    [job_id] = run.time_command(f"submit /data/run {options} -- cp {{files}} part")
    options = f"--after {job_id} --workers 1 --rate 1kB/s --name merge"
    run.time_command(f"submit /outputs/demo/{job_id} {options} -- sh -c 'cat {{file_list}} | xargs cat | wc -c'")
    run.time_command(f"wait {job_id} merge", expected_status=1)
    run.time_command(f"retry {job_id} --exclude {paths[-1]}")
    run.time_command("retry merge")
    for line in (f"wait {job_id}", "wait merge", f"status {job_id}", f"logs {job_id}"):
        run.time_command(line)
    assert run.time_command("logs merge")[-1].endswith(str((count - 1) * FILE_SIZE))


def measure_submit_directory(run: Run, count: int) -> None:
    """files of 49 kB in the submit directory of 400 tasks"""
    archive_files(run, "/data/run", 400)
    run.time_command("stage /data/run --wait")
    for index in range(count):
        (run.directory / f"module{index}.py").write_bytes(os.urandom(49_000))
    [job_id] = run.time_command("submit /data/run --files-per-task 1 --rate 1MB/s --output part -- cp {files} part")
    run.time_command(f"wait {job_id}")
