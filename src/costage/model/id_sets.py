"""Indexes of millions of files that take 8 bytes an entry, where a dictionary takes 100, and that NumPy can build."""

import bisect
from array import array
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt

_FILE_ID_BITS = 36
_FINGERPRINT_BITS = 27
_FINGERPRINT_MASK = (1 << _FINGERPRINT_BITS) - 1
_CONTENT_BUCKET_BITS = 12

Integers = npt.NDArray[np.int64]


class IdSet:
    """A set of non-negative integers. Those that differ only in the last `low_bit_count` bits share a sorted array."""

    def __init__(self, parts: Iterable[Integers] = (), low_bit_count: int = 16) -> None:
        """`parts` must not repeat a value."""
        self._shift = low_bit_count
        self._buckets: dict[int, array[int]] = {}
        values = np.concatenate([np.zeros(0, np.int64), *parts])
        values.sort()
        while len(values):
            key = int(values[0]) >> self._shift
            end = values.searchsorted((key + 1 << self._shift) - 1, "right")
            self._buckets[key], values = array("q", values[:end].tobytes()), values[end:]

    def __bool__(self) -> bool:
        return bool(self._buckets)

    def copy(self) -> "IdSet":
        result = IdSet((), self._shift)
        result._buckets = {key: bucket[:] for key, bucket in self._buckets.items()}
        return result

    def add(self, value: int) -> None:
        if not self.list_range(value, value):
            bisect.insort(self._buckets.setdefault(value >> self._shift, array("q")), value)

    def discard(self, value: int) -> None:
        if bucket := self._buckets.get(key := value >> self._shift):
            del bucket[bisect.bisect_left(bucket, value) : bisect.bisect_right(bucket, value)]
            if not bucket:
                del self._buckets[key]

    def list_range(self, first: int, last: int) -> list[int]:
        """`first` and `last` may differ only in their low bits."""
        bucket = self._buckets.get(first >> self._shift, ())
        return list(bucket[bisect.bisect_left(bucket, first) : bisect.bisect_right(bucket, last)])

    def pop_batch(self, max_count: int) -> list[int]:
        values: list[int] = []
        while self._buckets and (count := max_count - len(values)) > 0:
            key, bucket = self._buckets.popitem()
            values += bucket[:count]
            if len(bucket) > count:
                self._buckets[key] = bucket[count:]
        return values


class ContentIndex:
    """Maps the low bits of a content id, which is random, to file ids. The caller compares the whole content id."""

    def __init__(self, parts: Iterable[tuple[Integers, Integers]]) -> None:
        """Each of `parts` has content ids, and their distinct file ids."""
        entries = ((content_ids & _FINGERPRINT_MASK) << _FILE_ID_BITS | file_ids for content_ids, file_ids in parts)
        self._entries = IdSet(entries, _FILE_ID_BITS + _FINGERPRINT_BITS - _CONTENT_BUCKET_BITS)

    def add_file(self, content_id: int, file_id: int) -> None:
        self._entries.add(_get_first_entry(content_id) + file_id)

    def remove_file(self, content_id: int, file_id: int) -> None:
        self._entries.discard(_get_first_entry(content_id) + file_id)

    def list_candidates(self, content_id: int) -> list[int]:
        first = _get_first_entry(content_id)
        return [entry - first for entry in self._entries.list_range(first, first + 2**_FILE_ID_BITS - 1)]


def _get_first_entry(content_id: int) -> int:
    return (content_id & _FINGERPRINT_MASK) << _FILE_ID_BITS
