"""The control state of a cluster whose caches are full."""

import contextlib
import gc
import multiprocessing
import pickle
import random
import shutil
import sqlite3
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.control.catalog_import import FILES_PER_CARTRIDGE, FILES_PER_DATASET, MEAN_FILE_SIZE, describe_file
from costage.model.config import ClusterConfig, split_address
from costage.model.file_table import FILES_PER_PAGE, FilePage
from costage.model.placement import ServerIndex
from costage.model.records import FileInfo, Removal, Replica, ReplicaState, Server
from costage.model.segments import CatalogSegment, Segment
from costage.model.state import ClusterState
from costage.model.striping.domains import build_layout, divide_servers
from costage.store.catalog.index import Catalog, open_catalog
from costage.store.catalog.segment_store import SegmentStore, compute_segment_id
from costage.store.codec import encode_value
from costage.store.database import get_mirror_path, remove_database
from costage.store.etcd.client import EtcdClient
from costage.store.log.deltas import LoggedState, read_log_status
from costage.store.log.writer import LogWriter
from costage.store.peers import PeerClient

SITES = tuple(f"site{index}" for index in range(8))
WORKERS_PER_JOB = 40
WORKER_RATE = 50e6
USER_COUNT = 600
_MEAN_OUTPUT_SIZE = 11e6
_FIRST_PORT = 7200
_CONTENT_IDS_OFFSET = 21 * 2 * FILES_PER_PAGE
"""In the stored form of a page with two layers."""
_FILES_PER_SHARD = 256 * FILES_PER_PAGE


class Scale(msgspec.Struct, frozen=True):
    file_count: int
    cached_dataset_count: int
    site_server_count: int
    site_job_count: int
    queued_job_count: int
    drive_count: int
    has_tasks: bool = False


def compute_scale(fraction: float) -> Scale:
    counts = (50e6, 10e6 / FILES_PER_DATASET, 125.1, 32, 1000, 40)
    return Scale(*(max(1, round(count * fraction)) for count in counts))


def get_cache_site(dataset_index: int) -> str:
    """Every fifth dataset is cached, so the cached file ids are scattered over the whole catalog."""
    return SITES[dataset_index // 5 % len(SITES)]


def _compute_parity_factor(server_count: int) -> float:
    """A site with few servers has narrow stripes, and would otherwise start overfull and evict cached datasets."""
    [capacities, *_] = divide_servers(dict.fromkeys(map(str, range(server_count)), 10**12), {})
    layout = build_layout(0, SITES[0], capacities)
    return (layout.data_count + layout.parity_count) / layout.data_count


def add_servers(state: ClusterState, scale: Scale, hosts: list[str], output_count: int = 0) -> None:
    """The servers are 93% full, and their disk time admits exactly `site_job_count` jobs at each site."""
    cached_size = -(-scale.cached_dataset_count // len(SITES)) * FILES_PER_DATASET * MEAN_FILE_SIZE
    stored_size = cached_size + 2 * output_count * _MEAN_OUTPUT_SIZE / len(SITES)
    capacity = int(stored_size * _compute_parity_factor(scale.site_server_count) / 0.93 / scale.site_server_count)
    site_rate = (scale.site_job_count + 0.5) * WORKERS_PER_JOB * WORKER_RATE / 0.9
    for site, host in zip(SITES, hosts, strict=True):
        names = [f"emulated-{site}-{index}" for index in range(scale.site_server_count)]
        groups = enumerate(divide_servers(dict.fromkeys(names, capacity), {}), state.next_layout_id)
        layouts = [build_layout(layout_id, site, capacities) for layout_id, capacities in groups]
        # The busiest server limits a layout. Admission also keeps one host in reserve, and each server is a host.
        usable_count = sum(1 / max(layout.read_shares.values()) for layout in layouts)
        rate = site_rate / usable_count * len(names) / max(len(names) - 1, 1)
        for index, name in enumerate(names):
            address = f"{host}:{_FIRST_PORT + index}"
            state.apply(Server(name, site, address, capacity, rate, name, inventory_id=name, host=name))
        for layout in layouts:
            state.apply(layout)


class ReplicaSeeder:
    def __init__(self, state: ClusterState) -> None:
        self._state, servers = state, ServerIndex(state)
        self._layout_ids = {site: [each.layout_id for each in servers.list_active_layouts(site)] for site in SITES}

    def build_replica(self, file_id: int, site: str, size: int, content_id: int, is_durable: bool = False) -> Replica:
        state, layout_ids = self._state, self._layout_ids[site]
        layout_id = layout_ids[(content_id >> 32) % len(layout_ids)]
        fields = state.next_generation, layout_id, size, content_id, is_durable
        state.next_generation += 1
        return Replica(file_id, site, ReplicaState.SEALED, *fields)

    def add_cached_file(self, file_id: int, size: int, content_id: int) -> None:
        site = get_cache_site(file_id // FILES_PER_DATASET)
        self._state.files.put_replica(self.build_replica(file_id, site, size, content_id))
        age = file_id // FILES_PER_DATASET * 7919 % 720 * 3600 + file_id % FILES_PER_DATASET * 4.3
        self._state.files.set_recall_time(file_id, time.time() - age)

    def add_outputs(self, count: int) -> None:
        """Generate up to 256 pages of outputs, and repeat them with new content ids."""
        state, page_count, generator = self._state, -(-count // FILES_PER_PAGE), np.random.default_rng(0)
        first_index = -(-state.next_file_id // FILES_PER_PAGE)
        state.next_file_id = first_index * FILES_PER_PAGE
        self._generate_outputs(min(page_count, 256) * FILES_PER_PAGE)
        for index in range(256, page_count):
            page = state.files.dump_page(first_index + index % 256)
            planes = generator.integers(2**63, size=FILES_PER_PAGE).view(np.uint8).reshape(-1, 8).T
            rows, content_ids = bytearray(page.rows), planes.repeat(2, axis=0).tobytes()
            rows[_CONTENT_IDS_OFFSET : _CONTENT_IDS_OFFSET + len(content_ids)] = content_ids
            state.files.load_page(first_index + index, msgspec.structs.replace(page, rows=bytes(rows)))
            state.next_file_id += FILES_PER_PAGE

    def _generate_outputs(self, count: int) -> None:
        """Add the two replicas of one output for each worker. Their names would be in segments, not in the state."""
        generator = random.Random(0)
        for index in range(count):
            if index % WORKERS_PER_JOB == 0:
                site_index, job_size = generator.randrange(len(SITES)), generator.lognormvariate(15, 1.5)
            size, content_id = int(job_size * (0.8 + 0.4 * generator.random())), generator.getrandbits(63)
            for site in (SITES[site_index], SITES[site_index - 1]):
                self._state.files.put_replica(
                    self.build_replica(self._state.next_file_id, site, size, content_id, True)
                )
            self._state.next_file_id += 1


def _create_shard(directory: Path, file_ids: range) -> Path:
    generator = random.Random(file_ids.start)
    Catalog(path := directory / f"shard-{file_ids.start}").add_files(
        FileInfo(index, name, size, generator.getrandbits(63), f"adler32:{adler32}", f"T{cartridge:05}", position)
        for index, (name, size, adler32) in zip(file_ids, map(describe_file, file_ids), strict=True)
        for cartridge, position in [divmod(index, FILES_PER_CARTRIDGE)]
    )
    gc.collect()  # Closes the connection, which would keep the shard's disk space in use after its removal.
    return path


def create_catalog(directory: Path, file_count: int) -> None:
    """Write the index that an import would give, in a fraction of the time. One empty segment stands for all."""
    (directory / "segments").mkdir(parents=True)
    data = encode_value(Segment())
    (directory / "segments" / compute_segment_id(data)).write_bytes(data)
    open_catalog(directory).load_segment(CatalogSegment(compute_segment_id(data), 0, file_count), Segment())
    shards = [range(file_count)[start : start + _FILES_PER_SHARD] for start in range(0, file_count, _FILES_PER_SHARD)]
    with (
        ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor,
        contextlib.closing(sqlite3.connect(catalog_path := next(directory.glob("catalog-*.sqlite")))) as database,
    ):
        database.execute("PRAGMA synchronous=OFF")
        for path in executor.map(partial(_create_shard, directory), shards):
            database.execute("ATTACH ? AS shard", (str(path),))
            database.executescript(
                "INSERT INTO files SELECT * FROM shard.files;"
                "INSERT INTO column_pages SELECT * FROM shard.column_pages; DETACH shard"
            )
            remove_database(path)
            remove_database(get_mirror_path(path))
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    remove_database(get_mirror_path(catalog_path))
    shutil.copyfile(catalog_path, get_mirror_path(catalog_path))


def _create_cached_pages(catalog_path: Path, scale: Scale, site: str) -> dict[int, FilePage]:
    """Return the pages of the files that `site` caches. No page has files of two cached datasets."""
    add_servers(state := ClusterState(), scale, list(SITES))
    seeder, catalog = ReplicaSeeder(state), sqlite3.connect(catalog_path)
    query = "SELECT file_id, size, content_id FROM files WHERE file_id >= ? AND file_id < ?"
    for index in range(5 * SITES.index(site), 5 * scale.cached_dataset_count, 5 * len(SITES)):
        state.next_generation = index * FILES_PER_DATASET + 1
        for row in catalog.execute(query, (index * FILES_PER_DATASET, (index + 1) * FILES_PER_DATASET)):
            seeder.add_cached_file(*row)
    return {index: state.files.dump_page(index) for index in state.files.list_page_indexes()}


def build_state(config: ClusterConfig, scale: Scale, catalog_directory: Path, output_count: int) -> LoggedState:
    logged = LoggedState()
    for record in open_catalog(catalog_directory).segments.values():
        logged.state.apply(record)
    assert logged.state.next_file_id == scale.file_count, f"the catalog has {logged.state.next_file_id} files"
    add_servers(logged.state, scale, [split_address(agent.address)[0] for agent in config.agents], output_count)
    if not (saved_table := catalog_directory / "cached-files.pickle").exists():
        create_pages = partial(_create_cached_pages, next(catalog_directory.glob("catalog-*.sqlite")), scale)
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
            for pages in executor.map(create_pages, SITES):
                for index, page in pages.items():
                    logged.state.files.load_page(index, page)
        saved_table.write_bytes(pickle.dumps((logged.state.files, scale.file_count + 1)))
    logged.state.files, logged.state.next_generation = pickle.loads(saved_table.read_bytes())
    ReplicaSeeder(logged.state).add_outputs(output_count)
    return logged


class LocalSegmentStore(SegmentStore):
    async def save_segment(self, segment: Segment) -> str:
        """Omit the copy at a second site, since no agent or broker runs."""
        return self.write_segment(encode_value(segment))


async def write_state(etcd: EtcdClient, logged: LoggedState, segment_directory: Path) -> LogWriter:
    """Replace the content of etcd, while no broker runs."""
    segments = LocalSegmentStore(segment_directory, "", PeerClient(None, []))
    writer = LogWriter(etcd, logged, await read_log_status(etcd, timeout=30), "benchmark", 0, segments)
    await writer.claim_leadership()
    await writer.rewrite_state()
    logged.state.apply(removal := Removal("Recovery", writer.epoch))
    await writer.commit_changes([removal], time.time())
    return writer
