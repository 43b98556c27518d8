"""The files of a task's directory that match `--output`."""

import glob
import os
from collections.abc import Callable, Iterator, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from costage.worker.errors import ShareError

PathFilter = Callable[[Path], bool]


def is_output_name(name: str | Path, output_globs: Sequence[str]) -> bool:
    """Return whether `match_files` selects a file with the relative path `name`, which need not exist."""
    return any(_match_components(Path(name).parts, Path(pattern).parts) for pattern in output_globs)


def _match_components(names: Sequence[str], components: Sequence[str]) -> bool:
    if not (names and components):
        return not components
    is_visible = components[0].startswith(".") or not names[0].startswith(".")
    if components[0] == "**":
        return _match_components(names, components[1:]) or (is_visible and _match_components(names[1:], components))
    return is_visible and fnmatchcase(names[0], components[0]) and _match_components(names[1:], components[1:])


def match_files(directory: Path, pattern: str, is_excluded: PathFilter) -> set[Path]:
    if os.path.isabs(pattern) or ".." in Path(pattern).parts:
        raise ShareError("output_missing", f"--output {pattern!r} leaves the worker's directory")
    for parent in Path(pattern).parents:
        for name in map(Path, glob.iglob(f"{parent}/", root_dir=directory, recursive=True)):
            # `glob` takes such a directory for an empty one.
            if not os.access(directory / name, os.R_OK | os.X_OK) and not any(
                is_excluded(directory / ancestor) for ancestor in (name, *name.parents)
            ):
                raise ShareError(
                    "output_failed",
                    f"--output {pattern!r} cannot search the directory {str(name)!r}: permission denied",
                )
    names = glob.iglob(pattern, root_dir=directory, recursive=True)
    return {path for name in names for path in _iterate_files(directory, directory / name, is_excluded)}


def _iterate_files(directory: Path, path: Path, is_excluded: PathFilter) -> Iterator[Path]:
    """Yield the files at and below `path`, through links. Unlike `rglob`, raise instead of skipping anything."""
    name = str(path.relative_to(directory))
    ancestors = [parent for parent in (path, *path.parents) if parent.is_relative_to(directory)]
    if any(map(is_excluded, ancestors)):
        return
    if any(map(os.path.islink, ancestors)) and len(set(map(os.path.realpath, ancestors))) < len(ancestors):
        raise ShareError("output_failed", f"the output {name!r} leads through a link to a directory that contains it")
    if path.is_dir():
        for child in path.iterdir():
            yield from _iterate_files(directory, child, is_excluded)
    elif path.is_file():
        yield path
    elif not path.exists():
        raise ShareError("output_missing", f"the output {name!r} is a link to a missing file")


def find_outputs(
    directory: Path,
    output_globs: Sequence[str],
    is_excluded: PathFilter = lambda _: False,
    *,
    may_be_empty: bool = False,
) -> list[str]:
    """Return the relative paths of the matching files, and of the files below matching directories."""
    paths: set[Path] = set()
    for pattern in output_globs:
        if not (files := match_files(directory, pattern, is_excluded)) and not may_be_empty:
            raise ShareError("output_missing", f"no file matches --output {pattern!r}")
        paths |= files
    return sorted(str(path.relative_to(directory)) for path in paths)


def list_linked_outputs(directory: Path, output_globs: Sequence[str], is_excluded: PathFilter) -> list[Path]:
    """Return the matches that may have a name outside `directory`, through which another task can change them."""
    paths = (path for pattern in output_globs for path in match_files(directory, pattern, is_excluded))
    real_directory = directory.resolve()
    return [path for path in paths if path.stat().st_nlink > 1 or not path.resolve().is_relative_to(real_directory)]
