"""A save is acknowledged only on what the disks hold now, and a refused one leaves nothing on them."""

import os
from pathlib import Path

import pytest

import costage
from costage.client.session import Session
from costage.protocol.upload_api import CommitUpload
from costage.testbed import Server, Site, Topology, wait_until
from tests.output_load import count_sites_by_content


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

    content_count = len(count_sites_by_content(testbed))
    testbed.run_function("east", lose_race)
    wait_until(lambda: len(count_sites_by_content(testbed)) == content_count + 1)
