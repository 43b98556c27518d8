"""The names under which the mount lists the entries of a refused directory.

Shells and `glob.glob` ignore an error from `readdir`, so a glob over several jobs would skip an unfinished one. They
match these names instead, and every open at or below such a name repeats the refusal.
"""

import posixpath

from msgspec.structs import replace

from costage.model.errors import ConflictError
from costage.protocol.user_api import Entry


class Aliases:
    def __init__(self) -> None:
        self._targets: dict[str, tuple[str, str]] = {}
        """By alias, the true path and the message of the refusal."""

    def add_alias(self, entry: Entry, refusal: ConflictError) -> Entry:
        alias = ".unfinished".join(posixpath.splitext(entry.path))
        self._targets[alias] = entry.path, str(refusal)
        return replace(entry, path=alias)

    def resolve_path(self, path: str) -> tuple[str, ConflictError | None]:
        """Return the true path and, if `path` is at or below an alias, the refusal."""
        ancestor = path
        while self._targets and ancestor != "/":
            if target := self._targets.get(ancestor):
                return target[0] + path.removeprefix(ancestor), ConflictError(target[1])
            ancestor = posixpath.dirname(ancestor)
        return path, None
