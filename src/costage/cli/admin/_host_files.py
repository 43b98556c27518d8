"""The files that each role needs on its host."""

import shlex
from importlib import resources
from pathlib import Path

from costage.model.config import ClusterConfig, ProcessConfig, split_address
from costage.model.errors import UsageError
from costage.model.imports import LINKED_PYTHON
from costage.model.roles import get_roles
from costage.protocol.auth import tls

_TLS_FILES = (tls.SERVICE_CERTIFICATE_FILE, tls.SERVICE_KEY_FILE)
_CONTROL_FILES = (*_TLS_FILES, tls.CAPABILITY_KEY_FILE, tls.TOKEN_KEY_FILE)
_ROLE_FILES = {"etcd": _TLS_FILES, "blockserver": (*_TLS_FILES, tls.CAPABILITY_KEY_FILE)}


def select_processes(config: ClusterConfig, names: tuple[str, ...]) -> list[ProcessConfig]:
    """Return the processes that have one of `names` as their name or as the host of their address."""
    processes: dict[ProcessConfig, None] = {}
    for name in names:
        matches = [each for each in config.list_processes() if name in (each.name, split_address(each.address)[0])]
        if not matches:
            raise UsageError(f"the configuration has no process or host named {name!r}")
        processes |= dict.fromkeys(matches)
    return list(processes)


def list_security_files(config: ClusterConfig, processes: list[ProcessConfig]) -> list[Path]:
    """No role needs the key of the certificate authority."""
    roles = get_roles(config)
    names = {name for process in processes for name in _ROLE_FILES.get(roles[process.name], _CONTROL_FILES)}
    return [Path(config.security_directory, name) for name in (tls.CA_CERTIFICATE_FILE, *sorted(names))]


def get_account(role: str, service_account: str) -> str:
    """The agent needs root to start each job as its submitter."""
    return "root" if role == "agent" else service_account


def _quote_unit_argument(argument: object) -> str:
    return shlex.quote(str(argument).replace("\\", "\\\\").replace("%", "%%"))


def format_unit(role: str, process: ProcessConfig, config_path: Path, service_account: str) -> str:
    arguments = [LINKED_PYTHON, "-I", "-m", "costage", "serve", role, "--config", config_path, "--name", process.name]
    template = resources.files(__package__).joinpath("costage.service.in").read_text()
    return template.format(
        role=role,
        name=process.name,
        data_directory=_quote_unit_argument(process.data_directory),
        command=" ".join(map(_quote_unit_argument, arguments)).replace("$", "$$"),
        account=get_account(role, service_account),
        # Jobs and their mounts outlive the agent. "mixed" would kill the guard of etcd's disk before it has finished.
        kill_mode={"agent": "process", "etcd": "control-group"}.get(role, "mixed"),
        no_new_privileges="no" if role == "agent" else "yes",
    )
