"""Outputs across faults: `write` on several hosts during the faults, then `check` at each site.

Both print one path a line. Every path that `write` printed must be printed by `check` at two sites.
"""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

import costage
from benchmarks.hosts.aggregate import USER
from benchmarks.hosts.deployment import configure_client
from costage.testbed.tape_content import generate_content

OUTPUT_DIRECTORY = f"/outputs/{USER}/durability"
READ_TIMEOUT = 30.0

_directory_argument = click.argument("directory", type=click.Path(path_type=Path))
commands = click.Group(help=__doc__)


def _generate_output(path: str) -> bytes:
    return generate_content(path, 0, int(path.rpartition("-")[2]))


@commands.command("write")
@_directory_argument
@click.option("--site", required=True)
@click.option("--duration", default=300.0, show_default=True)
@click.option("--interval", default=1.0, show_default=True, help="The delay between two saves, in seconds.")
def write_outputs(directory: Path, site: str, duration: float, interval: float) -> None:
    """Save outputs of 0 B to 16 MiB, and print each acknowledged path."""
    configure_client(directory, site, USER)
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        path = f"{OUTPUT_DIRECTORY}/{site}-{uuid.uuid4().hex}-{int(2 ** random.uniform(0, 24)) - 1}"
        with costage.open(path, "xb") as file:
            file.write(_generate_output(path))
        print(path, flush=True)
        time.sleep(interval)


@commands.command("check")
@_directory_argument
@click.option("--site", required=True)
def check_outputs(directory: Path, site: str) -> None:
    """Verify and print the outputs that have a replica at the site.

    First cut this host off from the other sites' block servers, so that no other replica can supply the bytes.
    """
    configure_client(directory, site, USER)
    client = costage.Client()

    def verify_output(path: str) -> str:
        with client.open(path, timeout=READ_TIMEOUT) as file:
            if file.read() != _generate_output(path):
                raise click.ClickException(f"{path}: wrong content")
        return path

    paths = [entry.path for entry in client.list_directory(OUTPUT_DIRECTORY) if site in entry.sites]
    with ThreadPoolExecutor(16) as executor:
        for path in executor.map(verify_output, paths):
            print(path)


if __name__ == "__main__":
    commands()
