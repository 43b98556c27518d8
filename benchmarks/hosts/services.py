"""Starts the `costage serve` processes of one host."""

import gc
import importlib
import os
from functools import partial
from pathlib import Path

from costage.cli.serve import SERVICE_MODULES
from costage.model.config import load_config, split_address
from costage.model.errors import UsageError
from costage.model.roles import get_roles
from costage.testbed.linux import fork_child, redirect_output
from costage.testbed.supervisor import run_serve_command


def _run_service(config_path: Path, role: str, name: str, log_directory: Path) -> None:
    redirect_output(log_directory / f"{name}.log")
    run_serve_command(config_path, role, name)


def run_services(config_path: Path, targets: list[str], log_directory: Path) -> None:
    """Run the processes whose name or host is in `targets`, until all have exited. None is restarted.

    They are forked after the imports, so that dozens start at once and share that memory.
    """
    config = load_config(config_path)
    roles = get_roles(config)
    processes = [each for each in config.list_processes() if {each.name, split_address(each.address)[0]} & {*targets}]
    if not processes:
        raise UsageError(f"{config_path} has no host or process named {' or '.join(targets)}")
    log_directory.mkdir(parents=True, exist_ok=True)
    for process in processes:
        importlib.import_module(SERVICE_MODULES[roles[process.name]])
        Path(process.data_directory).mkdir(parents=True, exist_ok=True)
        gc.freeze()
        pid = fork_child(
            process.name, partial(_run_service, config_path, roles[process.name], process.name, log_directory)
        )
        (log_directory / f"{process.name}.pid").write_text(f"{pid}\n")
    for _ in processes:
        os.wait()
