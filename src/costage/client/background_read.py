"""A vector read that runs in the background. Only a caller that then needs its bytes waits against the reservation."""

import bisect
import threading
from collections.abc import Sequence

from costage.client.fragments import plan_parts
from costage.client.ranges import Range, iterate_batches
from costage.client.read_context import ReadCall
from costage.model.striping.tags import Buffer
from costage.transfer.parts import Part, PartKey, Read


class BackgroundRead:
    """Requests the ascending, disjoint `ranges` by the monotonic time `needed_at`. Thread-safe."""

    def __init__(self, call: ReadCall, ranges: Sequence[Range], needed_at: float) -> None:
        self._context, self._file, source = call.context, call.file, call.file.source
        self._block_size = source.block_size
        self._fragments = [fragment for batch in iterate_batches(ranges, source.block_size) for fragment in batch]
        self.size = sum(end - offset for offset, end, _ in self._fragments)
        keys, slices = plan_parts(self._fragments, source.size)
        self._keys = {key[0]: key for key in keys}
        self._slices = [fragment_slice for block_slices in slices.values() for fragment_slice in block_slices]
        self._parts = parts = dict[int, Buffer]()
        self._has_changed = has_changed = threading.Condition()

        # A method would form a reference cycle, which keeps the buffers until the next garbage collection.
        def store_part(part: Part) -> None:
            with has_changed:
                parts[part.block_number] = part.data
                has_changed.notify_all()

        self._read = Read(source, store_part)
        self._request_parts(keys, needed_at)

    def _request_parts(self, keys: list[PartKey], needed_at: float) -> None:
        context = self._context
        context.loop.call_soon_threadsafe(context.reader.request_scattered_parts, self._read, keys, needed_at)

    def _is_abandoned(self) -> bool:
        # A caller with another handle would not see this handle's error, and would wait forever.
        return not self.size or self._file.error is not None

    def find_fragment(self, offset: int) -> int | None:
        index = bisect.bisect_left(self._fragments, (offset + 1,)) - 1
        return index if index >= 0 and offset < self._fragments[index][1] else None

    def read_chunk(self, call: ReadCall, offset: int, end_offset: int) -> Buffer | None:
        """Return the first bytes from `offset` to `end_offset`, or None if the caller must read them itself."""
        if (index := self.find_fragment(offset)) is None:
            return None
        number, start = offset // self._block_size, self._fragments[index][0]

        def poll_part(timeout: float) -> bool:
            with self._has_changed:
                return self._has_changed.wait_for(lambda: number in self._parts or self._is_abandoned(), timeout)

        if number not in self._parts:
            self._request_parts([self._keys[number]], 0.0)
            call.wait_until(poll_part)
        if (data := self._parts.get(number)) is None:
            return None
        chunk = memoryview(data)[self._slices[index]][offset - start : end_offset - start]
        self._context.monitor.record_bytes(len(chunk))
        return chunk

    def close(self) -> None:
        self._context.loop.call_soon_threadsafe(self._context.reader.close_read, self._read)
        with self._has_changed:
            self.size = 0
            self._has_changed.notify_all()
