"""Submit 1,000 jobs of 1,500 files to the modelled design target, and print the CPU time of a planning slice last.

The caches are full. They are smaller than the target's, but too large for eviction to sort them whole.
"""

import random
import time

from benchmarks.goodput.report import get_percentile
from benchmarks.goodput.workload import File
from benchmarks.scheduling.cluster_model import ClusterModel
from benchmarks.sizing.scenarios import SCENARIOS, resize_cluster
from benchmarks.sizing.simulation import fill_caches
from costage.model.jobs import JobSpec

JOB_COUNT, JOBS_PER_STEP = 1000, 10
DATASET_COUNT, CACHED_DATASET_COUNT = 240, 80
DATASET_FILE_COUNT, CARTRIDGE_FILE_COUNT, FILE_SIZE = 1500, 4000, 1_300_000_000
DURATION = 50.0


class TimedModel(ClusterModel):
    def run_tick(self) -> None:
        start_time = time.thread_time()
        super().run_tick()
        self.tick_time = time.thread_time() - start_time


def create_model() -> TimedModel:
    config = resize_cluster(SCENARIOS["target"][0], None, CACHED_DATASET_COUNT * DATASET_FILE_COUNT * FILE_SIZE, None)
    files = (
        File(f"/data/{index // DATASET_FILE_COUNT:09d}/{index:09d}", FILE_SIZE, f"T{cartridge}", position)
        for index in range(DATASET_COUNT * DATASET_FILE_COUNT)
        for cartridge, position in [divmod(index, CARTRIDGE_FILE_COUNT)]
    )
    model = TimedModel(config, files)
    fill_caches(model, [(config.sites[index % len(config.sites)].name, index) for index in range(CACHED_DATASET_COUNT)])
    return model


def measure_ticks(model: TimedModel) -> list[float]:
    generator, end_time, tick_times = random.Random(1), model.now + DURATION, []
    while model.now < end_time:
        for _ in range(JOBS_PER_STEP * (len(model.state.jobs) < JOB_COUNT)):
            dataset, site = f"/data/{generator.randrange(DATASET_COUNT):09d}", generator.choice(model.config.sites).name
            spec = JobSpec((dataset,), ("analysis",), site=site, worker_count=40, rate=50e6, time_limit=2000)
            model.submit_job(spec, generator.uniform(0.2, 1) * DURATION, f"user{generator.randrange(600)}")
        model.step()
        tick_times.append(model.tick_time)
    return tick_times


if __name__ == "__main__":
    times = measure_ticks(create_model())
    print(", ".join(f"p{percent} {get_percentile(times, percent) * 1000:.0f} ms" for percent in (50, 100, 99)))
