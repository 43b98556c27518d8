"""Keeps a copy of each attempt's journal at another site's agent, so that tasks' standard output survives this site."""

import asyncio
import contextlib
import itertools
import logging
import os
import re
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.scratch import has_free_space
from costage.model.durable import create_directory, write_file
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.protocol.api.worker_api import CopyJournals, JournalPart

REQUEST_TIMEOUT = 3.0
RETRY_DELAY = 2.0
MAX_REQUEST_SIZE = 1 << 20
LAZY_DELAY = 0.2
"""What no task waits for shares the request of later records."""
_ATTEMPT_NAME = re.compile(r"\d+-\d+-\d+")

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class JournalCopy:
    """The sender's view of one journal's copy."""

    path: Path
    target_size: int = 0
    copied_size: int = 0
    address: str = ""
    """Of the agent that has `copied_size` bytes."""
    waiters: deque[tuple[int, Callable[[], None]]] = field(default_factory=deque)

    def release_waiters(self, size: float) -> None:
        while self.waiters and self.waiters[0][0] <= size:
            self.waiters.popleft()[1]()


class JournalCopier:
    """One request at a time carries the new parts of all journals, so its cost does not grow with the tasks."""

    def __init__(
        self, addresses: Sequence[str], send_request: Callable[[str, CopyJournals], Awaitable[list[int]]]
    ) -> None:
        """`addresses` are those of the other agents, the preferred one first."""
        self._addresses = addresses
        self._send_request = send_request
        self._pending: dict[JournalCopy, None] = {}
        self._failure_count = 0
        self._has_work, self._has_waiter = asyncio.Event(), asyncio.Event()

    def request_copy(self, copy: JournalCopy, size: int, on_copied: Callable[[], None] | None = None) -> None:
        """`on_copied` runs once another site has `size` bytes, or once no other agent answers. The copy then follows.

        A task can run again, so it does not wait out an outage. Callbacks of one copy run in order.
        """
        if on_copied:
            copy.waiters.append((size, on_copied))
        if size > copy.copied_size and self._addresses:
            copy.target_size, self._pending[copy] = max(size, copy.target_size), None
            self._has_work.set()
            if on_copied:
                self._has_waiter.set()
        copy.release_waiters(copy.copied_size if self.has_reachable_peer() else size)

    def has_reachable_peer(self) -> bool:
        return self._failure_count < len(self._addresses)

    async def run_forever(self) -> None:
        for address in itertools.cycle(self._addresses):
            try:
                await self._copy_journals(address)
            except CostageError as error:
                if self.has_reachable_peer():
                    _logger.warning("cannot copy the logs of %d attempts: %s", len(self._pending), error)
                self._failure_count += 1
            if not self.has_reachable_peer():
                for copy in list(self._pending):
                    copy.release_waiters(float("inf"))
                await asyncio.sleep(RETRY_DELAY)

    async def _copy_journals(self, address: str) -> None:
        """Run until a request fails."""
        while True:
            if not self._pending:
                self._has_work.clear()
                self._has_waiter.clear()
                await self._has_work.wait()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._has_waiter.wait(), LAZY_DELAY)
            for copy in self._pending:
                copy.copied_size, copy.address = copy.copied_size * (copy.address == address), address
            ranges = {copy: (copy.copied_size, copy.target_size) for copy in self._pending}
            parts = await asyncio.to_thread(_read_parts, ranges)
            request = CopyJournals([part for part in parts.values() if part])
            sizes = iter(await self._send_request(address, request))
            self._failure_count = 0
            for copy, part in parts.items():
                copy.copied_size = next(sizes) if part else copy.copied_size
                if not part or copy.copied_size >= copy.target_size:
                    del self._pending[copy]
                copy.release_waiters(copy.copied_size if part else float("inf"))


def _read_parts(ranges: dict[JournalCopy, tuple[int, int]]) -> dict[JournalCopy, JournalPart | None]:
    """The shortest ranges go first, so a large log delays no other. None stands for a journal that is lost."""
    parts: dict[JournalCopy, JournalPart | None] = {}
    remaining_size = MAX_REQUEST_SIZE
    for copy, (start, end) in sorted(ranges.items(), key=lambda item: item[1][1] - item[1][0]):
        if not remaining_size:
            break
        data = b""
        with contextlib.suppress(OSError), copy.path.open("rb") as file:
            data = os.pread(file.fileno(), min(end - start, remaining_size), start)
        parts[copy] = JournalPart(copy.path.parent.name, start, data) if data else None
        remaining_size -= len(data)
    return parts


class CopyStore:
    """The copies that other sites keep here. Thread-safe."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self._lock = threading.Lock()

    def save_parts(self, parts: Sequence[JournalPart]) -> list[int]:
        """Return, for each part, the length of the prefix in which the copy is known to equal the sender's journal."""
        try:
            with self._lock:
                create_directory(self.root)
                if not has_free_space(self.root):
                    raise UnavailableError(f"the file system of {self.root} keeps its space for this site's jobs")
                return [self._save_part(part) for part in parts]
        except OSError as error:
            raise UnavailableError(f"cannot save a copy of a journal: {error}") from None

    def _save_part(self, part: JournalPart) -> int:
        if not _ATTEMPT_NAME.fullmatch(part.attempt_name):
            raise UsageError(f"invalid attempt name {part.attempt_name[:80]!r}")
        if not (path := AttemptDirectory(self.root / part.attempt_name).journal_path).exists():
            create_directory(path.parent)
            write_file(path, b"")
        with path.open("r+b") as file:
            if file.seek(0, os.SEEK_END) < part.offset:
                return 0
            # A sender begins at 0, so each byte is compared once. A restore can give the name to another attempt.
            if not part.data.startswith(old_data := os.pread(file.fileno(), len(part.data), part.offset)):
                write_file(path, b"")
                return 0
            file.write(part.data[len(old_data) :])
            file.flush()
            os.fdatasync(file.fileno())
        return part.offset + len(part.data)
