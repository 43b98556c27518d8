"""Emulate the names of a year's outputs in one follower, and print what each further segment costs its event loop.

The catalog has a record and a file for every segment of the period, but rows only for `--names` outputs. Sizes and
load times are measured on those, and multiplied.
"""

import argparse
import asyncio
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from costage.broker.names import archiver
from costage.model.records import Output
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.model.state import ClusterState
from costage.model.units import format_size
from costage.store.catalog.index import open_catalog
from costage.store.catalog.segment_store import SegmentStore
from costage.store.codec import encode_value
from costage.store.log.deltas import LoggedState
from costage.store.names.namespace import Namespace

SEGMENT_SIZE = archiver.OUTPUTS_PER_SEGMENT


def create_segment(index: int) -> Segment:
    """The three outputs of each task, of jobs with 1,500 tasks."""
    generator, outputs = random.Random(index), []
    for file_id in range(index * SEGMENT_SIZE, (index + 1) * SEGMENT_SIZE):
        job_id, task_index, owner = file_id // 4500, file_id // 3 % 1500, f"user-{file_id // 4500 % 600}"
        path = f"/outputs/{owner}/{job_id}/{task_index}/{('histograms.root', 'counts.json', 'stdout')[file_id % 3]}"
        fields = generator.randrange(10**6), generator.getrandbits(63), f"adler32:{generator.getrandbits(32):08x}"
        saved_at, content_hash = 1.8e9 + file_id / 23, generator.getrandbits(63)
        outputs.append(
            Output(
                path,
                file_id,
                *fields,
                owner,
                saved_at,
                True,
                job_id,
                0,
                task_index,
                saved_at,
                content_hash=content_hash,
            )
        )
    return Segment(outputs=tuple(sorted(outputs, key=lambda output: output.path)))


def time_call(function: Callable[[], object]) -> float:
    started_at = time.thread_time()
    function()
    return time.thread_time() - started_at


class Follower:
    def __init__(self, directory: Path) -> None:
        self.logged = LoggedState()
        self.state: ClusterState = self.logged.state
        self.catalog = open_catalog(directory)
        peers: Any = SimpleNamespace(client=None, peers=[])
        self.segments = SegmentStore(directory / "segments", "east", peers)
        self.segments.retain_page_segments([])
        self.namespace = Namespace(self.catalog, self.state)
        self._directory = directory

    def add_empty_segments(self, count: int) -> None:
        for index in range(count):
            self.state.apply(CatalogSegment(segment_id := f"{index:064x}", 0, 0, index, SegmentKind.OUTPUTS))
            (self._directory / "segments" / segment_id).touch()
        self.catalog.segments = dict(self.state.segments)
        self.segments.ensure_segment = lambda segment_id: asyncio.to_thread(  # type: ignore[method-assign]
            (self._directory / "segments" / segment_id).read_bytes
        )

    async def add_segment(self, data: bytes) -> tuple[float, float, float]:
        """Return the time until lookups answer again, and the event loop's CPU time in all and in its longest step."""
        index, segment_id = self.state.next_segment_index, self.segments.write_segment(data)
        started_at, cpu_times = time.monotonic(), [time.thread_time()]
        self.state.apply(CatalogSegment(segment_id, 0, 0, index, SegmentKind.OUTPUTS))
        self.segments.request_update()
        while self.namespace.get_stale_kinds():
            await asyncio.sleep(0.005)
            cpu_times.append(time.thread_time())
        delay = time.monotonic() - started_at
        for _ in range(100):
            await asyncio.sleep(0.005)
            cpu_times.append(time.thread_time())
        return delay, cpu_times[-1] - cpu_times[0], max(map(float.__sub__, cpu_times[1:], cpu_times))


async def run_emulation(directory: Path, output_count: int, name_count: int) -> None:
    follower, segment_count = Follower(directory), name_count // SEGMENT_SIZE
    follower.add_empty_segments(output_count // SEGMENT_SIZE)
    task = asyncio.create_task(follower.segments.maintain_catalog(follower.catalog, follower.state, lambda: None))
    await asyncio.sleep(2)
    results, segment_size = [], 0
    for index in range(segment_count):
        segment_size += len(data := encode_value(create_segment(index)))
        results.append(await follower.add_segment(data))
    task.cancel()
    delay, cpu_time, longest_step = (sorted(values)[len(values) // 2] for values in zip(*results, strict=True))
    index_size = sum(path.stat().st_size for path in directory.glob("*.sqlite"))
    follower.catalog.outputs.count_outputs = lambda: output_count  # type: ignore[method-assign]
    check_time = time_call(lambda: archiver.compact_output_segments(follower.state, follower.catalog))
    snapshot_time = time_call(lambda: follower.logged.take_snapshot(is_full=False))
    paths = random.Random(0).sample(
        [each.path for index in range(segment_count) for each in create_segment(index).outputs], 1000
    )
    lookup_time = time_call(lambda: list(map(follower.namespace.get_file, paths))) / len(paths)
    print(f"{output_count:,} outputs in {len(follower.state.segments):,} segments; {name_count:,} have rows")
    print(f"a new segment: lookups wait {delay:.3f} s; loop CPU {cpu_time:.3f} s, longest step {longest_step:.3f} s")
    print(f"a lookup {1000 * lookup_time:.2f} ms; archiver check {check_time:.4f} s; checkpoint {snapshot_time:.4f} s")
    for name, size in (("segments", segment_size), ("index", index_size)):
        print(f"{name}: {size / name_count:.0f} B an output, {format_size(size * output_count / name_count)} in all")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.control.year_of_outputs", description=__doc__)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--outputs-per-day", type=int, default=2_000_000)
    parser.add_argument("--names", type=int, default=200_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_emulation(Path(directory), options.days * options.outputs_per_day, options.names))


if __name__ == "__main__":
    main()
