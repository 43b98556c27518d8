"""The `--directory` option, which may precede or follow a subcommand's name."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click
from click.core import ParameterSource

from costage.testbed.cluster import Testbed

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

_META_KEY = "costage.testbed.directory"


def _save_directory(context: click.Context, parameter: click.Parameter, directory: Path) -> None:
    if _META_KEY not in context.meta or context.get_parameter_source("directory") is ParameterSource.COMMANDLINE:
        context.meta[_META_KEY] = directory.expanduser()


def add_directory_option(function: FunctionT) -> FunctionT:
    return click.option(
        "--directory",
        type=click.Path(file_okay=False, path_type=Path),
        envvar="COSTAGE_TESTBED",
        default="~/.local/state/costage/testbed",
        show_default=True,
        show_envvar=True,
        expose_value=False,
        callback=_save_directory,
        help="The directory of the testbed's configuration, disks and logs.",
    )(function)


def get_testbed() -> Testbed:
    return Testbed(click.get_current_context().meta[_META_KEY])
