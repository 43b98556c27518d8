"""Writes the blocks of arriving pieces to the disk in runs, as scheduled operations.

Blocks wait in reused slots, which cost less CPU time than new page cache (journal/write-path.md). The page cache takes
short pieces, and the backlog of a busy disk.
"""

import asyncio
import contextlib
import errno
import fcntl
import functools
import itertools
import os
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from costage.blockserver.disk.meter import RUN_BLOCK_COUNT, RUN_SIZE, SEEK_TIME, TRANSFER_RATE
from costage.blockserver.disk.operations import DiskAccount, DiskOperation
from costage.blockserver.disk.piece import RUN_SPAN, SLOT_SIZE
from costage.blockserver.disk.runs import RunTable
from costage.blockserver.disk.store import PendingWrite, PieceStore
from costage.model.linux import allocate_range, write_back_range
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TaggedBlock

_MAX_SLOT_COUNT = 4 * RUN_BLOCK_COUNT
_MAX_FSYNC_SIZE = SEEK_TIME * TRANSFER_RATE


@dataclass(slots=True)
class WriteBuffer:
    """Receives a block. `Writeback` exchanges its memory for a slot's instead of copying it."""

    slot: memoryview

    def get_data(self, length: int) -> memoryview:
        return self.slot[PAGE_SIZE : PAGE_SIZE + length]


@dataclass(slots=True)
class _Progress:
    account: DiskAccount
    received_offset: int = 0
    submitted_offset: int = 0
    operation_count: int = 0
    slots: dict[int, int] = field(default_factory=dict)
    """The indexes of the unsubmitted ones, by file offset."""

    @property
    def unsubmitted_size(self) -> int:
        return self.received_offset - self.submitted_offset


class Writeback:
    """`finish_write` must precede the commit, whose fsync alone makes a piece durable."""

    def __init__(
        self,
        store: PieceStore,
        runs: RunTable,
        slots: list[memoryview],
        submit_operation: Callable[[DiskOperation], None],
    ) -> None:
        """It borrows up to a quarter of `slots`, which `runs` manages."""
        self._max_dirty_size = max(len(slots) * SLOT_SIZE // 2, 2 * RUN_SIZE)
        self._store = store
        self._runs, self._slots, self._slot_allowance = (
            runs,
            slots,
            min(max(len(slots) // 4, RUN_BLOCK_COUNT), _MAX_SLOT_COUNT),
        )
        self._submit_operation = submit_operation
        self._writes: dict[PendingWrite, _Progress] = {}
        self._unsubmitted_size = self._submitted_size = 0
        self._has_progressed = asyncio.Event()

    def defer_block(self, write: PendingWrite, block: TaggedBlock, buffer: WriteBuffer | None = None) -> bool:
        """Put `block` in a slot, or return False if it needs `PieceStore.write_block`. `record_block` follows.

        `buffer` is the one that holds the block's data, if any.
        """
        progress = self._writes.get(write)
        if not (progress and progress.received_offset > _MAX_FSYNC_SIZE and self._slot_allowance):
            return False
        if (index := self._runs.lend_slot()) is None:
            return False
        self._slot_allowance -= 1
        if (offset := self._store.defer_block(write, block, buffer.slot if buffer else self._slots[index])) is None:
            self._return_slots([index])
            return False
        if buffer:
            self._slots[index], buffer.slot = buffer.slot, self._slots[index]
        else:
            self._slots[index][PAGE_SIZE:] = block.data
        progress.slots[offset] = index
        return True

    async def record_block(self, write: PendingWrite, account: DiskAccount) -> None:
        """Return when the disk has caught up enough for the next block of `write`."""
        assert write.file is not None
        progress = self._writes.setdefault(write, _Progress(account))
        self._unsubmitted_size += write.file.end_offset - progress.received_offset
        progress.received_offset = write.file.end_offset
        if progress.unsubmitted_size >= RUN_SIZE:
            self._submit_run(write)
        elif self._unsubmitted_size > 0.75 * self._max_dirty_size:
            self._submit_run(max(self._writes, key=lambda each: self._writes[each].unsubmitted_size))
        # A write waits only for its own runs, so a repair that the disk postpones cannot block an output.
        while progress.operation_count and self._unsubmitted_size + self._submitted_size > self._max_dirty_size:
            await self._has_progressed.wait()

    async def finish_write(self, write: PendingWrite, *, is_output: bool = False) -> None:
        """Return when what remains for the commit's fsync takes less than a seek."""
        if progress := self._writes.get(write):
            if is_output:  # Its job holds its slots until the commit. A new account has the first turn of its class.
                progress.account = DiskAccount(progress.account.base_priority)
            if progress.slots or progress.unsubmitted_size > _MAX_FSYNC_SIZE:
                self._submit_run(write, is_last=True)
            self.discard_write(write)
            while progress.operation_count:
                await self._has_progressed.wait()

    def discard_write(self, write: PendingWrite) -> None:
        if progress := self._writes.pop(write, None):
            self._unsubmitted_size -= progress.unsubmitted_size
            self._return_slots(progress.slots.values())

    def _return_slots(self, indexes: Collection[int]) -> None:
        self._slot_allowance += len(indexes)
        self._runs.return_slots(indexes)

    def _submit_run(self, write: PendingWrite, *, is_last: bool = False) -> None:
        progress = self._writes[write]
        offset, size = progress.submitted_offset, progress.unsubmitted_size
        slots, progress.slots = progress.slots, {}
        progress.submitted_offset += size
        progress.operation_count += 1
        self._unsubmitted_size -= size
        self._submitted_size += size

        def finish_run(error: Exception | None) -> None:
            write.run_error = write.run_error or error
            self._return_slots(slots.values())
            progress.operation_count -= 1
            self._submitted_size -= size
            self._has_progressed.set()
            self._has_progressed.clear()

        padding_size = 0 if is_last else -(offset + size) % RUN_SPAN
        buffers = {slot_offset: self._slots[index] for slot_offset, index in slots.items()}
        function = functools.partial(_write_run, write.path, offset, size, padding_size, buffers)
        expected_time = SEEK_TIME + size / TRANSFER_RATE
        self._submit_operation(
            DiskOperation(progress.account, time.monotonic(), expected_time, function, [finish_run], is_direct=True)
        )


def _write_run(
    path: str, offset: int, size: int, padding_size: int, slots: dict[int, memoryview], _: DiskOperation
) -> None:
    with open(path, "r+b", buffering=0) as file:
        # One allocation keeps the run contiguous for its readers, also if it is written in parts or beside another.
        with contextlib.suppress(OSError):
            allocate_range(file.fileno(), offset, size + padding_size)
        with contextlib.suppress(OSError):  # Some file systems have only buffered writes.
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        for _, group in itertools.groupby(enumerate(slots), lambda pair: pair[1] - pair[0] * SLOT_SIZE):
            offsets = [slot_offset for _, slot_offset in group]
            _write_dirty_pages(file.fileno(), offset, offsets[0] - offset)
            length = os.pwritev(file.fileno(), [slots[each] for each in offsets], offsets[0])
            if length != len(offsets) * SLOT_SIZE:
                raise OSError(errno.ENOSPC, f"wrote {length} of {len(offsets) * SLOT_SIZE} bytes")
        _write_dirty_pages(file.fileno(), offset, size)


def _write_dirty_pages(descriptor: int, offset: int, size: int) -> None:
    # The kernel reports a writeback error once to each open file, so the commit still gets it.
    with contextlib.suppress(OSError):
        if size:
            write_back_range(descriptor, offset, size)
