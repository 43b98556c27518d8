"""The verified pages that a reader keeps of one file. Sans-I/O."""

from collections.abc import Iterator, Sequence

from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, Buffer, count_pages

FileRange = tuple[int, int]
"""`(offset, length)` in the file."""


class PageStore:
    """One thread adds pages, and any thread may read them. Ranges lie within the file."""

    def __init__(self, size: int) -> None:
        self.size = self.missing_size = size
        self._is_stored = bytearray(count_pages(size))
        self._tags = bytearray(count_pages(size) * TAG_SIZE)
        self._runs = [(0, memoryview(b""))] * count_pages(size)
        """For each page, the offset and the data of the run of pages that it arrived with."""

    def list_missing_ranges(self, offset: int, length: int) -> list[FileRange]:
        """Return the runs of pages that overlap the range and are not stored."""
        ranges = []
        stop, end_index = offset // PAGE_SIZE, count_pages(offset + length)
        while length and (start := self._is_stored.find(0, stop, end_index)) >= 0:
            if (stop := self._is_stored.find(1, start, end_index)) < 0:
                stop = end_index
            ranges.append((start * PAGE_SIZE, min(stop * PAGE_SIZE, self.size) - start * PAGE_SIZE))
        return ranges

    def add_pages(self, ranges: Sequence[FileRange], data: Buffer, tags: bytes) -> None:
        """Store runs of whole pages, given their concatenated data and page tags."""
        new_runs, position = [], 0
        for range_offset, range_length in ranges:
            missing_ranges = self.list_missing_ranges(range_offset, range_length)
            new_runs += [(offset, length, position + offset - range_offset) for offset, length in missing_ranges]
            position += range_length
        new_size = sum([length for _, length, _ in new_runs])
        for offset, length, position in new_runs:
            view = memoryview(data)[position : position + length]
            if new_size < len(view.obj):  # type: ignore[arg-type]
                view = memoryview(bytes(view))  # Otherwise it would retain memory that the budget does not count.
            index, count, tag_position = offset // PAGE_SIZE, count_pages(length), position // PAGE_SIZE * TAG_SIZE
            self._tags[_get_tag_slice(offset, length)] = tags[tag_position : tag_position + count * TAG_SIZE]
            self._runs[index : index + count] = [(offset, view)] * count
            self._is_stored[index : index + count] = b"\1" * count
        self.missing_size -= new_size

    def read_range(self, offset: int, length: int) -> bytes:
        """Return a range that is stored."""
        return b"".join(self._iterate_views(offset, length))

    def find_pages(self, ranges: Sequence[FileRange]) -> tuple[Buffer, bytes] | None:
        """Return what `add_pages` takes for `ranges`, if all of them are stored."""
        if any(self.list_missing_ranges(*each) for each in ranges):
            return None
        views = [view for each in ranges for view in self._iterate_views(*each)]
        tags = b"".join([self._tags[_get_tag_slice(*each)] for each in ranges])
        return views[0] if len(views) == 1 else b"".join(views), tags

    def _iterate_views(self, offset: int, length: int) -> Iterator[memoryview]:
        end = offset + length
        while offset < end:
            run_offset, view = self._runs[offset // PAGE_SIZE]
            assert view, f"the page at {offset=} is not stored"
            yield view[offset - run_offset : end - run_offset]
            offset = run_offset + len(view)


def _get_tag_slice(offset: int, length: int) -> slice:
    return slice(offset // PAGE_SIZE * TAG_SIZE, count_pages(offset + length) * TAG_SIZE)
