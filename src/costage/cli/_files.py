"""Describing and completing paths of the cluster's namespace."""

import posixpath

import click

from costage.client.session import Session
from costage.model.errors import CostageError
from costage.protocol.user_api import Entry, ListDirectory

COMPLETION_TIMEOUT = 2.0


def format_locations(entry: Entry) -> str:
    return ",".join([*entry.sites, *(["tape"] if entry.is_on_tape else [])])


def format_path(entry: Entry) -> str:
    return entry.path.rstrip("/") + "/" if entry.is_directory else entry.path


def complete_path(context: click.Context, parameter: click.Parameter, prefix: str) -> list[str]:
    try:
        listing = Session().call(ListDirectory(posixpath.dirname(prefix) or "/"), timeout=COMPLETION_TIMEOUT)
    except CostageError:
        return []
    matches = [format_path(entry) for entry in listing.entries if entry.path.startswith(prefix)]
    # The shell appends a space to a sole match, which would end the path at a directory.
    if len(matches) == 1 and matches[0].endswith("/"):
        matches += complete_path(context, parameter, matches[0])
    return matches
