"""Expanding, describing and completing paths of the cluster's namespace."""

import glob
import posixpath
from collections.abc import Iterable, Iterator

import click
from click.shell_completion import CompletionItem

from costage.client.client import Client
from costage.client.session import Session
from costage.model.errors import CostageError, PathNotFoundError, UsageError
from costage.model.paths import check_glob_match, is_job_directory, normalize_path
from costage.model.units import parse_duration
from costage.protocol.api.user_api import Entry, ListDirectory

COMPLETION_TIMEOUT = 2.0

allow_incomplete_option = click.option(
    "--allow-incomplete", is_flag=True, help="Accept incomplete outputs, and the outputs of unfinished jobs."
)
timeout_option = click.option(
    "--timeout",
    metavar="DURATION",
    callback=lambda context, parameter, text: None if text is None else parse_duration(text),
    help="Fail if the cluster or the data is unavailable for this long. Default: wait.",
)


def _match_glob(client: Client, pattern: str) -> list[Entry]:
    from costage.access.filesystem import CostageFileSystem  # Deferred: it imports the data path.

    filesystem = CostageFileSystem(wait_timeout=client.timeout, allow_incomplete=client.session.allow_incomplete)
    entries: dict[str, Entry] = {}
    try:
        paths = filesystem.glob(pattern, listed_entries=entries)
    except ValueError as error:
        raise UsageError(f"{pattern}: {error}") from None
    for path in paths:
        check_glob_match(pattern, path)
    matches = [entries.get(path) or client.stat(path) for path in paths]
    client.check_job_glob(pattern, [f"{path}/" for path in paths if is_job_directory(path)])
    return sorted(matches, key=lambda entry: (posixpath.dirname(entry.path), format_path(entry)))


def expand_paths(client: Client, paths: Iterable[str]) -> Iterator[Entry]:
    """Yield the entry of each path, or the matches of each glob. An existing name is never a glob."""
    for argument in paths:
        if not glob.has_magic(path := normalize_path(argument)):
            yield client.stat(path)
        elif entries := _match_glob(client, path + "/" * argument.endswith("/")):
            yield from entries
        else:
            raise PathNotFoundError(f"{path}: no file matches the pattern")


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


def complete_any_path(context: click.Context, parameter: click.Parameter, prefix: str) -> list[CompletionItem]:
    """Complete a path of the cluster or, if there is none, a local one."""
    matches = complete_path(context, parameter, prefix) if prefix.startswith("/") else []
    return list(map(CompletionItem, matches)) or [CompletionItem(prefix, type="file")]
