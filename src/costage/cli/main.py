"""The `costage` command. Each subcommand is the `command` of a module in this package, imported on use."""

import gc
import importlib
import pkgutil
import sys

import click

import costage.cli
from costage.cli._streams import replace_standard_streams
from costage.model.errors import CostageError, UsageError
from costage.model.imports import pin_installation

EXIT_FAILURE = 1
EXIT_USAGE = 2


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        names = (module.name for module in pkgutil.iter_modules(costage.cli.__path__))
        return sorted(name for name in names if name != "main" and not name.startswith("_"))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        # Searching the modules for garbage, during the import and again at exit, slows every short command.
        gc.disable()
        command: click.Command = importlib.import_module(f"costage.cli.{cmd_name}").command
        gc.freeze()
        gc.enable()
        return command


@click.group("costage", cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="costage")
def root_command() -> None:
    """Run analysis codes on remote tape data as if it were on a local disk.

    COSTAGE_CONFIG names the cluster's configuration file; BEARER_TOKEN or BEARER_TOKEN_FILE gives your token.
    """


def _report_error(message: str, exit_status: int) -> int:
    click.echo(f"costage: {message}", err=True)
    return exit_status


def run_command_line(arguments: list[str] | None = None) -> int:
    """Run one command, and return its exit status."""
    try:
        return int(root_command.main(arguments, prog_name="costage", standalone_mode=False) or 0)
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        return EXIT_USAGE
    except click.UsageError as error:
        hint = f" (see '{error.ctx.command_path} --help')" if error.ctx else ""
        return _report_error(error.format_message() + hint, EXIT_USAGE)
    except click.ClickException as error:
        return _report_error(error.format_message(), error.exit_code)
    except click.Abort:
        return _report_error("interrupted", EXIT_FAILURE)
    except UsageError as error:
        return _report_error(str(error), EXIT_USAGE)
    except CostageError as error:
        return _report_error(str(error), EXIT_FAILURE)
    except OSError as error:
        return _report_error(f"{error.filename}: {error.strerror}" if error.filename else str(error), EXIT_FAILURE)


def main() -> None:
    pin_installation()
    replace_standard_streams()
    sys.exit(run_command_line())
