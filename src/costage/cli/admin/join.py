"""`costage admin join`"""

import io
import os
import shlex
import tarfile
import time
from functools import partial
from pathlib import Path

import click

from costage.cli.admin._audit import log_command
from costage.cli.admin._host_files import format_unit, get_account, list_security_files, select_processes
from costage.cli.admin._options import add_config_option, validate_name
from costage.cli.admin.check import check_certificate, check_paths
from costage.model.config import ClusterConfig, ProcessConfig, load_config
from costage.model.errors import UsageError
from costage.model.roles import get_roles
from costage.protocol.auth import tls

_UNIT_DIRECTORY = Path("/etc/systemd/system")


def _add_member(archive: tarfile.TarFile, path: Path, content: bytes | None, mode: int, owner: str = "root") -> None:
    """A `content` of None adds a directory."""
    member = tarfile.TarInfo(os.path.normpath(path).lstrip("/"))
    member.type = tarfile.DIRTYPE if content is None else tarfile.REGTYPE
    member.size, member.mode, member.uname, member.mtime = len(content or b""), mode, owner, int(time.time())
    archive.addfile(member, io.BytesIO(content or b""))


def _build_archive(config: ClusterConfig, config_path: Path, processes: list[ProcessConfig], account: str) -> bytes:
    buffer, roles = io.BytesIO(), get_roles(config)
    issuer_paths = sorted(Path(config.security_directory, tls.ISSUERS_DIRECTORY).glob("*.json"))
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for path in (config_path, *list_security_files(config, processes), *issuer_paths):
            mode, owner = (0o600, account) if path.suffix == ".key" else (0o644, "root")
            _add_member(archive, path, path.read_bytes(), mode, owner)
        for process in processes:
            role = roles[process.name]
            # Users reach their jobs' directories through the agent's.
            mode = 0o711 if role == "agent" else 0o700
            _add_member(archive, Path(process.data_directory), None, mode, get_account(role, account))
            unit = format_unit(role, process, config_path, account)
            _add_member(archive, _UNIT_DIRECTORY / f"costage-{process.name}.service", unit.encode(), 0o644)
    return buffer.getvalue()


@click.command("join")
@click.argument("names", metavar="[HOST|PROCESS]...", nargs=-1)
@add_config_option
@click.option("--output", "output_path", type=click.Path(path_type=Path), required=True, help="The tar file to create.")
@click.option("--account", default="costage", show_default=True, help="The account of all services but the agent.")
def command(names: tuple[str, ...], config_path: Path, output_path: Path, account: str) -> None:
    """Create the archive that adds a host to the cluster.

    Unpacked at / on that host, it provides the configuration, only the keys that the host's processes need, their
    data directories and their systemd units. Without arguments, the archive is for users' machines and has no key.
    """
    account = validate_name("account", account)
    config = load_config(config_path)
    processes = select_processes(config, names)
    for problem in (*check_paths(config), *check_certificate(config)):
        raise UsageError(problem)
    content = _build_archive(config, config_path.absolute(), processes, account)
    with open(output_path, "xb", opener=partial(os.open, mode=0o600)) as file:
        file.write(content)
    log_command()
    commands = [f"tar -xpf {shlex.quote(output_path.name)} -C /"]
    if processes:
        units = " ".join(f"costage-{process.name}.service" for process in processes)
        # Without the account, tar would give its files to root.
        commands.insert(0, f"id {account} || useradd --system {account}")
        commands += ["systemctl daemon-reload", f"systemctl enable --now {units}"]
    click.echo("\n  ".join([f"Copy {output_path} to the host, and run as root:", *commands]))
    if processes:
        click.echo("Then delete both copies: the archive contains private keys.")
