"""Any bytes give xroot requests within the limits, or end the connection. A client's order of requests is kept."""

import asyncio
import contextlib
import io
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.access.callers import Caller
from costage.access.xroot import connection, files, replies, requests
from costage.access.xroot.replies import Status
from costage.access.xroot.requests import HEADER, VECTOR_ELEMENT, Code, RequestParser
from costage.access.xroot.urls import format_url
from costage.model.errors import AuthenticationError, ProtocolError
from costage.model.paths import normalize_path

fuzzing = settings(max_examples=500, deadline=None)
CONTENT = bytes(range(256)) * 20_000
LOGIN = HEADER.pack(1, Code.LOGIN, bytes(16), 0)


def encode_request(code, parameters=b"", payload=b"", stream_id=7):
    return HEADER.pack(stream_id, code, parameters, len(payload)) + payload


numbers = st.sampled_from([0, 1, 2, -1, 2**21, 2**31 - 1, -(2**31)])
offsets = numbers | st.sampled_from([2**63 - 1, -(2**63)])
fragments = st.sampled_from(
    [b"/", b"/%/", b"a", b"..", b"?", b"&", b" ", b"\n", b"\0", b"%ff", b"%00", b"\xff", b"ztn\0\0T", b"9" * 5000]
) | st.sampled_from([b"costage.version=", b"cks.type=", b"tpc.key=1", b"oss.asize="])
payloads = st.lists(fragments | st.builds(VECTOR_ELEMENT.pack, st.integers(0, 2), numbers, offsets), max_size=6)
parameters = st.binary(max_size=16) | st.builds(struct.pack, st.just(">Iqi"), st.integers(0, 2), offsets, numbers)
messages = st.builds(encode_request, st.integers(2999, 3033), parameters, payloads.map(b"".join))
streams = st.lists(messages | messages | messages | st.binary(max_size=30), max_size=5).map(b"".join)


def parse_chunks(chunks):
    parser, items = RequestParser(), []
    try:
        for chunk in chunks:
            parser.receive_data(chunk)
            items.extend(request for _, request in iter(parser.take_request, None))
    except ProtocolError:
        items.append(None)
    return items


@fuzzing
@given(streams, st.integers(1, 50))
def test_any_bytes_give_bounded_requests_however_they_are_split(data, chunk_size):
    items = parse_chunks([data])
    assert repr(items) == repr(parse_chunks(data[i : i + chunk_size] for i in range(0, len(data), chunk_size)))
    for request in items:
        match request:
            case requests.PathRequest(path):
                assert path == normalize_path(path.encode().decode())
            case requests.Read(_, offset, length):
                assert 0 <= offset <= offset + length < 2**63
            case requests.ReadVector(_, elements):
                assert all(0 <= length < 2**21 and offset >= 0 for _, length, offset in elements)
            case requests.Invalid(_, error):
                assert len(b"".join(replies.build_error_reply(error).chunks)) < 4096


@pytest.mark.parametrize("code", [Code.OPEN, Code.AUTH, Code.PREPARE, Code.READV, 1])
@pytest.mark.parametrize("length", [-1, 2**20 + 1, 2**31 - 1])
def test_long_payload_is_refused_before_it_arrives(code, length):
    assert parse_chunks([HEADER.pack(1, code, bytes(16), length)]) == [None]


def test_long_write_arrives_in_pieces():
    pieces = parse_chunks([encode_request(Code.WRITE, struct.pack(">Iq", 3, 10), CONTENT)])
    assert [(piece.offset, piece.is_last) for piece in pieces] == [(10 + (i << 20), i == 4) for i in range(5)]
    assert b"".join(piece.data for piece in pieces) == CONTENT


@fuzzing
@given(st.text(st.sampled_from("/%?#~ *aé") | st.characters(min_codepoint=0x80, codec="utf-8"), max_size=8))
def test_url_names_its_path(name):
    url_path = format_url("", path := normalize_path(f"/{name}"))
    assert not set(url_path) & set("?#~ *")
    assert parse_chunks([encode_request(Code.STAT, b"", url_path.encode())]) == [requests.Stat(path)]


def test_errors_and_logs_omit_tokens():
    messages = [
        encode_request(Code.OPEN, b"", b"/a/../b?authz=Bearer%20SECRET"),
        encode_request(Code.AUTH, b"", b"ztn\0\0T\0\0\0\7SECRET\0"),
    ]
    assert "SECRET" not in repr(items := parse_chunks(messages))
    assert items[1].token == "SECRET"


class FakeInput:
    size = len(CONTENT)

    def __init__(self, session, path, timeout, content_id):
        self.name, self.session = path, session

    def pread_chunks(self, offset, length):
        self.session.before_read(offset)
        return [CONTENT[offset : offset + length]]

    def read_range_chunks(self, ranges):
        return [self.pread_chunks(*each) for each in ranges]

    def close(self):
        pass


class FakeOutput(io.BytesIO):
    name, saved_content = "/outputs/demo/a", None

    def close(self):
        self.saved_content = self.getvalue()

    def abort(self):
        pass


class FakeCaller(Caller):
    def __init__(self):
        self.output, self.failures, self.marked_paths = FakeOutput(), [], set()
        self.client = SimpleNamespace(session=SimpleNamespace(before_read=int), open=lambda *_: self.output)

    def admit_request(self, *_):
        return contextlib.nullcontext()

    def record_failure(self, path, error):
        self.failures.append(path)
        return asyncio.ensure_future(asyncio.sleep(0))

    def mark_output(self, path):
        self.marked_paths.add(path)

    def unmark_output(self, path):
        self.marked_paths.remove(path)


@pytest.fixture
async def connect(monkeypatch):
    async def start_connection(caller, *messages):
        own_end, server_end = socket.socketpair()
        protocol = connection.XrootConnection("host:1", caller)
        await asyncio.get_running_loop().connect_accepted_socket(lambda: protocol, server_end)
        reader, writer = await asyncio.open_connection(sock=own_end)
        stack.push_async_callback(asyncio.wait_for, protocol.finished, 60)
        stack.callback(writer.close)
        writer.writelines([LOGIN, *messages])
        return reader, writer

    monkeypatch.setattr(files, "InputFile", FakeInput)
    async with contextlib.AsyncExitStack() as stack:
        yield start_connection


async def receive_reply(reader):
    _, status, length = replies.HEADER.unpack(await reader.readexactly(8))
    body = await reader.readexactly(length)
    return (replies.HEADER.unpack_from(body, 8)[1], body[16:]) if status == Status.ATTENTION else (status, body)


async def receive_statuses(reader, count):
    """Of final replies."""
    statuses = []
    while len(statuses) < count:
        if (status := (await receive_reply(reader))[0]) not in (Status.PARTIAL, Status.WAIT_FOR_RESPONSE):
            statuses.append(status)
    return statuses


async def test_request_before_the_token_ends_the_connection(connect):
    def refuse_token(token):
        raise AuthenticationError("invalid token")

    for message in (encode_request(Code.STAT, b"", b"/data"), encode_request(Code.AUTH, b"", b"ztn\0\0T")):
        reader, _ = await connect(refuse_token, message, encode_request(Code.PING))
        assert await receive_statuses(reader, 2) == [Status.OK, Status.ERROR]
        assert await reader.read() == b""


async def test_failed_write_saves_nothing_although_the_client_closes(connect):
    caller, handle = FakeCaller(), struct.pack(">I", 1)
    reader, writer = await connect(caller, encode_request(Code.OPEN, b"\0\0\0\2", b"/outputs/demo/a"))
    assert await receive_statuses(reader, 2) == [Status.OK] * 2
    writer.writelines(encode_request(Code.WRITE, handle + offset.to_bytes(8), b"a") for offset in (0, 2**62, 1))
    writer.write(encode_request(Code.CLOSE, handle))
    assert await receive_statuses(reader, 4) == [Status.OK] + [Status.ERROR] * 3
    assert (caller.output.saved_content, caller.marked_paths) == (None, {"/outputs/demo/a"})


@pytest.mark.parametrize(("size", "is_saved"), [(b"4", False), (b"3", True), (b"2", True), (b"1g", True)])
async def test_close_before_the_announced_size_saves_nothing(connect, size, is_saved):
    """xrdcp also closes its destination after its source has failed."""
    caller, handle = FakeCaller(), struct.pack(">I", 1)
    reader, writer = await connect(caller, encode_request(Code.OPEN, b"\0\0\0\2", b"/outputs/demo/a?oss.asize=" + size))
    assert await receive_statuses(reader, 2) == [Status.OK] * 2
    writer.writelines([encode_request(Code.WRITE, handle + bytes(8), b"abc"), encode_request(Code.CLOSE, handle)])
    assert await receive_statuses(reader, 2) == [Status.OK, Status.OK if is_saved else Status.ERROR]
    expected = (b"abc", set()) if is_saved else (None, {"/outputs/demo/a"})
    assert (caller.output.saved_content, caller.marked_paths) == expected


async def test_stall_within_a_reply_sends_keepalives_and_consecutive_reads_stay_in_order(connect, monkeypatch):
    def wait_after_first_batch(offset):
        offsets.append(offset)
        assert not offset or may_continue.wait(60)

    monkeypatch.setattr(connection, "KEEPALIVE_INTERVAL", 0.01)
    caller, offsets, may_continue = FakeCaller(), [], threading.Event()
    caller.client.session.before_read = wait_after_first_batch
    reader, writer = await connect(caller, encode_request(Code.OPEN, b"", b"/data/a"))
    await receive_statuses(reader, 2)
    for stream_id, offset in enumerate((0, 3 << 20)):
        writer.write(encode_request(Code.READ, struct.pack(">Iqi", 1, offset, 3 << 20), stream_id=stream_id))
    data, final_count = b"", 0
    while final_count < 2:
        status, body = await receive_reply(reader)
        if status == Status.WAIT_FOR_RESPONSE and data:
            may_continue.set()
        data += body * (status != Status.WAIT_FOR_RESPONSE)
        final_count += status == Status.OK
    assert (data == CONTENT, offsets, caller.failures) == (True, [0, 2 << 20, 3 << 20], [])


async def test_real_client_outlasts_its_stream_timeout_in_the_middle_of_a_reply(monkeypatch):
    async def serve_client():
        loop = asyncio.get_running_loop()
        await connection.perform_handshake(accepted := (await loop.sock_accept(listener))[0], requires_tls=False)
        protocol = connection.XrootConnection("host:1", caller)
        await loop.connect_accepted_socket(lambda: protocol, accepted)
        await protocol.finished

    source = """
import sys
from concurrent.futures import ThreadPoolExecutor
from XRootD import client

(file := client.File()).open(sys.argv[1], client.flags.OpenFlags.READ)
vector_read = ThreadPoolExecutor().submit(file.vector_read, [(0, 2_000_000), (2 << 20, 2_000_000)])
sys.stdout.buffer.write(file.read(0, 10**7)[1] + b"".join(chunk.buffer for chunk in vector_read.result()[1]))"""
    monkeypatch.setattr(files, "InputFile", FakeInput)
    monkeypatch.setattr(files, "_VECTOR_BATCH_SIZE", 1)
    monkeypatch.setattr(connection, "KEEPALIVE_INTERVAL", 0.1)
    (caller := FakeCaller()).client.session.before_read = lambda offset: time.sleep(6 * (offset == 2 << 20))
    timeouts = {"XRD_STREAMTIMEOUT": "4", "XRD_TIMEOUTRESOLUTION": "1", "XRD_READRECOVERY": "false"}
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        arguments = sys.executable, "-c", source, f"root://127.0.0.1:{listener.getsockname()[1]}//data/a"
        process = await asyncio.create_subprocess_exec(*arguments, stdout=subprocess.PIPE, env=os.environ | timeouts)
        (output, _), _ = await asyncio.gather(process.communicate(), serve_client())
    assert (output == CONTENT + CONTENT[:2_000_000] + CONTENT[2 << 20 :][:2_000_000], caller.failures) == (True, [])


async def test_refused_reads_are_failures(connect):
    caller = FakeCaller()
    reader, writer = await connect(caller, encode_request(Code.OPEN, b"", b"/data/a"))
    await receive_statuses(reader, 2)
    for element in ((1, 2, len(CONTENT) - 1), (1, 2**21, 0), (5, 1, 0)):
        writer.write(encode_request(Code.READV, b"", VECTOR_ELEMENT.pack(*element)))
    assert (await receive_statuses(reader, 3), len(caller.failures)) == ([Status.ERROR] * 3, 3)
