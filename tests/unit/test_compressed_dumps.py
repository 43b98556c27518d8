"""A compressed dump is imported whole or not at all."""

import bz2
import gzip
import lzma

import pytest

from costage.cli.admin.catalog import _read_lines
from costage.model.errors import UsageError


@pytest.mark.parametrize(("suffix", "codec"), [("gz", gzip), ("bz2", bz2), ("xz", lzma)])
def test_later_stream_is_read_or_refused(tmp_path, suffix, codec):
    def read_dump(data):
        (path := tmp_path / f"dump.{suffix}").write_bytes(data)
        with open(path, "rb") as file:
            return list(_read_lines(file, None, lambda *progress: None))

    first, second = codec.compress(b"a\n" * 10_000), codec.compress(b"b\n")
    for damaged_stream in (b"x" + second[1:], second[:12] + b"x" + second[13:], second[:-3]):
        with pytest.raises(UsageError, match="truncated or unreadable"):
            read_dump(first + damaged_stream)
    for padding in (b"", bytes(4), bytes(1 << 17)):
        assert read_dump(first + padding + second + padding) == ["a\n"] * 10_000 + ["b\n"]
