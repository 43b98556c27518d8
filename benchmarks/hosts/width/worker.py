"""A task: read one mounted file at RATE bytes a second, write `result.out`, and print a `TaskRun` as JSON.

Usage: python -IS worker.py RATE START_LOG PATH. It imports only the standard library, so that its own cost is small.
"""

import json
import os
import sys
import time
import zlib

REQUEST_SIZE, OUTPUT_SIZE = 2**18, 100_000
OUTPUT_NAME = "result.out"


def build_output(run_id: str, checksum: str) -> bytes:
    """The content names the run, so that the output of another run of the same task is detected."""
    line = f"{run_id} {checksum}\n".encode()
    return (line * (OUTPUT_SIZE // len(line) + 1))[:OUTPUT_SIZE]


def run_task(rate: float, start_log: str, path: str) -> None:
    start_time, run_id = time.time(), os.urandom(8).hex()
    job_id, task_index = int(os.environ["COSTAGE_JOB_ID"]), int(os.environ["COSTAGE_TASK_INDEX"])
    # A job's logs show only one run of each task. This file on the worker's host shows all of them.
    with open(start_log, "a") as log:
        log.write(json.dumps([job_id, task_index]) + "\n")
    adler32, latencies, request_time = zlib.adler32(b""), [], time.time()
    with open(path, "rb", buffering=0) as file:
        while data := file.read(REQUEST_SIZE):
            reply_time = time.time()
            latencies.append(round(reply_time - request_time, 4))
            adler32 = zlib.adler32(data, adler32)
            time.sleep(max(reply_time + len(data) / rate - time.time(), 0))
            request_time = time.time()
    read_end_time, checksum = time.time(), f"adler32:{adler32:08x}"
    with open(OUTPUT_NAME, "wb") as output:
        output.write(build_output(run_id, checksum))
    run = {
        "run_id": run_id,
        "task_index": task_index,
        "worker_index": int(os.environ["COSTAGE_WORKER_INDEX"]),
        "host": os.uname().nodename,
        "path": path.removeprefix(os.environ["COSTAGE_MOUNT"]),
        "checksum": checksum,
        "start_time": start_time,
        "read_end_time": read_end_time,
        "end_time": time.time(),
        "latencies": latencies,
    }
    print(json.dumps(run, separators=(",", ":")))


if __name__ == "__main__":
    run_task(float(sys.argv[1]), *sys.argv[2:])
