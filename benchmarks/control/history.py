"""Commit a year of jobs and outputs to real etcd, at a fraction of the design target, and print etcd's size last.

The log writer, the checkpoints and the archival are the broker's; the records are generated. No output is removed.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.control.catalog_import import FILES_PER_DATASET, MEAN_FILE_SIZE, get_dataset_path, get_peak_memory
from benchmarks.control.scale import initial_state
from benchmarks.control.scale.initial_state import SITES, WORKERS_PER_JOB
from costage.broker.names import archiver
from costage.model.config import ClusterConfig
from costage.model.jobs import Job, JobSpec, JobState, JobStatus
from costage.model.records import Output
from costage.model.segments import CatalogSegment, SegmentKind
from costage.model.state import Change
from costage.model.units import format_size
from costage.store.catalog.segment_store import compute_segment_id
from costage.store.codec import encode_value
from costage.store.etcd.client import connect_etcd
from costage.store.log.deltas import LoggedState
from costage.testbed import Testbed

DAILY_JOB_COUNT = 4000
JOBS_PER_DELTA = 50


class HistoryGenerator:
    def __init__(self, scale: initial_state.Scale) -> None:
        self.logged, self.changes, self.segment_size = LoggedState(), [], 0
        self._state, self._random, self._scale = self.logged.state, random.Random(0), scale
        self._state.next_file_id = scale.file_count
        self._environment = {f"VARIABLE{index}": self._random.randbytes(20).hex() for index in range(60)}
        initial_state.add_servers(self._state, scale, ["localhost"] * len(SITES))
        self._seeder = initial_state.ReplicaSeeder(self._state)
        for dataset_index in range(0, 5 * scale.cached_dataset_count, 5):
            for file_id in range(dataset_index * FILES_PER_DATASET, (dataset_index + 1) * FILES_PER_DATASET):
                size = int(MEAN_FILE_SIZE * (0.5 + self._random.random()))
                self._seeder.add_cached_file(file_id, size, self._random.getrandbits(63))

    def _apply_changes(self, *changes: Change) -> None:
        for change in changes:
            self._state.apply(change)
        self.changes += changes

    def skip_jobs(self, job_count: int, now: float) -> None:
        """Add what remains in the state of `job_count` archived jobs."""
        state, output_count = self._state, job_count * WORKERS_PER_JOB
        self._seeder.add_outputs(output_count)
        state.next_job_id += job_count
        counts = {
            SegmentKind.JOBS: job_count // archiver.JOBS_PER_SEGMENT,
            SegmentKind.OUTPUTS: output_count // archiver.OUTPUTS_PER_SEGMENT,
        }
        for kind in Counter(counts).elements():
            state.apply(CatalogSegment(os.urandom(32).hex(), 0, 0, state.next_segment_index, kind, now))

    def add_job(self, now: float) -> None:
        state, generator = self._state, self._random
        job_id, user, site_index = (
            state.next_job_id,
            f"user{generator.randrange(6000)}",
            generator.randrange(len(SITES)),
        )
        dataset_index = 5 * generator.randrange(self._scale.cached_dataset_count)
        spec = JobSpec((get_dataset_path(dataset_index),), ("analysis", "{files}"), environment=self._environment)
        file_ids = tuple(range(dataset_index * FILES_PER_DATASET, (dataset_index + 1) * FILES_PER_DATASET))
        job = Job(job_id, user, spec, SITES[site_index], WORKERS_PER_JOB, 50e6, 1800.0, file_ids, 0, now)
        self._apply_changes(job, JobStatus(job_id, JobState.COMPLETED, ended_at=now))
        mean_size = generator.lognormvariate(15, 1.5)
        for index in range(WORKERS_PER_JOB):
            path, file_id = f"/outputs/{user}/{job_id}/{index}/histograms.root", state.next_file_id
            size, content_id = int(mean_size * (0.8 + 0.4 * generator.random())), generator.getrandbits(63)
            checksum = f"adler32:{generator.getrandbits(32):08x}"
            self._apply_changes(Output(path, file_id, size, content_id, checksum, user, now, job_id=job_id))
            for site in (SITES[site_index], SITES[site_index - 1]):
                self._apply_changes(self._seeder.build_replica(file_id, site, size, content_id, is_durable=True))

    def archive_records(self, now: float) -> None:
        state = self._state
        for kind, select in ((SegmentKind.JOBS, archiver.select_jobs), (SegmentKind.OUTPUTS, archiver.select_outputs)):
            if segment := select(state):
                self.segment_size += len(data := encode_value(segment))
                self._apply_changes(CatalogSegment(compute_segment_id(data), 0, 0, state.next_segment_index, kind, now))
                self._apply_changes(*archiver.iterate_archivals(state, segment), *archiver.list_expired_segments(state))


async def commit_history(config: ClusterConfig, fraction: float, day_count: int, skipped_day_count: int) -> int:
    """Return the size of the largest member's database file, which never shrinks."""
    history, started_at = HistoryGenerator(initial_state.compute_scale(fraction)), time.time()
    history.skip_jobs(round(DAILY_JOB_COUNT * fraction * skipped_day_count), started_at)
    job_count = round(DAILY_JOB_COUNT * fraction * day_count)
    async with connect_etcd(config, "") as etcd:
        page_directory = Path(config.brokers[0].data_directory, "pages")
        writer = await initial_state.write_state(etcd, history.logged, page_directory)
        for number in range(1, job_count + 1):
            history.add_job(now := started_at + number / job_count * day_count * 86400)
            if number % JOBS_PER_DELTA == 0 or number == job_count:
                history.archive_records(now)
                await writer.commit_changes(history.changes, now)
                history.changes = []
                if history.logged.is_checkpoint_due():
                    await writer.write_checkpoint(*writer.prepare_checkpoint())
            if number % (job_count // 10) == 0 or number == job_count:
                size = max(Path(member.data_directory, "member/snap/db").stat().st_size for member in config.etcd)
                page_size = sum(path.stat().st_size for path in page_directory.iterdir())
                sizes = size, history.segment_size + page_size, get_peak_memory(os.getpid())
                text = "etcd {}, segments {}, memory {}".format(*map(format_size, sizes))
                total = history.logged.state.next_job_id - 1
                print(f"{total:,} jobs, {total * WORKERS_PER_JOB:,} outputs: {text}", flush=True)
    return size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fraction", type=float, default=0.1, help="0.1 is the first user's 400 jobs a day")
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--skip-days", type=int, default=0, help="start from the state after this many days")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, shaped=False) as testbed:
        for process in testbed.list_processes():
            if process.role != "etcd":
                testbed.faults.kill_process(process.name)
        size = asyncio.run(
            commit_history(
                testbed.config, arguments.fraction, arguments.days - arguments.skip_days, arguments.skip_days
            )
        )
    print(f"etcd after {arguments.days} days: {size / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
