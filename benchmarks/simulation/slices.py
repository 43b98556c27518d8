"""Submit 1,000 jobs of 1,500 files to the modelled design target, and print the CPU time of a planning slice last.

The caches are full. They are smaller than the target's, but too large for eviction to sort them whole.
"""

import gc
import random
import time
from typing import ClassVar

from benchmarks.goodput.report import get_percentile
from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.broker.leader.core_runner import run_timed_tick
from costage.model.jobs import JobSpec
from costage.store.log.follower import COLLECTION_THRESHOLD
from costage.testbed.topology import LinkConditions, Server, Site, Tape, Topology

JOB_COUNT, JOBS_PER_STEP = 1000, 10
DATASET_COUNT, CACHED_DATASET_COUNT = 240, 80
DATASET_FILE_COUNT, CARTRIDGE_FILE_COUNT, FILE_SIZE = 1500, 4000, 1_300_000_000
DURATION = 50.0


class TimedModel(ClusterModel):
    tick_times: ClassVar[list[float]] = []

    def run_tick(self) -> None:
        start_time = time.thread_time()
        run_timed_tick(self.core, self.now)
        self.core.take_changes()
        self.tick_times.append(time.thread_time() - start_time)


def create_model() -> TimedModel:
    servers = Server(125, CACHED_DATASET_COUNT * DATASET_FILE_COUNT * FILE_SIZE // 800, 600e6)
    sites, tape = tuple(Site(f"site{index}", 1250, (servers,)) for index in range(8)), Tape("site0", 40, 400e6, 80, 45)
    config = build_model_config(Topology(sites, default_link=LinkConditions(rate=12.5e9), tape=tape))
    files = (
        File(f"/data/{index // DATASET_FILE_COUNT:09d}/{index:09d}", FILE_SIZE, f"T{cartridge}", position)
        for index in range(DATASET_COUNT * DATASET_FILE_COUNT)
        for cartridge, position in [divmod(index, CARTRIDGE_FILE_COUNT)]
    )
    model = TimedModel(config, files)
    for start in range(0, CACHED_DATASET_COUNT * DATASET_FILE_COUNT, 100):
        model.fill_cache(sites[start // DATASET_FILE_COUNT % len(sites)].name, range(start, start + 100), start)
    return model


def measure_ticks(model: TimedModel) -> list[float]:
    generator, end_time, first_index = random.Random(1), model.now + DURATION, len(model.tick_times)
    while model.now < end_time:
        for _ in range(JOBS_PER_STEP * (len(model.state.jobs) < JOB_COUNT)):
            dataset, site = f"/data/{generator.randrange(DATASET_COUNT):09d}", generator.choice(model.config.sites).name
            spec = JobSpec(
                (dataset,),
                ("analysis",),
                site=site,
                worker_count=40,
                rate=50e6,
                time_limit=2000,
                files_per_task=generator.choice((None, 1)),
            )
            model.submit_job(spec, generator.uniform(0.2, 1) * DURATION, f"user{generator.randrange(600)}")
        model.step()
    return model.tick_times[first_index:]


if __name__ == "__main__":
    gc.set_threshold(COLLECTION_THRESHOLD)
    times = measure_ticks(create_model())
    print(", ".join(f"p{percent} {get_percentile(times, percent) * 1000:.0f} ms" for percent in (50, 100, 99)))
