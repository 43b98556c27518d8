"""The roles of `costage serve`."""

from costage.model.config import ClusterConfig


def get_roles(config: ClusterConfig) -> dict[str, str]:
    """Return the role of each process name."""
    groups = {
        "etcd": tuple(member for member in config.etcd if not member.is_external),
        "broker": config.brokers,
        "agent": config.agents,
        "blockserver": config.servers,
        "mover": config.movers,
        "gateway": config.gateways,
    }
    return {process.name: role for role, processes in groups.items() for process in processes}
