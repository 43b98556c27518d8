"""A download's body does not depend on how many others share the gateway's memory."""

import contextlib
import random
from unittest.mock import MagicMock

import pytest

from costage.access.batches import count_download
from costage.access.gateway.downloads import _open_body

CONTENT = random.Random(0).randbytes(5 << 20)
PARTS = [(b"a", (7, 3 << 20)), (b"b", (0, 10)), (b"c", (99, 300_000)), (b"d", (4 << 20, 1 << 20))]


@pytest.mark.parametrize(("download_count", "max_size"), [(1, 4 << 20), (500, 1 << 20), (2000, 1 << 18)])
def test_batches_shrink_with_the_download_count(download_count, max_size):
    client = MagicMock()
    file = client.open.return_value
    client.session.job_id = None
    file.pread = lambda offset, length: CONTENT[offset : offset + length]
    file.pread_chunks = lambda offset, length: [file.pread(offset, length)]
    file.read_ranges = lambda ranges: [file.pread(*each) for each in ranges]
    with contextlib.ExitStack() as stack:
        for _ in range(download_count):
            stack.enter_context(count_download())
        first_batch, later_batches = _open_body(client, MagicMock(content_id=file.content_id), PARTS)
        batches = [b"".join(batch) for batch in (first_batch, *later_batches)]
    assert b"".join(batches) == b"".join(header + file.pread(*each) for header, each in PARTS)
    assert max(map(len, batches)) <= max_size + len(PARTS)
