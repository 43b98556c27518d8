"""The versions of outputs that the holder of an exclusive lock has seen.

A lock's lease can expire, and other clients take no locks. The holder's change of such an output is therefore
conditional on that version.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.access.mount.locks import LockTable
from costage.access.mount.processes import get_process_id, list_ancestors
from costage.model.errors import VersionConflictError
from costage.model.paths import is_output_path, is_within


class _SeenVersion(NamedTuple):
    content_id: int
    was_read: bool
    """Otherwise the output was only locked, or looked up and absent, as it is before an independent append."""


@dataclass
class _Section:
    process_ids: set[int]
    """They and their descendants hold the lock."""
    versions: dict[str, _SeenVersion] = field(default_factory=dict)
    validated_at: float = field(default_factory=time.time)


class CriticalSections:
    """Thread-safe."""

    def __init__(self, locks: LockTable) -> None:
        self.generation = 0
        """Changes whenever a section begins."""
        self._locks = locks
        self._sections: dict[int, _Section] = {}
        """By the id of the locked handle."""

    def begin_section(self, handle_id: int, *thread_ids: int) -> None:
        self._sections[handle_id] = _Section(set(map(get_process_id, thread_ids)))
        self.generation += 1

    def add_holder(self, handle_id: int, process_id: int) -> None:
        self.generation += handle_id not in self._sections
        self._sections.setdefault(handle_id, _Section(set())).process_ids.add(process_id)

    def end_section(self, handle_id: int) -> None:
        self._sections.pop(handle_id, None)

    def _list_sections(self, thread_id: int) -> list[_Section]:
        sections = [each for key, each in list(self._sections.items()) if self._locks.has_exclusive_lock(key)]
        process_ids = {get_process_id(thread_id), *list_ancestors(thread_id)} if sections else set()
        return [section for section in sections if section.process_ids & process_ids]

    def validate_reads(self, thread_id: int, fetch_content_id: Callable[[str], int | None]) -> None:
        """Raise if the thread's lock has lapsed, and an output that it read has changed."""
        for section in self._list_sections(thread_id):
            if self._locks.lease.has_lapsed_since(section.validated_at):
                started_at = time.time()
                for path, version in list(section.versions.items()):
                    if version.was_read and is_output_path(path) and fetch_content_id(path) != version.content_id:
                        raise VersionConflictError(f"{path} was read under a lock that expired, and has changed since")
                section.validated_at = started_at

    def record_version(self, thread_id: int, path: str, content_id: int | None, *, was_read: bool) -> None:
        for section in self._list_sections(thread_id):
            if content_id is not None and (was_read or path not in section.versions):
                section.versions[path] = _SeenVersion(content_id, was_read)

    def find_version(self, thread_id: int, path: str, *, requires_read: bool = False) -> int | None:
        """Return the content id from which the thread's change of `path` may derive."""
        versions = filter(None, (section.versions.get(path) for section in self._list_sections(thread_id)))
        return next((version.content_id for version in versions if version.was_read or not requires_read), None)

    def record_change(self, path: str, content_id: int | None) -> None:
        """Accept a version that this mount has saved. None stands for a rename or a removal."""
        for section in list(self._sections.values()):
            if (version := section.versions.pop(path, None)) and content_id is not None:
                section.versions[path] = version._replace(content_id=content_id)
            for child_path in list(section.versions) if content_id is None else ():
                if is_within(child_path, path):
                    section.versions.pop(child_path, None)
