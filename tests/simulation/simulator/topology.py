"""Draws a small cluster and its archive. Caches are small and timeouts short, so that a minute covers their limits."""

import itertools

from costage.model.config import (
    CONFIG_VERSION,
    ClusterConfig,
    LinkConfig,
    MoverConfig,
    ProcessConfig,
    ServerConfig,
    SiteConfig,
    TapeConfig,
)
from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE

_SITES = ("archive", "east", "west")


def build_server_config(site, index, capacity, disks_per_host=1):
    return ServerConfig(
        f"{site}-{index}", site, f"{site}:{index}", "", capacity, 20e6, f"{site}-host-{index // disks_per_host}"
    )


def draw_config(generator):
    # More than 9 servers make a layout whose rows differ, so that cells can move without a new server.
    server_counts = [generator.choice([2, 3, 4]), generator.choice([2, 3, 3, 4, 5, 11]), generator.choice([0, 1, 2, 3])]
    servers = []
    for site, count in zip(_SITES, server_counts, strict=True):
        site_capacity = generator.choice([30, 40, 80]) * BLOCK_SIZE
        disks_per_host = generator.choice([1, 2, 4, 11]) if count > 9 else 1
        servers += [
            build_server_config(
                site, index, int(site_capacity / min(count, 8) * generator.uniform(1, 1.3)), disks_per_host
            )
            for index in range(count)
        ]
    spool_capacity = generator.choice([8, 100]) * BLOCK_SIZE
    return ClusterConfig(
        version=CONFIG_VERSION,
        security_directory="",
        sites=tuple(SiteConfig(site, generator.choice([3, 4, 8])) for site in _SITES),
        links=tuple(
            LinkConfig(sites, generator.choice([15e6, 50e6]), generator.uniform(0.02, 0.06))
            for sites in itertools.combinations(_SITES, 2)
        ),
        etcd=(),
        brokers=tuple(ProcessConfig(f"broker-{site}", site, f"{site}:100", "") for site in _SITES),
        agents=tuple(ProcessConfig(f"agent-{site}", site, f"{site}:101", "") for site in _SITES),
        servers=tuple(servers),
        movers=tuple(
            MoverConfig(f"mover-{index}", "archive", f"archive:{200 + index}", "", f"drive-{index}", spool_capacity)
            for index in range(generator.randint(1, 2))
        ),
        tape=TapeConfig("model", {}, drive_rate=generator.choice([4e6, 20e6]), mount_time=0.5, seek_time=0.1),
        recall_window=generator.choice([10.0, 25.0, 50.0]),
        server_lost_timeout=generator.choice([6.0, 10.0]),
        upload_timeout=generator.choice([8.0, 20.0]),
        grace_period=1.0,
        output_fraction=0.8,
    )


def draw_files(generator):
    files = []
    for file_id in range(generator.randint(8, 30)):
        size = generator.choice([0, 1, BLOCK_SIZE, *(generator.randint(1, 6 * BLOCK_SIZE) for _ in range(12))])
        path, content_id = f"/data/file-{file_id:02}", generator.getrandbits(63)
        files.append(FileInfo(file_id, path, size, content_id, "adler32:00000001", f"tape-{file_id // 6}", file_id % 6))
    return files
