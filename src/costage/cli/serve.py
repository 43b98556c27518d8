"""`costage serve`: run one service process."""

import asyncio
import contextlib
import datetime
import importlib
import json
import logging
import resource
import signal
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import click
import uvloop

from costage.protocol.rpc_base import current_request_id

SERVICE_MODULES = {
    "broker": "costage.broker.service",
    "agent": "costage.agent.service",
    "blockserver": "costage.blockserver.service",
    "mover": "costage.mover.service",
    "gateway": "costage.access.gateway.service",
    "etcd": "costage.store.service",
}
_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message"}


class JsonFormatter(logging.Formatter):
    """One JSON object a line. Fields passed as `extra`, such as `job_id`, become keys."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if request_id := current_request_id.get():
            entry["request_id"] = request_id
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


async def _run_until_signal(service: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(service)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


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
@click.option("--name", required=True, help="The name of this process in the configuration file.")
@click.option(
    "--log-level", type=click.Choice(["debug", "info", "warning", "error"]), default="info", envvar="COSTAGE_LOG_LEVEL"
)
def command(role: str, config_path: Path, name: str, log_level: str) -> None:
    """Run one service process until SIGTERM. It logs JSON lines to standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(name))
    logging.basicConfig(level=log_level.upper(), handlers=[handler])
    logging.captureWarnings(True)
    # The usual soft limit of 1,024 descriptors is below one connection a worker.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    service_module = importlib.import_module(SERVICE_MODULES[role])
    uvloop.run(_run_until_signal(service_module.run_service(config_path, name)))
