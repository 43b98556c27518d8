"""`costage serve`: run one service process."""

import asyncio
import contextlib
import importlib
import os
import signal
import socket
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import click

from costage.model.config import load_config, split_address
from costage.model.durable import create_directory
from costage.model.errors import NewerStateError, UsageError
from costage.model.processes import raise_descriptor_limit
from costage.model.roles import get_roles
from costage.protocol.event_loop import create_event_loop
from costage.protocol.service_log import configure_logging

SERVICE_MODULES = {
    "broker": "costage.broker.service",
    "agent": "costage.agent.service",
    "blockserver": "costage.blockserver.service",
    "mover": "costage.mover.service",
    "gateway": "costage.access.gateway.service",
    "etcd": "costage.store.etcd.service",
}


async def _run_until_signal(service: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(service)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    try:
        with contextlib.suppress(asyncio.CancelledError):
            await task
    except ExceptionGroup as group:
        error: Exception | None = group.subgroup(NewerStateError)
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if error:
            raise error from None
        raise


def _is_local_host(host: str) -> bool:
    try:
        socket.create_server((host, 0), family=socket.getaddrinfo(host, 0)[0][0]).close()
    except OSError:
        return False
    return True


def _find_local_process(config_path: Path, role: str) -> str:
    config = load_config(config_path)
    roles = get_roles(config)
    processes = [process for process in config.list_processes() if roles[process.name] == role]
    names = [process.name for process in processes if _is_local_host(split_address(process.address)[0])]
    if not names:
        raise UsageError(f"no {role} in {config_path} has an address of this host")
    if len(names) > 1:
        raise UsageError(f"this host has {len(names)} processes of the role {role}: give --name {' or '.join(names)}")
    return names[0]


def _restrict_data_directory(config_path: Path, role: str, name: str) -> None:
    """Hide the service's files from the other accounts of this host, under which jobs run."""
    for process in load_config(config_path).list_processes():
        if process.name == name:
            directory = Path(process.data_directory)
            create_directory(directory)
            # Jobs must reach their own directories, which are below the agent's by default.
            for path in set(directory.iterdir()) if role == "agent" else {directory}:
                if path == directory or path.is_file() or path.name == "store":
                    path.chmod(path.stat().st_mode & 0o700)
    os.umask(0o066)


@click.command("serve")
@click.argument("role", type=click.Choice(list(SERVICE_MODULES)))
@click.option(
    "--config",
    "config_path",
    type=click.Path(path_type=Path),
    envvar="COSTAGE_CONFIG",
    required=True,
    help="The cluster's configuration file.",
)
@click.option("--name", help="The process's name in the configuration file; by default this host's only one of ROLE.")
@click.option(
    "--log-level", type=click.Choice(["debug", "info", "warning", "error"]), default="info", envvar="COSTAGE_LOG_LEVEL"
)
def command(role: str, config_path: Path, name: str | None, log_level: str) -> None:
    """Run one service process until SIGTERM. It logs JSON lines to standard error."""
    name = name or _find_local_process(config_path, role)
    configure_logging(name, log_level.upper())
    raise_descriptor_limit()
    _restrict_data_directory(config_path, role, name)
    service_module = importlib.import_module(SERVICE_MODULES[role])
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_run_until_signal(service_module.run_service(config_path, name)))
