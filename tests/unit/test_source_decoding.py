"""Block servers that reconstruct blocks for a reader at another site."""

import asyncio
import contextlib
import random
import socket
import time

import pytest
from msgspec.structs import replace

from costage.blockserver.network import decoder
from costage.model.errors import AccessDeniedError, ProtocolError, UnavailableError
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.protocol.block.frames import Decoding, Operation, PieceKey, encode_extents
from costage.transfer.read.parts import WHOLE_BLOCK, Read
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica
from tests.block_servers import BlockServers, flip_byte, write_piece
from tests.striping import stripe_content

KEY = PieceKey(7, 1)
CONTENT = random.Random(0).randbytes(18 * BLOCK_SIZE + 5000)
LAYOUT = build_layout(1, "east", {f"east{index}": 10**9 for index in range(10)})
ROW = LAYOUT.get_row(KEY.content_id, 0)
RUNS = (0, PAGE_SIZE), (8 * PAGE_SIZE, 100 * PAGE_SIZE)


@contextlib.asynccontextmanager
async def start_site(directory):
    async with BlockServers(directory) as servers, asyncio.timeout(60):
        for name in LAYOUT.servers:
            servers.start_server(name)
        for name, blocks in stripe_content(LAYOUT, KEY.content_id, CONTENT).items():
            await write_piece(servers.get_connection(name), KEY, blocks.values())
        yield servers


async def read_remotely(servers, keys, absent_columns):
    """Compare the parts with `CONTENT`, and return how many bytes of data have crossed the link for them."""
    reader = BlockReader(servers.create_pool(servers.issue_capability("alice"), "west"), {"east": 30.0})
    reachable = {name: servers.servers[name] for column, name in enumerate(ROW) if column not in absent_columns}
    grant = servers.authority.issue_grant("alice", KEY.content_id)
    file = SourceFile(KEY.content_id, len(CONTENT), grant, [SourceReplica(KEY.generation, LAYOUT)], reachable)
    parts, sizes, handle_reply = asyncio.Queue(), [], reader.planner.handle_reply
    reader.planner.handle_reply = lambda *arguments: (sizes.append(len(arguments[2])), handle_reply(*arguments))
    reader.request_parts(Read(file, parts.put_nowait), range(0), [(key, time.monotonic() + 20) for key in keys])
    for _ in keys:
        part = await parts.get()
        block = CONTENT[part.block_number * BLOCK_SIZE :][:BLOCK_SIZE]
        assert part.data == (b"".join(block[offset:][:length] for offset, length in part.runs) or block)
    return sum(sizes)


async def test_only_the_requested_bytes_cross_the_link(tmp_path):
    cases = [
        ([(2, RUNS), (10, RUNS), (18, ((PAGE_SIZE, 904),))], 2 * 101 * PAGE_SIZE + 904),
        ([(2, WHOLE_BLOCK), (18, WHOLE_BLOCK)], BLOCK_SIZE + 5000),
        ([(number, WHOLE_BLOCK) for number in (0, 2, 8, 10)], 4 * BLOCK_SIZE),
        ([(0, RUNS), (2, RUNS), (16, RUNS)], 3 * 101 * PAGE_SIZE),
    ]
    async with start_site(tmp_path) as servers:
        for absent_columns in [(2,), (0, 2), (2, 8)]:
            for keys, expected_size in cases:
                assert await read_remotely(servers, keys, absent_columns) == expected_size


async def test_reader_reconstructs_by_itself_if_the_server_cannot(tmp_path, monkeypatch):
    async with start_site(tmp_path) as servers:
        with monkeypatch.context() as patch:
            patch.setattr(decoder, "MAX_UNSENT_SIZE", 0)
            assert await read_remotely(servers, [(2, RUNS)], [2]) == 8 * 101 * PAGE_SIZE
        flip_byte(servers.get_piece_path(ROW[5], KEY), KEY, 5)
        assert await read_remotely(servers, [(2, RUNS)], [2]) >= 101 * PAGE_SIZE
        await servers.stop_server(ROW[5])
        assert await read_remotely(servers, [(10, RUNS)], [2]) >= 101 * PAGE_SIZE


async def test_decoding_needs_a_grant_valid_blocks_and_responsive_servers_of_the_same_site(tmp_path, monkeypatch):
    async def request_decoding(decoding, user="alice"):
        reply = asyncio.get_running_loop().create_future()
        grant = servers.authority.issue_grant(user, KEY.content_id)
        connection.read_decoded(KEY, grant, 2, decoding, PAGE_SIZE, reply.set_result)
        if error := (await reply).error:
            raise error
        return reply.result().data

    async with start_site(tmp_path) as servers:
        servers.start_server("west0", "west")
        connection = servers.create_pool(servers.issue_capability("alice"), "west").get_connection(
            servers.servers[ROW[8]]
        )
        valid = Decoding(len(CONTENT), 8, (*ROW[:2], "", *ROW[3:9], ""), encode_extents([(2, 0, PAGE_SIZE)]))
        with pytest.raises(AccessDeniedError):
            await request_decoding(valid, "bob")
        for extent in [(19, 0, PAGE_SIZE), (-1, 0, PAGE_SIZE), (2, 1, PAGE_SIZE)]:
            with pytest.raises(ProtocolError):
                await request_decoding(replace(valid, extents=encode_extents([extent])))
        with pytest.raises(ProtocolError, match="malformed DECODE"):
            await connection.send_request(Operation.DECODE, [b"\x90"], KEY, servers.authority.issue_grant("alice", 7))
        with pytest.raises(UnavailableError, match="west0 is unreachable"):
            await request_decoding(replace(valid, row=("west0", *valid.row[1:])))
        assert await request_decoding(valid) == CONTENT[2 * BLOCK_SIZE :][:PAGE_SIZE]
        monkeypatch.setattr(decoder, "OPERAND_TIMEOUT", 1000.0)
        monkeypatch.setattr("costage.transfer.connection.SILENCE_TIMEOUT", 1000.0)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            servers.servers["mute"] = replace(servers.servers[ROW[0]], name="mute", address=address)
            with pytest.raises(UnavailableError, match="mute has not answered"):
                await request_decoding(replace(valid, row=("mute", *valid.row[1:])))
