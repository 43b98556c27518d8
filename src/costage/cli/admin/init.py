"""`costage admin init`"""

from importlib import resources
from pathlib import Path

import click

from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option
from costage.model.config import load_config
from costage.model.errors import UsageError
from costage.protocol.auth import pki, tls


def _print_example(context: click.Context, parameter: click.Parameter, is_requested: bool) -> None:
    if is_requested:
        click.echo(resources.files(__package__).joinpath("example.toml").read_text(), nl=False)
        context.exit()


@click.command("init")
@add_config_option
@click.option(
    "--example",
    is_flag=True,
    is_eager=True,
    expose_value=False,
    callback=_print_example,
    help="Print an example configuration file and exit.",
)
def command(config_path: Path) -> None:
    """Create the cluster's certificates and keys.

    Existing keys are kept, so tokens stay valid. Run it again after adding a host, to reissue the service certificate.
    """
    if not config_path.exists():
        raise UsageError(f"{config_path} does not exist: start from `costage admin init --example`")
    config = load_config(config_path)
    existed = Path(config.security_directory, tls.CA_CERTIFICATE_FILE).exists()
    key_names = tls.SERVICE_KEY_FILE, tls.TOKEN_KEY_FILE, tls.CAPABILITY_KEY_FILE
    missing_names = [name for name in key_names if not Path(config.security_directory, name).exists()]
    pki.create_security_directory(config.security_directory, pki.list_hosts(config))
    log_command()
    action = "Kept the keys and reissued the service certificate" if existed else "Created the certificates and keys"
    if existed and missing_names:
        action = f"Replaced the missing {', '.join(missing_names)} and reissued the service certificate"
        click.echo(
            "costage: hosts and tokens with the previous keys do not work with the new ones:"
            " copy the missing files from another service host, or install the new keys on every host",
            err=True,
        )
    click.echo(f"{action} in {config.security_directory}.")
