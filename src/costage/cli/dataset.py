"""`costage dataset`"""

import click

from costage.cli._output import json_option, print_json, print_table
from costage.cli._submission import add_dataset_parameters, collect_dataset
from costage.client.client import Client


@click.group("dataset")
def command() -> None:
    """Register, list and remove dataset names."""


@command.command("register")
@click.argument("name")
@add_dataset_parameters
def register_dataset(name: str, dataset: tuple[str, ...], files_from: str | None) -> None:
    """Give directories, files and globs a NAME that every user can submit."""
    Client().register_dataset(name, collect_dataset(dataset, files_from))


@command.command("list")
@json_option
def list_datasets(as_json: bool) -> None:
    """List the registered names."""
    datasets = Client().list_datasets()
    if as_json:
        print_json(datasets)
        return
    rows = [("NAME", "OWNER", "PATHS")]
    for dataset in datasets:
        suffix = f" and {len(dataset.paths) - 1} more" if len(dataset.paths) > 1 else ""
        rows.append((dataset.name, dataset.owner, dataset.paths[0] + suffix))
    print_table(rows)


@command.command("remove")
@click.argument("name")
def remove_dataset(name: str) -> None:
    """Remove a name that you registered. Its files stay."""
    Client().remove_dataset(name)
