"""What all processes of a run agree on: the cluster, the times and the archive."""

import json
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path

from tests.history.content import BLOCK_SIZE

USER = "demo"
OUTPUT_DIRECTORY = f"/outputs/{USER}"
APPEND_DIRECTORY = f"{OUTPUT_DIRECTORY}/appends"
ARCHIVED_DIRECTORY = f"/data/{USER}"
EDGE_SIZES = (0, 1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 4)
EDGE_DATASET = "/data/edges"
HOT_DATASETS = ("/data/hot0", "/data/hot1")
LARGE_DATASET = "/data/large"
DEFAULT_FILE_SIZE = 18_000_000
"""Only files above 16 MiB have full-size blocks."""
MAX_LARGE_FILE_SIZE = 60_000_000
BULK_DATASET_PREFIX = "/data/bulk"
BULK_INTERVAL = 30.0
MIN_BULK_FILE_SIZE = 33 * BLOCK_SIZE
"""Only files above 32 MiB are sent during their tape read, and filled piece by piece."""
CORRUPT_DATASET = "/data/corrupt"
CORRUPT_PATH = f"{CORRUPT_DATASET}/file0-1500000"
"""Permanently corrupt on tape."""
COLD_DATASET_INTERVAL = 6.0
"""All clients turn to a new cold dataset at this interval, so their recalls collide."""
SMALL_DATASET_PREFIX = "/data/small"
SMALL_DATASET_INTERVAL = 15.0
SMALL_FILE_COUNT = 10
DIGESTS_PREFIX = "digests."
"""Of the outputs in which a job lists the digests of its inputs."""


def compute_link_rate(file_size):
    """An undegraded link carries the largest file in at most 5 s."""
    return max(40e6, file_size / 5)


@dataclass
class Scenario:
    seed: int
    duration: float
    processes: dict
    """The `role`, `site`, `address` and `data_directory` of each process name."""
    slots: dict
    """The slot count of each site."""
    recall_window: float
    server_lost_timeout: float
    round_trip: float
    interfaces: list = field(default_factory=list)
    think_time: float = 1.0
    """The mean delay between two operations of a client thread."""
    start: float = 0.0
    has_one_clock: bool = True
    """Whether all sites run on one machine."""
    file_size: int = DEFAULT_FILE_SIZE
    """Of the largest file. Above `MIN_BULK_FILE_SIZE`, the load also recalls and saves such files throughout."""
    archives_outputs: bool = False
    """Whether the load moves outputs to tape."""
    delay: float = 0.0
    """The seconds by which late faults have postponed the end of the load."""
    has_pending_faults: bool = False
    """The load continues beyond `end` while this is set."""

    @property
    def has_bulk_files(self):
        return self.file_size > MIN_BULK_FILE_SIZE

    @property
    def end(self):
        return self.start + self.duration + self.delay

    @property
    def archive_duration(self):
        """The seconds for which the archive has new datasets, including spare ones for a postponed end."""
        return 1.25 * self.duration

    def is_under_load(self, time):
        return self.has_pending_faults or time < self.end

    def save(self, directory):
        """Clients read the file concurrently."""
        temporary_path = Path(directory, "scenario.tmp")
        temporary_path.write_text(json.dumps(asdict(self), indent=1))
        temporary_path.replace(Path(directory, "scenario.json"))

    @classmethod
    def load(cls, directory):
        return cls(**json.loads(Path(directory, "scenario.json").read_text()))

    def list_processes(self, role=None, site=None):
        return [
            name
            for name, process in self.processes.items()
            if role in (None, process["role"]) and site in (None, process["site"])
        ]

    def get_host(self, name):
        return self.processes[name]["address"].rpartition(":")[0]

    def list_host_processes(self, *hosts):
        return [name for name in self.processes if self.get_host(name) in hosts]

    def _get_archive_offset(self, time):
        return min(max(time - self.start, 0), self.archive_duration)

    def get_cold_dataset(self, time):
        return f"/data/cold{int(self._get_archive_offset(time) / COLD_DATASET_INTERVAL)}"

    def get_small_dataset(self, time):
        return f"{SMALL_DATASET_PREFIX}{int(self._get_archive_offset(time) / SMALL_DATASET_INTERVAL)}"

    def get_bulk_index(self, time):
        return int(self._get_archive_offset(time) / BULK_INTERVAL)

    def get_bulk_dataset(self, time):
        return f"{BULK_DATASET_PREFIX}{self.get_bulk_index(time)}"

    def choose_bulk_size(self, generator):
        return MIN_BULK_FILE_SIZE + generator.randint(0, (self.file_size - MIN_BULK_FILE_SIZE) // 5)

    def list_files(self, dataset):
        if dataset == LARGE_DATASET:
            return [f"{dataset}/file0-{min(self.file_size, MAX_LARGE_FILE_SIZE)}"]
        if dataset == CORRUPT_DATASET:
            return [CORRUPT_PATH]
        generator = random.Random(f"{self.seed} {dataset}")
        sizes = [generator.randrange(count) * BLOCK_SIZE + generator.randrange(4096, BLOCK_SIZE) for count in (2, 4, 7)]
        sizes = EDGE_SIZES if dataset == EDGE_DATASET else sizes
        if dataset.startswith(SMALL_DATASET_PREFIX):
            sizes = [generator.randrange(4096, 100_000) for _ in range(SMALL_FILE_COUNT)]
        elif dataset.startswith(BULK_DATASET_PREFIX):
            sizes = [self.choose_bulk_size(generator) for _ in range(2)]
            sizes += [self.file_size] * (int(dataset.removeprefix(BULK_DATASET_PREFIX)) % 3 == 1)
        return [f"{dataset}/file{index}-{size}" for index, size in enumerate(sizes)]

    def list_datasets(self):
        cold_datasets = [
            f"/data/cold{index}" for index in range(int(self.archive_duration / COLD_DATASET_INTERVAL) + 1)
        ]
        small_count = int(self.archive_duration / SMALL_DATASET_INTERVAL) + 1
        small_datasets = [f"{SMALL_DATASET_PREFIX}{index}" for index in range(small_count)]
        datasets = [EDGE_DATASET, CORRUPT_DATASET, *HOT_DATASETS, *cold_datasets, LARGE_DATASET, *small_datasets]
        bulk_count = (int(self.archive_duration / BULK_INTERVAL) + 1) * self.has_bulk_files
        return datasets + [f"{BULK_DATASET_PREFIX}{index}" for index in range(bulk_count)]

    def choose_dataset(self, generator, now):
        weights = {
            self.get_cold_dataset(generator.uniform(self.start, now)): 1,
            self.get_cold_dataset(now - generator.uniform(0, 1.5 * self.recall_window)): 15,
            self.get_cold_dataset(now): 30,
            HOT_DATASETS[0]: 30,
            HOT_DATASETS[1]: 10,
            EDGE_DATASET: 12,
            CORRUPT_DATASET: 2,
            LARGE_DATASET: 3,
        }
        return generator.choices(list(weights), weights.values())[0]
