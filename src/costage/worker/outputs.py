"""The private working directory of a share with `--output`, and its matches."""

import glob
import os
import shutil
from collections.abc import Iterator, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from costage.worker.errors import ShareError


def import_arguments(
    command: Sequence[str], submit_directory: Path, private_directory: Path, output_globs: Sequence[str]
) -> list[str]:
    """Return `command` such that relative paths of the submitter's files work in `private_directory`."""
    executable = str(submit_directory / command[0]) if "/" in command[0] else command[0]
    return [executable] + [
        argument
        if _matches_any(argument, output_globs)
        else _import_file(argument, submit_directory, private_directory)
        for argument in command[1:]
    ]


def _matches_any(argument: str, output_globs: Sequence[str]) -> bool:
    # fnmatch's `*` also matches `/`, so this covers every path that the glob can match.
    return any(
        fnmatchcase(os.path.normpath(argument), os.path.normpath(pattern).replace("**/", "*"))
        for pattern in output_globs
    )


def _import_file(argument: str, submit_directory: Path, private_directory: Path) -> str:
    source = submit_directory / argument
    if os.path.isabs(argument) or not os.path.isfile(source):
        return argument
    # A script must stay beside the modules that it imports.
    if ".." in Path(argument).parts or source.suffix in (".py", ".sh", ".C") or os.access(source, os.X_OK):
        return str(source)
    # Any other file is copied: through a link, workers that rewrite it would overwrite each other.
    destination = private_directory / argument
    destination.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, destination)
    return argument


def match_files(directory: Path, pattern: str) -> set[Path]:
    if os.path.isabs(pattern) or ".." in Path(pattern).parts:
        raise ShareError("output_missing", f"--output {pattern!r} leaves the worker's directory")
    names = glob.iglob(pattern, root_dir=directory, recursive=True)
    return {path for name in names for path in _iterate_files(directory, directory / name)}


def _iterate_files(directory: Path, path: Path) -> Iterator[Path]:
    """Yield the files at and below `path`, through links. Unlike `rglob`, raise instead of skipping anything."""
    name = str(path.relative_to(directory))
    if os.fsencode(name).decode(errors="replace") != name:
        raise ShareError("output_failed", f"the name of the output {os.fsencode(name)!r} is not UTF-8")
    ancestors = [parent for parent in (path, *path.parents) if parent.is_relative_to(directory)]
    if any(map(os.path.islink, ancestors)) and len(set(map(os.path.realpath, ancestors))) < len(ancestors):
        raise ShareError("output_failed", f"the output {name!r} leads through a link to a directory that contains it")
    if path.is_dir():
        for child in path.iterdir():
            yield from _iterate_files(directory, child)
    elif path.is_file():
        yield path
    elif not path.exists():
        raise ShareError("output_missing", f"the output {name!r} is a link to a missing file")


def find_outputs(directory: Path, output_globs: Sequence[str]) -> list[str]:
    """Return the relative paths of the matching files, and of the files below matching directories."""
    paths: set[Path] = set()
    for pattern in output_globs:
        if not (files := match_files(directory, pattern)):
            raise ShareError("output_missing", f"no file matches --output {pattern!r}")
        paths |= files
    return sorted(str(path.relative_to(directory)) for path in paths)
