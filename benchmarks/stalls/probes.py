"""The operations whose latency is measured. Each starts on a schedule, so a stall delays no later sample."""

import itertools
import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import costage
from costage.testbed.tape_content import generate_content

OPERATIONS = ("cached read", "output read", "save", "large save", "cold read", "job start")
INTERVALS = dict(zip(OPERATIONS, (1.0, 1.0, 1.0, 4.0, 2.0, 4.0), strict=True))
CACHED_PATH, OUTPUT_PATH = "/probes/cached", "/outputs/demo/fixed"
FILE_SIZE, SMALL_SIZE, LARGE_SIZE = 4 * 10**6, 10**5, 20 * 10**6

Durations = dict[str, dict[int, float]]
"""By operation and index."""


def save_output(path: str, size: int) -> None:
    with costage.open(path, "wb") as file:
        file.write(generate_content(path, 0, size))


def verify_file(path: str, size: int) -> None:
    with costage.open(path) as file:
        if file.read() != generate_content(path, 0, size):
            raise AssertionError(f"{path}: the content is wrong")


def _start_job(marker: Path) -> None:
    options = {"workers": 1, "site": "any", "time": "1m", "directory": marker.parent, "shared_directory": True}
    job = costage.Client().submit(CACHED_PATH, ["touch", str(marker)], **options)
    for index in itertools.count(1):
        if marker.exists():
            return
        if index % 50 == 0 and (status := job.get_status()).state.is_final and not marker.exists():
            raise costage.CostageError(f"job {job.id} is {status.state}: {status.reason}")
        time.sleep(0.02)


def run_probes(name: str, duration: float, cold_paths: list[str], directory: Path) -> tuple[Durations, list[str]]:
    """Return the durations and the errors. It starts when `directory` has the file `start`."""
    logging.disable(logging.WARNING)
    durations: Durations = {kind: {} for kind in OPERATIONS}
    errors, sizes = [], {}

    def save(index: int, size: int) -> None:
        save_output(path := f"/outputs/demo/{name}/{size}-{index}", size)
        sizes[path] = size

    operations: dict[str, Callable[[int], None]] = {
        "cached read": lambda index: verify_file(CACHED_PATH, FILE_SIZE),
        "output read": lambda index: verify_file(OUTPUT_PATH, SMALL_SIZE),
        "save": lambda index: save(index, SMALL_SIZE),
        "large save": lambda index: save(index, LARGE_SIZE),
        "cold read": lambda index: verify_file(cold_paths[index], FILE_SIZE),
        "job start": lambda index: _start_job(directory / f"{name}-job-{index}"),
    }

    def time_operation(kind: str, index: int) -> None:
        started_at = time.monotonic()
        try:
            operations[kind](index)
        except (costage.CostageError, AssertionError) as error:
            errors.append(f"{kind}: {type(error).__name__}: {error}")
        durations[kind][index] = time.monotonic() - started_at

    verify_file(CACHED_PATH, FILE_SIZE)
    (directory / f"{name}.ready").touch()
    while not (directory / "start").exists():
        time.sleep(0.02)
    timers = [
        threading.Timer(index * interval + offset / 8, time_operation, (kind, index))
        for offset, (kind, interval) in enumerate(INTERVALS.items())
        for index in range(int(duration / interval))
    ]
    for timer in timers:
        timer.start()
    for timer in timers:
        timer.join()
    (directory / f"{name}.finished").touch()
    while not (directory / "verify").exists():
        time.sleep(0.1)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(verify_file, sizes, sizes.values()))
    costage.Client().remove_outputs(sizes)
    return durations, errors
