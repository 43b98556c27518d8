"""Promise 2: an acknowledged output, its name and the catalog survive the loss of any one site."""

import os
import signal

import pytest

import costage
from costage.client.session import Session
from costage.client.write import upload
from costage.model.errors import ConflictError, CostageTimeoutError, PathExistsError, UnavailableError
from costage.protocol.api.upload_api import CheckOutputName, CommitUpload
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests import output_load
from tests.output_load import check_outputs, count_sites_by_content, find_leader_site, save_outputs, start_writers

SITES = ("archive", "east", "west")


@pytest.fixture(scope="module")
def topology():
    return Topology(
        sites=tuple(Site(name, servers=(Server(count=2),)) for name in SITES),
        tape=Tape(drives=1, mount_time=0.1),
        server_lost_timeout=3.0,
        upload_timeout=8.0,
    )


def crash_before_commit(path):
    call = Session.call

    def call_or_crash(session, request, **options):
        if isinstance(request, CommitUpload):
            os.kill(os.getpid(), signal.SIGKILL)
        return call(session, request, **options)

    Session.call = call_or_crash
    save_outputs([path])


def test_upload_of_a_killed_writer_has_no_name_and_is_collected(testbed):
    path = "/outputs/demo/killed/3"
    before = count_sites_by_content(testbed)
    assert testbed.start_function("east", crash_before_commit, path).process.wait(60) == -signal.SIGKILL
    assert list((count_sites_by_content(testbed) - before).values()) == [2]
    with pytest.raises(FileNotFoundError):
        testbed.run_function("west", lambda: costage.Client().stat(path))
    wait_until(lambda: count_sites_by_content(testbed) == before, interval=0.5)


def save_with_lost_replies(paths):
    call, results = Session.call, {}

    def call_and_drop_first_reply(session, request, **options):
        reply = call(session, request, **options)
        if isinstance(request, CommitUpload):
            results.setdefault(request, []).append(reply)
            if len(results[request]) == 1:
                raise UnavailableError("the reply was dropped")
        return reply

    output_load.disable_inline_commits()
    Session.call = call_and_drop_first_reply
    save_outputs(paths)
    Session.call = call
    for request in results:
        with pytest.raises(ConflictError):
            Session().call(CommitUpload(request.spec, "adler32:0badf00d", True, request.replicas))
        with open(__file__, "rb") as other, pytest.raises(PathExistsError):
            upload.Uploader(Session(), request.spec.path, overwrite=False).save_file(other.fileno())
    return list(results.values())


def test_retried_commit_is_idempotent_and_other_bytes_conflict(testbed):
    paths = [f"/outputs/demo/retried/{number}" for number in (0, 2, 3)]
    results = testbed.run_function("east", save_with_lost_replies, paths)
    assert [first.path for first, _ in results] == paths
    for first, second in results:
        assert first == second
        assert count_sites_by_content(testbed)[first.content_id] == 2
    testbed.run_function("west", check_outputs, paths)


def test_isolated_site_with_the_active_broker_never_acknowledges(testbed):
    isolated_site = find_leader_site(testbed)
    other_site = next(site for site in SITES if site != isolated_site)
    writers = start_writers(testbed, [isolated_site, other_site], "isolated")
    testbed.faults.partition_network(isolated_site)
    try:
        # One save may have been committed, but not yet logged, when the partition began.
        max_count = len(writers[isolated_site].list_paths()) + 1
        with pytest.raises(CostageTimeoutError, match="not acknowledged"):
            testbed.run_function(isolated_site, save_outputs, ["/outputs/demo/refused/1"], timeout=3)
        writers[other_site].wait_for_saves(3)
        assert len(writers[isolated_site].list_paths()) <= max_count
        # MKCOL and mkdir send this request. An agent that has not seen the output must not call its name free.
        request = CheckOutputName(writers[other_site].list_paths()[-1], overwrite=False)
        with pytest.raises(UnavailableError):
            testbed.run_function(isolated_site, lambda: Session().call(request, timeout=2))
    finally:
        testbed.faults.heal_network()
    testbed.run_function(other_site, check_outputs, [path for writer in writers.values() for path in writer.stop()])
    testbed.wait_until_ready()
    testbed.run_function(other_site, output_load.wait_for_two_replicas, SITES)


def check_survivors(paths, catalog_files, sites):
    check_outputs(paths)
    entries = costage.Client().list_directory("/data", recursive=True)
    assert {entry.path: (entry.size, entry.checksum) for entry in entries} == catalog_files
    output_load.wait_for_two_replicas(sites)


def test_outputs_and_catalog_survive_the_destruction_of_one_site_after_another(testbed):
    """Surviving the second loss takes the rebuilt replicas, segments and etcd member of the first."""
    paths, catalog_files = [], {}
    for round_index in range(2):
        leader_site = find_leader_site(testbed)
        lost_site = "archive" if round_index == 0 else "east" if leader_site == "archive" else leader_site
        survivors = [site for site in SITES if site != lost_site]
        writers = start_writers(testbed, SITES, f"round{round_index}")
        for file in testbed.archive_files([ArchiveFile(f"/data/round{round_index}/a", 100_000)]):
            catalog_files[file.path] = file.size, file.checksum
        testbed.faults.destroy_site(lost_site)
        paths += writers.pop(lost_site).list_paths()
        for writer in writers.values():
            writer.wait_for_saves(3)
            paths += writer.stop()
        testbed.run_function(survivors[0], check_survivors, paths, catalog_files, survivors)
        assert list(count_sites_by_content(testbed).values()).count(2) >= len(paths)
        if round_index == 0:
            testbed.faults.restore_site(lost_site)
            testbed.wait_until_ready()
            output_load.wait_for_etcd_member(testbed, lost_site)
    content = testbed.run_function("archive", lambda: costage.open("/data/round0/a", timeout=60).read())
    assert content == generate_content("/data/round0/a", 0, 100_000)
