"""Links that let `../NAME` in a task's copy of the submit directory reach the original's neighbors."""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path

from costage.client.snapshots import MAX_ENTRY_COUNT, DirectorySnapshot
from costage.worker.errors import ShareError

_MAX_DEPTH = 3
_COPY_NAME = "costage-copy"
"""Unlike the original's name, it needs no quoting in a command."""
_PARENT_PATH = re.compile(rb"(\.\./(?:\.\./)*)([\w.+@-]*)")


class Neighbors:
    def __init__(self, submit_directory: str, snapshot: DirectorySnapshot, command: Sequence[str] = ()) -> None:
        """Only as many ancestors are mirrored as a `../` in the command or in a copied text file leads to."""
        texts = [*map(os.fsencode, command), *(entry.data for entry in snapshot.entries if b"\0" not in entry.data)]
        references = {
            (len(dots) // 3, os.fsdecode(name)) for text in texts for dots, name in _PARENT_PATH.findall(text)
        }
        original = Path(os.path.realpath(submit_directory))
        ancestors = original.parents[: min(max((depth for depth, _ in references), default=0), _MAX_DEPTH)]
        self.copy_name = Path(*[_COPY_NAME] * len(ancestors))
        """The path of the copy below the task's root directory."""
        self._links: dict[Path, Path] = {}
        for depth, ancestor in enumerate(ancestors, 1):
            mirror = self.copy_name.parents[depth - 1]
            with contextlib.suppress(OSError):
                names = os.listdir(ancestor)
                names = [name for name in names if len(names) <= MAX_ENTRY_COUNT or (depth, name) in references]
                self._links |= {mirror / name: ancestor / name for name in names}
            self._links[mirror / original.parts[-depth]] = Path(_COPY_NAME)

    def create_links(self, root: Path) -> None:
        for name, target in self._links.items():
            with contextlib.suppress(FileExistsError):
                (root / name).symlink_to(target)

    def check_links(self, root: Path) -> None:
        """Raise if a task has written beside the links, which would be discarded."""
        for parent in self.copy_name.parents:
            for entry in list(os.scandir(root / parent)):
                if (
                    not entry.is_symlink()
                    and not self.copy_name.is_relative_to(parent / entry.name)
                    and entry.name != "__pycache__"
                ):
                    raise ShareError(
                        "output_failed",
                        f"{os.path.relpath(entry.path, root / self.copy_name)!r} is outside the task's copy of the "
                        "submit directory, and cannot be saved: write it inside, or begin its path with "
                        "$COSTAGE_SUBMIT_DIRECTORY",
                    )
