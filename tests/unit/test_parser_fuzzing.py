"""Any text gives each parser's result or a CostageError, and never another exception."""

import contextlib
import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.access.gateway.context import decode_path
from costage.access.gateway.digests import format_digest_headers, parse_digest_headers
from costage.access.gateway.ranges import parse_ranges
from costage.model.checksums import DIGEST_SIZES, Hasher
from costage.model.errors import ProtocolError, UsageError
from costage.model.paths import normalize_path
from costage.model.units import parse_duration, parse_rate, parse_size
from costage.protocol.api import job_api, upload_api, user_api, worker_api
from costage.protocol.rpc import base as rpc_base

fuzzing = settings(max_examples=300, deadline=None)


def join_tokens(*tokens):
    """Purely random text would fail at its first character."""
    return st.lists(st.sampled_from(tokens) | st.sampled_from(tokens) | st.characters(), max_size=8).map("".join)


@pytest.mark.parametrize("parse", [parse_size, parse_rate, parse_duration])
@fuzzing
@given(join_tokens("1", "0", "9" * 400, ".", " ", "-", "e9", "\u0663", "\u00b2"), join_tokens("MB", "GiB/s", "m", "s"))
def test_quantities(parse, number, unit):
    with contextlib.suppress(UsageError):
        assert 0 <= parse(number + unit) < math.inf


@pytest.mark.parametrize("parse", [parse_size, parse_rate, parse_duration])
@pytest.mark.parametrize("text", ["1s " * 100 + "!", " " * 10**6, "1." + "1" * 10**6], ids=len)
def test_long_quantity_is_refused_without_backtracking(parse, text):
    with pytest.raises(UsageError):
        parse(text)


@pytest.mark.parametrize("parse", [normalize_path, decode_path])
@fuzzing
@given(join_tokens("/", "..", ".", "a", "%2e", "%2F", "%00", "%ff", "\\", "costage://", "\n", "\udc80"))
def test_paths_stay_below_the_root(parse, text):
    with contextlib.suppress(UsageError):
        path = parse("/" + text)
        assert path == "/" or not {"", ".", ".."} & set(path[1:].split("/"))
        assert path == normalize_path(path.encode().decode())
        assert min(path) >= " "


@fuzzing
@given(join_tokens("0", "5", "100", "9" * 5000, "-", "-", ",", " ", "\u0663"), st.integers(0, 200))
def test_ranges_lie_within_the_file(text, size):
    with contextlib.suppress(UsageError):
        assert all(0 <= offset < offset + length <= size for offset, length in parse_ranges(f"bytes={text}", size))


@fuzzing
@given(join_tokens("adler32=", "md5=", "sha-256=", ":", "=", ",", "AAAA", "AA==", "11e60398"), st.binary())
def test_digests(text, content):
    with contextlib.suppress(UsageError):
        for checksum in parse_digest_headers({"Digest": text}):
            assert parse_digest_headers(format_digest_headers(checksum)) == {checksum}
    for hasher in map(Hasher, DIGEST_SIZES):
        hasher.update(content)
        assert parse_digest_headers(format_digest_headers(hasher.get_checksum())) == {hasher.get_checksum()}


@fuzzing
@given(
    st.sampled_from(rpc_base.list_request_types(job_api, upload_api, user_api, worker_api)),
    st.integers(0, 60),
    st.binary(max_size=8),
)
def test_mutated_control_messages(request_type, offset, replacement):
    body = bytearray(rpc_base.encode_request(user_api.ListDirectory("/data")))
    body[offset : offset + len(replacement)] = replacement
    with contextlib.suppress(ProtocolError):
        assert isinstance(rpc_base.decode_message(bytes(body), request_type), request_type)
