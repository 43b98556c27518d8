"""The names under which the mount lists the entries of a refused directory.

Shells and `glob.glob` ignore an error from `readdir`, so a glob over several jobs would skip an unfinished one. They
match these names instead, and every open at or below such a name repeats the refusal.
"""

import posixpath
from collections.abc import Container

from msgspec.structs import replace

from costage.model.errors import ConflictError
from costage.protocol.user_api import Entry


class Aliases:
    def __init__(self) -> None:
        self._targets: dict[str, tuple[str, str]] = {}
        """By alias, the true path and the message of the refusal."""

    def add_aliases(
        self, entries: list[Entry], refusal: ConflictError, other_paths: Container[str] = ()
    ) -> list[Entry]:
        """An alias outlasts its refusal: a program that opens it late could take a missing file for an empty result."""
        used_paths, aliased_entries = {entry.path for entry in entries}, []
        for entry in entries:
            alias = entry.path
            while alias in used_paths or alias in other_paths:
                alias = ".unfinished".join(posixpath.splitext(alias))
            used_paths.add(alias)
            self._targets[alias] = entry.path, str(refusal)
            aliased_entries.append(replace(entry, path=alias))
        return aliased_entries

    def is_alias(self, path: str) -> bool:
        return path in self._targets

    def remove_alias(self, path: str) -> None:
        self._targets.pop(path, None)

    def resolve_path(self, path: str) -> tuple[str, ConflictError | None]:
        """Return the true path and, if `path` is at or below an alias, the refusal."""
        ancestor = path
        while self._targets and ancestor != "/":
            if target := self._targets.get(ancestor):
                return target[0] + path.removeprefix(ancestor), ConflictError(target[1])
            ancestor = posixpath.dirname(ancestor)
        return path, None
