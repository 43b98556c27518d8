import asyncio
import contextlib
import random

from costage.blockserver.disk import Disk
from costage.blockserver.store import PieceStore
from costage.blockserver.substitute import CAPACITY_FRACTION, Substitute
from costage.model.errors import ProtocolError
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import get_block_size
from costage.protocol.block import BlockMissingError, PieceKey
from tests.block_servers import BlockServers, write_piece
from tests.striping import stripe_content

KEY = PieceKey(7, 1)
CONTENT = random.Random(1).randbytes(1_300_000)
BLOCK_SIZE = get_block_size(len(CONTENT))
LAYOUT = build_layout(1, "east", {f"server{index}": 1 for index in range(4)})


async def test_copies_stay_within_their_space_and_invalid_requests_are_refused(tmp_path):
    def request_block(number):
        row = LAYOUT.get_row(KEY.content_id, LAYOUT.get_stripe_index(number))
        return substitute.obtain_block(KEY, number, len(CONTENT), row)

    async with BlockServers(tmp_path) as servers, asyncio.timeout(60):
        for name, blocks in stripe_content(LAYOUT, KEY.content_id, CONTENT).items():
            servers.start_server(name)
            await write_piece(servers.get_connection(name), KEY, blocks.values())
        disk = Disk(PieceStore(tmp_path / "disk", int(2.5 * BLOCK_SIZE / CAPACITY_FRACTION)))
        with (
            contextlib.closing(disk),
            contextlib.closing(Substitute(disk, servers.pool, servers.servers)) as substitute,
        ):
            for number in (0, 1, 0, 4):
                while isinstance(piece := await request_block(number), BlockMissingError):
                    await asyncio.sleep(0.01)
                assert piece.read_block(number).data == CONTENT[number * BLOCK_SIZE :][:BLOCK_SIZE]
            for number, row in [(-1, LAYOUT.servers), (5, LAYOUT.servers), (1, ()), (1, LAYOUT.servers * 3)]:
                assert isinstance(await substitute.obtain_block(KEY, number, len(CONTENT), row), ProtocolError)
    assert sorted(path.name for path in tmp_path.glob("disk/substitutes/*")) == [f"{KEY}.0", f"{KEY}.4"]
