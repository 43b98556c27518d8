"""Translates catalog paths to the paths of the tape system."""

import hashlib
from typing import Annotated

import msgspec

from costage.model.config import Section

Directory = Annotated[str, msgspec.Meta(pattern=r"^(/[^/]+)*/?$")]


class PathOptions(Section, frozen=True, kw_only=True):
    path_prefix: Directory = ""
    rucio_root: Directory | None = None
    """The catalog paths below it are Rucio's `scope/name`, which a deterministic storage element keeps under a hash."""

    def translate_path(self, path: str) -> str:
        if self.rucio_root is not None and path.startswith(root := self.rucio_root.rstrip("/") + "/"):
            scope, _, name = path.removeprefix(root).partition("/")
            digest = hashlib.md5(f"{scope}:{name}".encode(), usedforsecurity=False).hexdigest()
            directory = scope.replace(".", "/") if scope.startswith(("user", "group")) else scope
            path = f"{root}{directory}/{digest[:2]}/{digest[2:4]}/{name}" if name else path
        return self.path_prefix.rstrip("/") + path
