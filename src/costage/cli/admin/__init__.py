"""`costage admin`. Each subcommand is the `command` of a module in this package."""

import importlib
import pkgutil

import click


@click.group("admin")
def command() -> None:
    """Set up, inspect and maintain a cluster."""


for _module in pkgutil.iter_modules(__path__):
    if not _module.name.startswith("_"):
        command.add_command(importlib.import_module(f"{__name__}.{_module.name}").command)
