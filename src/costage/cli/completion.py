"""`costage completion`"""

import click
from click import shell_completion

_SHELLS = {
    "bash": shell_completion.BashComplete,
    "zsh": shell_completion.ZshComplete,
    "fish": shell_completion.FishComplete,
}


@click.command("completion")
@click.argument("shell", type=click.Choice(list(_SHELLS)))
@click.pass_context
def command(context: click.Context, shell: str) -> None:
    """Print a script that completes commands, options and paths.

    \b
    Add this line to ~/.bashrc:
      eval "$(costage completion bash)"
    """
    click.echo(_SHELLS[shell](context.find_root().command, {}, "costage", "_COSTAGE_COMPLETE").source())
