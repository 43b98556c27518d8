"""Unauthenticated, malformed and oversized messages, and faulty peers, in both directions."""

import asyncio
import contextlib
import logging

import msgspec
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.blockserver.disk.driver import WRITE_BUFFER_COUNT
from costage.model.config import split_address
from costage.model.errors import AccessDeniedError, AuthenticationError, CostageError, ProtocolError
from costage.model.records import Capability
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.auth.capabilities import CapabilityAuthority, compute_proof
from costage.protocol.block import frames as block
from costage.protocol.block.frames import (
    HELLO,
    MAGIC,
    REPLY_HEADER,
    VERSION,
    ConnectionFailedError,
    Operation,
    PieceKey,
)
from costage.protocol.block.management import CopyServer, DeleteBlocks, DeletePieces, ListInventory, VerifyPiece
from costage.protocol.rpc.conditions import Condition
from costage.transfer.connection import BlockConnection
from tests.block_servers import BlockServers, create_block, read_block, write_piece

KEY = PieceKey(1, 1)
BLOCK = create_block(KEY, 0)
VALID_HELLO = HELLO.pack(MAGIC, VERSION, b"east")


@pytest.fixture(scope="module")
def run():
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        yield runner.run


@pytest.fixture(scope="module")
def cluster(run, tmp_path_factory):
    async def start_cluster():
        cluster.start_server("a")
        await write_piece(cluster.get_connection("a"), KEY, [BLOCK])

    cluster = BlockServers(tmp_path_factory.mktemp("cluster"))
    run(start_cluster())
    yield cluster
    run(cluster.__aexit__())


@pytest.fixture(autouse=True)
def check_other_connection(run, cluster, caplog):
    async def get_connection():
        return cluster.get_connection("a")

    connection = run(get_connection())
    yield
    assert run(read_block(connection, KEY, 0)) == BLOCK
    assert [record for record in caplog.get_records("call") if record.levelno >= logging.ERROR] == []


def encode_request(operation, body=b"", request_id=1, number=0, body_length=None):
    return block.encode_request_header(operation, body_length or len(body), request_id, KEY, number) + body


def encode_reply(request_id, metadata=b"", data=b"", status=0):
    return REPLY_HEADER.pack(status, len(metadata), request_id, len(data), 0, 0) + metadata + data


@contextlib.asynccontextmanager
async def open_stream(cluster, capability=None):
    reader, writer = await asyncio.open_connection(*split_address(cluster.servers["a"].address))
    try:
        if capability is not None:
            writer.write(VALID_HELLO)
            challenge = (await reader.readexactly(REPLY_HEADER.size + block.CHALLENGE_SIZE))[REPLY_HEADER.size :]
            proof = compute_proof(capability.secret, "a", challenge)
            writer.write(encode_request(Operation.AUTHENTICATE, proof + capability.claims))
        yield reader, writer
    finally:
        writer.transport.abort()


async def get_refusal(cluster, message, capability=None):
    """Send `message`, and return the error with which the server closes the connection."""
    async with open_stream(cluster, capability) as (reader, writer), asyncio.timeout(5):
        writer.write(message)
        while True:
            status, metadata_length, _, data_length, *_ = REPLY_HEADER.unpack(
                await reader.readexactly(REPLY_HEADER.size)
            )
            assert data_length == 0
            metadata = await reader.readexactly(metadata_length)
            if status:
                assert await reader.read() == b""
                return block.STATUS_ERRORS[status](metadata.decode())


@pytest.mark.parametrize(
    ("message", "expected_text"),
    [
        (b"GET / HTTP/1.1\r\n" * 5, "starts with b'GET '"),
        (HELLO.pack(MAGIC, VERSION + 1, b"east"), f"version {VERSION + 1}"),
        (HELLO.pack(MAGIC, VERSION, b"north"), "'north' must use TLS"),
        (HELLO.pack(MAGIC, VERSION, b"west"), "must use TLS"),
        (VALID_HELLO + encode_request(Operation.READ_BLOCK), "READ_BLOCK before AUTHENTICATE"),
        (VALID_HELLO + encode_request(Operation.MANAGE, body_length=1000), "MANAGE before AUTHENTICATE"),
        (VALID_HELLO + encode_request(Operation.AUTHENTICATE, body_length=2**31), "2147483648 bytes"),
        (VALID_HELLO + encode_request(200), "unknown operation 200"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_handshake_is_refused(run, cluster, message, expected_text):
    assert expected_text in str(run(get_refusal(cluster, message)))


def test_capability_of_another_key_or_with_other_claims_is_refused(run, cluster):
    altered = Capability(cluster.pool.capability.claims, cluster.issue_capability("alice").secret, 0)
    for capability in (altered, CapabilityAuthority(bytes(32)).issue_service_capability("test")):
        assert isinstance(run(get_refusal(cluster, b"", capability)), AuthenticationError)


def test_proof_without_the_challenge_is_refused_in_cleartext(run, cluster):
    capability = cluster.pool.capability
    request = encode_request(Operation.AUTHENTICATE, compute_proof(capability.secret, "a", b"") + capability.claims)
    assert isinstance(run(get_refusal(cluster, VALID_HELLO + request)), AuthenticationError)


@pytest.mark.parametrize("operation", Operation)
def test_oversized_body_is_refused_before_it_arrives(run, cluster, operation):
    request = encode_request(operation, body_length=block.BODY_LENGTHS[operation].stop)
    assert isinstance(run(get_refusal(cluster, request, cluster.pool.capability)), ProtocolError)


def test_management_by_a_user_is_refused_before_its_body_arrives(run, cluster):
    request = encode_request(Operation.MANAGE, body_length=10**7)
    assert isinstance(run(get_refusal(cluster, request, cluster.issue_capability("alice"))), AccessDeniedError)


def test_silent_client_is_disconnected(run, cluster, monkeypatch):
    async def wait_for_close():
        async with open_stream(cluster) as (reader, _), asyncio.timeout(5):
            return await reader.read()

    monkeypatch.setattr("costage.blockserver.network.session.HANDSHAKE_TIMEOUT", 0.05)
    assert run(wait_for_close()) == b""


def test_clients_that_stop_receiving_or_sending_do_not_block_others(run, cluster):
    async def read_and_write():
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(WRITE_BUFFER_COUNT):
                _, writer = await stack.enter_async_context(open_stream(cluster, cluster.pool.capability))
                writer.writelines(encode_request(Operation.READ_BLOCK, request_id=index) for index in range(1, 20))
                writer.write(encode_request(Operation.WRITE_BLOCK, bytes(5000), body_length=BLOCK_SIZE))
            async with asyncio.timeout(20):
                for _ in range(20):
                    assert await read_block(cluster.get_connection("a"), KEY, 0) == BLOCK
                await write_piece(cluster.get_connection("a"), KEY, [BLOCK])

    run(read_and_write())


def test_reads_beyond_the_queue_limit_are_refused(run, cluster):
    async def collect_errors():
        outcomes = asyncio.Queue()
        connection = cluster.get_connection("a")
        requests = [
            connection.read_block(KEY, b"", 0, BLOCK_SIZE, outcomes.put_nowait)
            for _ in range(2 * block.MAX_PENDING_REQUESTS)
        ]
        while (error := (await outcomes.get()).error) is None:
            pass
        for request in requests:
            request.cancel()
        return error

    assert isinstance(run(collect_errors()), block.ServerBusyError)


@pytest.mark.parametrize("key", [PieceKey(0, -6549), PieceKey(-1, 1)], ids=str)
def test_management_request_with_negative_key_is_refused(run, cluster, key):
    async def send_request(request):
        await cluster.get_connection("a").send_request(Operation.MANAGE, [msgspec.msgpack.encode(request)])

    for request in (
        VerifyPiece(key),
        ListInventory(key),
        DeletePieces([KEY, key]),
        DeleteBlocks([(key, [0])], Condition()),
    ):
        with pytest.raises(ProtocolError, match="malformed management request"):
            run(send_request(request))


INTEGERS = st.integers(-2, 2) | st.integers(-(2**63), 2**63 - 1)
LENGTHS = st.sampled_from([0, 4096, BLOCK_SIZE]) | st.integers(0, 2**32 - 1)
VALUES = st.recursive(st.none() | INTEGERS | st.floats() | st.text(max_size=3), st.lists, max_leaves=5)
MANAGEMENT_BODIES = st.fixed_dictionaries(
    {"type": st.sampled_from(["GetStatus", "ListInventory", "DescribePieces", "VerifyPiece", "CopyFile"])},
    optional=dict.fromkeys(["key", "after_key", "damage_cursor"], VALUES | st.tuples(INTEGERS, INTEGERS))
    | {"keys": st.lists(st.tuples(INTEGERS, INTEGERS), max_size=2)},
).map(msgspec.msgpack.encode)
BODIES = {
    Operation.READ_PAGES: st.lists(st.tuples(INTEGERS, LENGTHS, LENGTHS), min_size=1).map(block.encode_extents),
    Operation.WRITE_BLOCK: st.binary(min_size=1).map(lambda data: bytes(8) + BLOCK.tags + data),
    Operation.WRITE_PIECE: st.binary(min_size=1).map(lambda data: bytes(8) + BLOCK.tags + data),
    Operation.COMMIT_WRITE: st.binary().map(lambda record: bytes(8) + record),
    Operation.ABORT_WRITE: st.just(bytes(8)),
    Operation.AUTHENTICATE: st.binary(min_size=33),
    Operation.MANAGE: MANAGEMENT_BODIES | st.binary(min_size=1),
}
REQUESTS = st.sampled_from(Operation).flatmap(
    lambda operation: st.builds(
        encode_request, st.just(operation), BODIES.get(operation, st.just(b"")), st.integers(0, 3), INTEGERS
    )
)


@settings(deadline=None, max_examples=300)
@given(st.lists(REQUESTS, max_size=6), st.binary(), st.sampled_from([True, True, True, False]))
def test_server_survives_arbitrary_requests(run, cluster, requests, trailer, is_authenticated):
    async def exchange():
        async with open_stream(cluster, cluster.pool.capability if is_authenticated else None) as (reader, writer):
            writer.write(b"".join(requests) + trailer)
            assert await read_block(cluster.get_connection("a"), KEY, 0) == BLOCK
            with contextlib.suppress(ConnectionError):
                if not writer.is_closing():
                    writer.write_eof()
                await asyncio.wait_for(reader.read(), 5)

    run(exchange())


@contextlib.asynccontextmanager
async def connect_to_mock(chunks, *, is_closed_afterwards=True):
    """Connect to a server that sends each of `chunks` in a separate segment."""

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, RuntimeError):
            for chunk in chunks:
                writer.write(chunk)
                await asyncio.sleep(0.001)
            if is_closed_afterwards:
                writer.write_eof()
            await reader.read()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        endpoint = CopyServer("mock", "east", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        connection = BlockConnection(endpoint, "east", Capability(b"claims", b"secret", 0), None)
        try:
            yield connection
        finally:
            connection.abort()


@pytest.mark.parametrize("sent_length", [0, 10, REPLY_HEADER.size, 500_000])
@pytest.mark.parametrize("is_mute", [True, False])
def test_incomplete_reply_fails_naming_the_peer(run, monkeypatch, sent_length, is_mute):
    async def read_from_mock():
        chunks = [encode_reply(1, BLOCK.tags, BLOCK.data)[:sent_length]]
        async with connect_to_mock(chunks, is_closed_afterwards=not is_mute) as connection:
            await read_block(connection, KEY, 0)

    if is_mute:
        monkeypatch.setattr("costage.transfer.connection.KEEPALIVE_INTERVAL", 0.02)
        monkeypatch.setattr("costage.transfer.connection.SILENCE_TIMEOUT", 0.1)
    with pytest.raises(ConnectionFailedError, match="mock at 127.*" + ("timeout of 0.1 s" if is_mute else "lost")):
        run(read_from_mock())


SIZES = st.integers(0, 50) | st.integers(16000, 17000) | st.just(70000)


@settings(deadline=None)
@given(st.lists(st.tuples(SIZES, SIZES), min_size=1, max_size=5), st.data())
def test_client_parses_replies_in_any_order_and_segmentation(run, sizes, data):
    expected = [(BLOCK.data[:tags_size], BLOCK.data[index:][:size]) for index, (tags_size, size) in enumerate(sizes)]
    replies = [encode_reply(request_id, *content) for request_id, content in enumerate(expected, start=1)]
    stream = b"".join(data.draw(st.permutations([*replies, encode_reply(0), encode_reply(99, b"late", bytes(20000))])))
    cuts = sorted(data.draw(st.lists(st.integers(0, len(stream)), max_size=5)))

    async def read_from_mock():
        chunks = [stream[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True)]
        async with connect_to_mock(chunks) as connection:
            return await asyncio.gather(*(read_block(connection, KEY, 0, size) for _, size in sizes))

    assert [(result.tags, result.data) for result in run(read_from_mock())] == expected


REPLIES = st.builds(encode_reply, st.integers(0, 2), st.binary(), st.binary(max_size=9), st.integers(0, 255))


@settings(deadline=None, max_examples=200)
@given(st.lists(REPLIES | st.binary(), max_size=3))
def test_client_fails_cleanly_on_arbitrary_replies(run, chunks):
    async def read_from_mock():
        async with connect_to_mock(chunks) as connection, asyncio.timeout(3):
            await read_block(connection, KEY, 0)

    with pytest.raises(CostageError, match="block server mock"):
        run(read_from_mock())
