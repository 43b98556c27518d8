"""The hardware and the load of the first user and of the design target."""

from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.scheduling.cluster_model import build_model_config
from costage.model.config import ClusterConfig
from costage.testbed.topology import LinkConditions, Server, Site, Tape, Topology


class Load(NamedTuple):
    archive_size: float = 9e15
    jobs_per_day: float = 400
    user_count: int = 600
    day_count: float = 7
    zipf_exponent: float = 1.2
    dataset_size: float = 2e12
    """The mean. Sizes are uniform from half to one and a half times this."""
    worker_count: int = 40
    """The mean, distributed like `dataset_size`."""
    worker_rate: float = 50e6


def _build_config(
    site_count: int, slot_count: int, servers: Server, drive_count: int, link_rate: float
) -> ClusterConfig:
    """Drives have LTO-9's native rate; a mount includes the unload of the previous cartridge."""
    sites = tuple(Site(f"site{index}", slot_count, (servers,)) for index in range(site_count))
    tape = Tape(drives=drive_count, rate=400e6, mount_time=80, seek_time=45)
    return build_model_config(
        Topology(sites, default_link=LinkConditions(rate=link_rate), tape=tape, server_lost_timeout=600)
    )


SCENARIOS = {
    "first-user": (_build_config(5, 100, Server(20, 20 * 10**12, 400e6), 8, 5e9), Load()),
    "target": (_build_config(8, 1250, Server(125, 20 * 10**12, 600e6), 40, 12.5e9), Load(1e17, 4000, 6000, 1)),
}


def resize_cluster(
    config: ClusterConfig, drive_count: int | None, cache_size: int | None, link_rate: float | None
) -> ClusterConfig:
    """Return `config` with other totals. None keeps the configured value."""
    if drive_count:
        movers = (replace(config.movers[0], name=f"mover-{index}", drive=str(index)) for index in range(drive_count))
        config = replace(config, movers=tuple(movers))
    if cache_size:
        factor = cache_size / sum(server.capacity for server in config.servers)
        config = replace(
            config, servers=tuple(replace(item, capacity=int(item.capacity * factor)) for item in config.servers)
        )
    if link_rate:
        config = replace(config, links=tuple(replace(link, rate=link_rate) for link in config.links))
    return config
