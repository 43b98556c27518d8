"""What a private directory costs a task: `tar x` in a task against its plain time, and the time of an empty task.

Usage: python -m benchmarks.task_directories
"""

import os
import shutil
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import costage
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology

FILE_COUNT = 20_000
TASK_COUNT = 400
REPEAT_COUNT = 5
UNPACK_SCRIPT = 'TIMEFORMAT=%R; { time tar xf "$0"; } 2> time-$COSTAGE_TASK_INDEX'


def create_archive(root: Path) -> Path:
    for index in range(FILE_COUNT):
        (path := root / f"package/{index // 100}/{index}").parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(2000))
    with tarfile.open(archive_path := root / "package.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        archive.add(root / "package", "package")
    shutil.rmtree(root / "package")
    return archive_path


def run_job(dataset: str, command: list[str], directory: Path, **options: object) -> float:
    """Return the job's run time."""
    status = costage.Client().submit(dataset, command, directory=directory, rate="1MB/s", **options).wait()
    assert status.state == "completed", status.reason
    return status.ended_at - status.started_at


def measure_unpacking(root: Path) -> None:
    command = ["bash", "-c", UNPACK_SCRIPT, str(create_archive(root))]
    for _ in range(REPEAT_COUNT):
        plain_directory, job_directory = (Path(tempfile.mkdtemp(dir=root)) for _ in range(2))
        os.sync()
        subprocess.run(command, cwd=plain_directory, check=True)
        sync_start = time.monotonic()
        os.sync()
        sync_time = time.monotonic() - sync_start
        job_time = run_job("/data/0", command, job_directory, workers=1)
        assert len(list(job_directory.glob("package/*/*"))) == FILE_COUNT
        plain_time, task_time = (
            float(next(each.glob("time-*")).read_text()) for each in (plain_directory, job_directory)
        )
        print(
            f"tar x: {plain_time:.2f} s plain, {task_time:.2f} s in a task ({task_time / plain_time:.2f}); "
            f"sync {sync_time:.2f} s; the job with its return {job_time:.2f} s"
        )


def measure_short_tasks(root: Path) -> None:
    modes = {"--shared-directory": {"shared_directory": True}, "returned": {}, "--output": {"output": "h*"}}
    for name, options in [*modes.items()] * 3:
        directory, command = Path(tempfile.mkdtemp(dir=root)), ["sh", "-c", "echo 1 > h{index}"]
        job_time = run_job("/data", command, directory, workers=4, files_per_task=1, **options)
        print(f"{TASK_COUNT} tasks, {name}: {job_time:.2f} s")


def main() -> None:
    topology = Topology((Site("archive", 0, (Server(2),)), Site("east", 4, (Server(2),))))
    with tempfile.TemporaryDirectory() as root, Testbed.start(Path(root, "testbed"), topology) as testbed:
        testbed.archive_files(ArchiveFile(f"/data/{index}", 1000) for index in range(TASK_COUNT))
        testbed.run_command("east", ["costage", "stage", "/data", "--wait"], check=True)
        for measure in (measure_unpacking, measure_short_tasks):
            testbed.run_function("east", measure, Path(root))


if __name__ == "__main__":
    main()
