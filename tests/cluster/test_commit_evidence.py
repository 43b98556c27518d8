"""A save is acknowledged only on what the disks hold now, and a refused one leaves nothing on them."""

import os
from pathlib import Path

import pytest

import costage
from costage.client.session import Session
from costage.client.write.batches import upload_small_files
from costage.client.write.output import upload_file
from costage.protocol.api.upload_api import MAX_INLINE_SIZE, CommitUpload
from costage.testbed import Server, Site, Topology, wait_until
from tests.output_load import count_sites_by_content, disable_inline_commits


@pytest.fixture(scope="module")
def topology():
    return Topology(sites=tuple(Site(name, servers=(Server(count=2),)) for name in ("east", "west")))


def save_and_lose_pieces(path, size, directories):
    """Remove the pieces below `directories` just before the first commit, and return their later number."""
    call, commits = Session.call, []

    def list_pieces():
        return [piece for directory in directories for piece in Path(directory, "pieces").iterdir()]

    def remove_pieces_and_call(session, request, **options):
        if isinstance(request, CommitUpload) and not commits:
            commits.append(request)
            wait_until(lambda: len(set(list_pieces()) - earlier_pieces) == len(directories))
            for piece in set(list_pieces()) - earlier_pieces:
                piece.unlink()
        return call(session, request, **options)

    disable_inline_commits()
    Session.call, earlier_pieces = remove_pieces_and_call, set(list_pieces())
    with costage.open(path, "wb") as file:
        file.write(os.urandom(size))
    return len(set(list_pieces()) - earlier_pieces)


@pytest.mark.parametrize("size", [0, 5000, 3_000_000])
def test_replica_that_disappears_before_the_commit_is_written_again(testbed, size):
    directories = [server.data_directory for server in testbed.config.servers if server.site == "west"]
    assert testbed.run_function("east", save_and_lose_pieces, f"/outputs/demo/rewritten-{size}", size, directories)


def test_refused_small_save_leaves_no_pieces(testbed):
    def lose_race():
        loser = costage.open("/outputs/demo/exclusive", "xb")
        loser.write(b"refused")
        with costage.open("/outputs/demo/exclusive", "xb") as winner:
            winner.write(b"acknowledged")
        with pytest.raises(FileExistsError):
            loser.close()
        loser.abort()
        return costage.Client().stat("/outputs/demo/exclusive").content_id

    earlier_ids = set(count_sites_by_content(testbed))
    content_id = testbed.run_function("east", lose_race)
    wait_until(lambda: set(count_sites_by_content(testbed)) - earlier_ids == {content_id})


def list_new_pieces(testbed, site, earlier_pieces=()):
    directories = [Path(each.data_directory, "pieces") for each in testbed.config.servers if each.site == site]
    return {piece for directory in directories for piece in directory.iterdir()}.difference(earlier_pieces)


def test_small_save_and_batch_need_no_reservation(testbed, tmp_path):
    def list_requests():
        def record_request(session, request, **options):
            names.append(type(request).__name__)
            return call(session, request, **options)

        call, Session.call, names = Session.call, record_request, []
        upload_file(Session(), tmp_path / "5000", "/outputs/demo/inline/single")
        files = {f"/outputs/demo/inline/{size}": tmp_path / str(size) for size in sizes}
        assert upload_small_files(Session(), files, overwrite=False).keys() == set(list(files)[:-1])
        Session.call = call
        for path, local_path in list(files.items())[:-1]:
            assert costage.open(path).read() == local_path.read_bytes()
            assert len(costage.Client().stat(path).sites) == 2
        return names

    sizes = 0, 1, 5000, 600_000, MAX_INLINE_SIZE, MAX_INLINE_SIZE + 1
    for size in sizes:
        (tmp_path / str(size)).write_bytes(os.urandom(size))
    assert testbed.run_function("east", list_requests) == ["CommitUpload", "CommitUploads"]


def test_small_save_is_written_again_if_a_replica_disappears_while_the_other_site_is_paused(testbed):
    def save_output():
        with costage.open(path, "wb") as file:
            file.write(b"content")
        return costage.Client().stat(path).content_id

    path, earlier_pieces = "/outputs/demo/paused", list_new_pieces(testbed, "east")
    names = [server.name for server in testbed.config.servers if server.site == "west"]
    for name in names:
        testbed.faults.pause_process(name)
    try:
        call = testbed.start_function("east", save_output)
        wait_until(lambda: len(list_new_pieces(testbed, "east", earlier_pieces)) == 2)
        for piece in (erased_pieces := list_new_pieces(testbed, "east", earlier_pieces)):
            piece.unlink()
        # The reserved upload follows the agent's timeout.
        wait_until(lambda: list_new_pieces(testbed, "east", earlier_pieces), 60)
    finally:
        for name in names:
            testbed.faults.resume_process(name)
    content_id = call.wait_for_result(60)
    assert count_sites_by_content(testbed)[content_id] == 2
    erased_id = int(min(erased_pieces).name[:16], 16)
    assert erased_id != content_id
    wait_until(lambda: erased_id not in count_sites_by_content(testbed), 60)
