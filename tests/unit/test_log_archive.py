"""Copies of the log in real files: what they hold after torn writes, corruption and late requests."""

import errno
import os
from types import SimpleNamespace

import msgspec
import pytest

from costage.blockserver.disk.log_archive import ArchiveStore
from costage.model.errors import UnavailableError
from costage.model.records import Dataset
from costage.model.segments import Archival, CatalogSegment, Segment
from costage.model.state import Delta
from costage.protocol.api.store_api import Position
from costage.protocol.block.frames import ConnectionFailedError, DiskError
from costage.protocol.block.log_archive import CHUNK_SIZE, RECORD_LENGTH, ArchiveRequest, Fence
from costage.store.catalog.segment_store import compute_segment_id
from costage.store.codec import encode_value
from costage.store.log import deltas as log
from costage.store.log_archive.client import ArchiveClient
from costage.store.log_archive.copies import CopyWriter, Snapshot, list_segment_ids
from costage.store.log_archive.format import ArchiveCodec
from costage.store.log_archive.planner import CommittedDelta
from costage.store.log_archive.reader import ArchiveReader

KEY = b"content key"
SERVERS = [SimpleNamespace(name=site, site=site) for site in ("east", "west")]
EAST, WEST = SERVERS


class Archive:
    """It stands in for the connection pool, and for etcd's log."""

    def __init__(self, directory):
        self.directory, self.stopped_names = directory, set()
        self.deltas, self.segments, self.logs = [], {}, {}
        self.restart_servers()

    def restart_servers(self):
        self._stores = {server.name: ArchiveStore(self.directory / server.name) for server in SERVERS}

    def get_connection(self, server):
        async def send_request(operation, parts):
            if server.name in self.stopped_names:
                raise ConnectionFailedError("the connection was refused")
            request = msgspec.msgpack.decode(parts[0], type=ArchiveRequest)
            return msgspec.msgpack.encode(self._stores[server.name].handle_request(request, 0))

        return SimpleNamespace(send_request=send_request)

    def create_writer(self, history_id=1, keeps_other_histories=False):
        async def read_segment(segment_id):
            if segment_id not in self.segments:
                raise UnavailableError("no peer has it")
            return self.segments[segment_id]

        return CopyWriter(ArchiveCodec(KEY), history_id, read_segment, lambda: keeps_other_histories)

    def add_segment(self, segment=None):
        data = encode_value(segment or Segment(nonce=os.urandom(16)))
        self.segments[segment_id := compute_segment_id(data)] = data
        return segment_id

    def commit_changes(self, *changes, environments=()):
        head = self.deltas[-1].position if self.deltas else Position()
        data = encode_value(log.LogEntry(head.digest, delta := Delta(head.sequence + 1, 1, 1.0, list(changes))))
        segment_ids = [change.segment_id for change in changes if isinstance(change, CatalogSegment)]
        position = log.compute_position(delta, data)
        self.deltas.append(CommittedDelta(head.digest, position, data, dict(environments), segment_ids))

    async def rewrite_copy(self, server, checkpoint=None, **options):
        image = log.Image(checkpoint or log.Checkpoint(), {}, [delta.data for delta in self.deltas])
        snapshot = Snapshot(self.deltas[-1].position, image, {}, list_segment_ids(image), 1.0)
        writer = self.create_writer(**options)
        self.logs[server.name] = await writer.rewrite_copy(ArchiveClient(self, server, Fence(1, 1)), snapshot)

    async def extend_copy(self, server):
        client, log_file = ArchiveClient(self, server, Fence(1, 1)), self.logs[server.name]
        deltas = self.deltas[log_file.tip.position.sequence :]
        self.logs[server.name] = await self.create_writer().extend_copy(client, log_file, deltas)

    def get_path(self, server, name=None):
        return self.directory / server.name / "log-archive" / (name or self.logs[server.name].name)

    async def load_names(self):
        chain = await ArchiveReader(self, SERVERS, KEY).find_chain()
        return list(log.load_image(chain.image).state.datasets)


def create_dataset(name, size=1):
    return Dataset(name, "ada", (os.urandom(size).hex(),))


@pytest.fixture
async def archive(tmp_path):
    """Both servers have the dataset `a`."""
    (archive := Archive(tmp_path)).commit_changes(create_dataset("a"))
    for server in SERVERS:
        await archive.rewrite_copy(server)
    return archive


async def test_copy_has_deltas_of_any_size_with_their_segments_and_environments_but_no_cleartext(archive):
    segment_id = archive.add_segment(Segment(nonce=os.urandom(2 * CHUNK_SIZE)))
    archive.commit_changes(CatalogSegment(segment_id, 0, 0), environments={b"job": b"environment"})
    archive.commit_changes(create_dataset("b", 2 * CHUNK_SIZE))
    await archive.extend_copy(EAST)
    assert await archive.create_writer().inspect_copy(ArchiveClient(archive, EAST)) == (archive.logs["east"], True)
    chain = await (reader := ArchiveReader(archive, SERVERS, KEY)).find_chain()
    assert (chain.tip.position, chain.environments) == (archive.deltas[-1].position, {b"job": b"environment"})
    assert await reader.read_segment(segment_id) == archive.segments[segment_id]
    assert not any(delta.data[:64] in archive.get_path(EAST).read_bytes() for delta in archive.deltas)


async def test_many_deltas_take_one_sync(archive, monkeypatch):
    for index in range(100):
        archive.commit_changes(create_dataset(str(index)))
    calls = []
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, calls.append)
    await archive.extend_copy(EAST)
    assert len(calls) == 1


@pytest.mark.parametrize("lost_size", [1, 4, 5, 60])
async def test_torn_append_hides_no_earlier_delta_and_is_not_continued(archive, lost_size):
    for name in "bc":
        archive.commit_changes(create_dataset(name))
        await archive.extend_copy(EAST)
    os.truncate(archive.get_path(EAST), archive.logs["east"].size - lost_size)
    assert await archive.load_names() == ["a", "b", *"c" * (lost_size <= RECORD_LENGTH.size)]
    assert await archive.create_writer().inspect_copy(ArchiveClient(archive, EAST)) == (None, True)


@pytest.mark.parametrize("is_image_corrupt", [False, True])
async def test_corrupt_log_yields_to_a_shorter_intact_one(archive, is_image_corrupt):
    offset = 30 if is_image_corrupt else archive.logs["east"].size + 30
    for name, servers in [("b", SERVERS), ("c", [EAST])]:
        archive.commit_changes(create_dataset(name))
        for server in servers:
            await archive.extend_copy(server)
    (content := bytearray(archive.get_path(EAST).read_bytes()))[offset] ^= 1
    archive.get_path(EAST).write_bytes(content)
    assert await archive.load_names() == ["a", "b"]


async def test_corrupt_segment_is_read_from_another_server_or_awaits_it(archive):
    segment_id = archive.add_segment()
    archive.commit_changes(CatalogSegment(segment_id, 0, 0))
    for server in SERVERS:
        await archive.extend_copy(server)
    await (reader := ArchiveReader(archive, SERVERS, KEY)).find_chain()
    archive.get_path(WEST, f"segments/1-{segment_id}").write_bytes(b"corrupt")
    assert await reader.read_segment(segment_id) == archive.segments[segment_id]
    archive.stopped_names.add("east")
    with pytest.raises(UnavailableError, match="east"):
        await reader.read_segment(segment_id)


async def test_pages_in_segments_are_part_of_the_image(archive):
    segment_id = archive.add_segment(Segment(pages={"Dataset/000000000001": encode_value([create_dataset("paged")])}))
    archive.commit_changes()
    await archive.rewrite_copy(EAST, log.Checkpoint(page_segments={-1: segment_id}))
    assert await archive.load_names() == ["paged", "a"]


@pytest.mark.parametrize("keeps_other_histories", [False, True])
async def test_rewrite_deletes_only_the_files_that_the_new_log_does_not_need(archive, keeps_other_histories):
    await archive.rewrite_copy(EAST, history_id=2)
    other_name, (kept_id, expired_id) = archive.logs["east"].name, (archive.add_segment() for _ in range(2))
    archive.commit_changes(CatalogSegment(kept_id, 0, 0), CatalogSegment(expired_id, 0, 0))
    await archive.rewrite_copy(EAST, keeps_other_histories=True)
    archive.commit_changes(Archival("CatalogSegment", expired_id))
    archive.segments.clear()
    await archive.rewrite_copy(EAST, keeps_other_histories=keeps_other_histories)
    expected = {archive.logs["east"].name, f"segments/1-{kept_id}", *[other_name] * keeps_other_histories}
    assert set(await ArchiveClient(archive, EAST).list_names()) == expected


async def test_unavailable_segment_stops_no_archiving_but_makes_the_copy_due_for_a_rewrite(archive):
    archive.commit_changes(CatalogSegment("0" * 64, 0, 0), create_dataset("b"))
    await archive.extend_copy(EAST)
    assert await archive.load_names() == ["a", "b"] and not archive.logs["east"].tip.image_time


async def test_recovery_fences_an_earlier_leader_also_across_a_restart(archive):
    await ArchiveReader(archive, SERVERS, KEY).find_chain(Fence(2))
    archive.restart_servers()
    archive.commit_changes(create_dataset("late"))
    client = ArchiveClient(archive, EAST, Fence(1, 1))
    for call in (archive.extend_copy(EAST), archive.rewrite_copy(EAST), archive.create_writer().erase_copy(client)):
        with pytest.raises(UnavailableError, match="refuses"):
            await call
    assert await archive.load_names() == ["a"]


async def test_copy_is_confirmed_across_a_restart_but_not_after_a_rollback(archive):
    async def is_confirmed():
        archive.restart_servers()
        return (await ArchiveClient(archive, EAST).list_logs()).is_confirmed

    old_size = archive.logs["east"].size
    archive.commit_changes()
    await archive.extend_copy(EAST)
    assert await is_confirmed()
    os.truncate(archive.get_path(EAST), old_size)
    assert not await is_confirmed()


async def test_server_remembers_the_position_of_an_erased_copy(archive):
    await archive.create_writer().erase_copy(client := ArchiveClient(archive, EAST, Fence(1, 1)), Position(1, 7))
    archive.restart_servers()
    assert (await client.list_logs()).erased_position == Position(1, 7)


async def test_failed_sync_leaves_no_delta_for_the_next_leader_to_count(archive, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    archive.commit_changes(create_dataset("b"))
    with monkeypatch.context() as patches, pytest.raises(DiskError):
        patches.setattr(os, "fdatasync", fail_sync)
        await archive.extend_copy(EAST)
    assert await archive.load_names() == ["a"]


@pytest.mark.parametrize("name", ["../pieces/a", "logs/../epoch", "/etc/passwd", "logs/", "logs/a\n"])
async def test_name_outside_the_archive_is_refused(archive, name):
    with pytest.raises(msgspec.ValidationError):
        await ArchiveClient(archive, EAST).read_file(name)
