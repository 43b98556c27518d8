"""`costage admin rotate-keys`"""

import asyncio
import contextlib
import http.client
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from costage.cli._output import format_count, print_message
from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.cli.admin.check import CONNECT_THREAD_COUNT, CONNECT_TIMEOUT
from costage.model.config import ClusterConfig, ProcessConfig, load_config, split_address
from costage.model.errors import ConflictError
from costage.model.jobs import PENDING_CODE, JobState
from costage.protocol.api.job_api import ListJobs
from costage.protocol.api.monitoring_api import GetSiteTelemetry
from costage.protocol.auth import pki, tls
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.auth.key_rotation import STEPS, KeyRotation

_MAX_JOB_COUNT = 10_000


def list_outdated_processes(config: ClusterConfig, next_directory: Path) -> list[str]:
    """Return a message for each process that does not run with the present files of `security_directory`."""
    expected = ssl.PEM_cert_to_DER_cert(Path(config.security_directory, tls.SERVICE_CERTIFICATE_FILE).read_text())
    context = tls.create_client_context(next_directory, with_certificate=True)
    context.load_verify_locations(Path(config.security_directory, tls.CA_CERTIFICATE_FILE))

    def check_process(process: ProcessConfig) -> str | None:
        host, port = split_address(process.address)
        try:
            with context.wrap_socket(socket.create_connection((host, port), CONNECT_TIMEOUT)) as tls_socket:
                if tls_socket.getpeercert(binary_form=True) != expected:
                    return f"{process.name} runs with earlier files"
            # etcd reloads its certificate by itself, but not the authorities that it trusts.
            if process in config.etcd:
                connection = http.client.HTTPSConnection(host, port, timeout=CONNECT_TIMEOUT, context=context)
                with contextlib.closing(connection):
                    connection.request("GET", "/version")
                    connection.getresponse()
        except (OSError, http.client.HTTPException) as error:
            return f"{process.name} does not accept a connection with the new keys: {error}"
        return None

    with ThreadPoolExecutor(CONNECT_THREAD_COUNT) as executor:
        return list(filter(None, executor.map(check_process, config.list_processes())))


def _list_jobs_with_previous_tokens(config_path: Path) -> list[int]:
    """A job's token may have the previous key unless the agent's present process has issued it."""
    session = open_admin_session(config_path)
    jobs = session.call(ListJobs(states=(JobState.ADMITTED, JobState.RUNNING), limit=_MAX_JOB_COUNT))
    jobs = [job for job in jobs if job.state is JobState.RUNNING or job.reason_code.endswith(PENDING_CODE)]
    start_times = {site: session.call(GetSiteTelemetry(), site=site).started_at for site in {job.site for job in jobs}}
    return [job.id for job in jobs if (job.started_at or job.submitted_at) < start_times[job.site]]


async def _count_previous_environments(config: ClusterConfig) -> int:
    # Deferred, because `costage --help` imports every command.
    from costage.store.etcd.client import connect_etcd
    from costage.store.log.environments import EnvironmentCipher, scan_environments

    cipher = EnvironmentCipher(*load_cluster_keys(config.security_directory))
    async with connect_etcd(config, "") as etcd:
        return len(cipher.reencrypt_entries(await scan_environments(etcd)))


@click.command("rotate-keys")
@click.argument("step", type=click.Choice(STEPS))
@add_config_option
@click.option("--force", is_flag=True, help="Skip the checks. Processes and jobs with earlier keys lose their access.")
def command(step: str, config_path: Path, force: bool) -> int:
    """Replace the certificate authority and the keys, while jobs run.

    `prepare` trusts new keys, `activate` signs with them, and `retire` stops trusting the previous ones. After each
    step, unpack a new `admin join` archive on every host, and restart every process, one at a time.
    """
    config = load_config(config_path)
    rotation = KeyRotation(config.security_directory, pki.list_hosts(config))
    rotation.check_order(step)
    needs_check = not force and rotation.get_step() not in (None, step)
    if needs_check and (messages := list_outdated_processes(config, rotation.next_directory)):
        for message in messages:
            print_message(message)
        raise ConflictError(f"`{step}` would disconnect these processes: install their new files and restart them")
    if needs_check and step == "retire" and (count := asyncio.run(_count_previous_environments(config))):
        raise ConflictError(f"the broker has yet to encrypt {format_count(count, 'job environment')} with the new key")
    log_command()
    job_ids: list[int] = []
    if step == "prepare":
        rotation.prepare_keys()
    elif step == "activate":
        rotation.activate_keys()
    else:
        job_ids = [] if force else _list_jobs_with_previous_tokens(config_path)
        rotation.retire_keys(keeps_token_key=bool(job_ids))
    click.echo("Unpack a new `costage admin join` archive on every host, and restart every process, one at a time.")
    if step == "prepare":
        click.echo("Then run `costage admin rotate-keys activate`.")
    elif step == "activate":
        click.echo("Then issue new tokens to the users, and run `costage admin rotate-keys retire`.")
    elif job_ids:
        click.echo(
            f"The previous token key is still trusted, because of {format_count(len(job_ids), 'running job')} "
            f"({', '.join(map(str, job_ids[:10]))}). Repeat this step when they have ended."
        )
    return int(bool(job_ids))
