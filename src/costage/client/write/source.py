"""The local file that a save reads."""

import os
import weakref

from xxhash import xxh3_64_intdigest

from costage.model.checksums import Hasher
from costage.model.errors import ConflictError
from costage.model.striping.geometry import count_blocks, get_block_extent
from costage.model.striping.tags import TaggedBlock, tag_block

_MAX_RETAINED_TAGS_COUNT = 4096


class FileSource:
    """A file's content as it was when its checksum was computed."""

    def __init__(self, descriptor: int, path: str) -> None:
        # A straggler's blocks are sent after the acknowledgement, when the caller may have closed its descriptor.
        self._descriptor = os.dup(descriptor)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        self._path = path
        self.size = os.fstat(descriptor).st_size
        self._tags: dict[tuple[int, int], bytes] = {}
        """By content id and block number, from the first replica's writer for the second."""
        self._block_hashes = []
        hasher = Hasher()
        for number in range(count_blocks(self.size)):
            data = self.read_data(number)
            hasher.update(data)
            self._block_hashes.append(xxh3_64_intdigest(data))
        self.checksum = hasher.get_checksum()
        self.content_hash = xxh3_64_intdigest(b"".join(each.to_bytes(8) for each in self._block_hashes))

    def read_data(self, number: int) -> bytes:
        offset, length = get_block_extent(self.size, number)
        data = os.pread(self._descriptor, length, offset)
        is_known = number < len(self._block_hashes)
        if len(data) != length or (is_known and xxh3_64_intdigest(data) != self._block_hashes[number]):
            raise ConflictError(f"{self._path}: the local file changed while it was being saved")
        return data

    def read_content(self) -> bytes:
        return b"".join(map(self.read_data, range(count_blocks(self.size))))

    def read_block(self, content_id: int, number: int) -> TaggedBlock:
        data = self.read_data(number)
        if tags := self._tags.pop((content_id, number), None):
            return TaggedBlock(number, data, tags)
        block = tag_block(content_id, number, data)
        if len(self._tags) < _MAX_RETAINED_TAGS_COUNT:
            self._tags[content_id, number] = block.tags
        return block
