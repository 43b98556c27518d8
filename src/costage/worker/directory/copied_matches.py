"""Keeps an older result in the submit directory that matches `--output` out of every task's outputs."""

import contextlib
import stat
from collections.abc import Iterator, Sequence

from costage.worker.directory.outputs import is_output_name
from costage.worker.directory.private_directory import PrivateDirectory
from costage.worker.directory.truncation_probe import TruncationProbe
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_ACCESS, IN_CLOSE_NOWRITE, IN_MODIFY, IN_ONESHOT, Inotify

_READ_MASK = IN_ACCESS | IN_CLOSE_NOWRITE
"""A read through a mapping raises only the second event."""
_FIRST_USE_MASK = _READ_MASK | IN_MODIFY | IN_ONESHOT


class CopiedMatches:
    def __init__(self, directory: PrivateDirectory, output_globs: Sequence[str]) -> None:
        self._directory = directory
        names = (name for name, entry in directory.entries.items() if stat.S_ISREG(entry.mode) and entry.data)
        self._read_names = {name for name in names if is_output_name(name, output_globs)}
        """Those that the task may have read before it wrote them."""
        self._rewritten_names: set[str] = set()

    @contextlib.contextmanager
    def watch_files(self) -> Iterator[None]:
        """Enter this around the task's commands. A file that gets no watch counts as read."""
        directory = self._directory
        with contextlib.ExitStack() as stack:
            inotify, probes = None, {}
            with contextlib.suppress(OSError):
                for name in sorted(self._read_names):
                    inotify = inotify or stack.enter_context(contextlib.closing(Inotify(_FIRST_USE_MASK)))
                    probes[name] = stack.enter_context(contextlib.closing(TruncationProbe(directory.path / name)))
                    inotify.add_watch(directory.path / name)
                    self._read_names.remove(name)
            yield
            self._rewritten_names = {name for name, probe in probes.items() if probe.is_rewritten()}
            events = inotify.read_events() if inotify else []
        first_uses = {str(path.relative_to(directory.path)): mask for path, mask in events if mask & _FIRST_USE_MASK}
        for name in probes:
            mask, is_rewritten = first_uses.get(name, 0), name in self._rewritten_names
            # An update through a mapping raises no event.
            if mask & _READ_MASK or not (is_rewritten or mask & IN_MODIFY):
                self._read_names.add(name)
            if not is_rewritten and (
                directory.has_version(name) or (directory.path / name).read_bytes() == directory.entries[name].data
            ):
                # `touch -m` cannot be told from a write of equal bytes in place, so both fail the task.
                (self._read_names if mask & IN_MODIFY else directory.unwritten_names).add(name)

    def check_outputs(self, names: Sequence[str]) -> None:
        for name in map(self._directory.resolve_name, names):
            if not ((entry := self._directory.entries.get(name)) and entry.data):
                continue
            with (self._directory.path / name).open("rb") as file:
                is_append = file.read(len(entry.data) + 1)[:-1] == entry.data and name not in self._rewritten_names
            if is_append or name in self._read_names:
                raise ShareError(
                    "output_failed",
                    f"the output {name!r} appends to or updates a file of the submit directory, "
                    "whose content every task would repeat: remove that file, or exclude it from --output",
                )
