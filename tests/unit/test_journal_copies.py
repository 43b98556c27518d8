"""A journal's copy at another site is always a prefix of the journal."""

import asyncio
import os

import pytest

from costage.agent.compute import journal_copies
from costage.agent.compute.journal_copies import CopyStore, JournalCopier, JournalCopy
from costage.model.errors import UnavailableError, UsageError
from costage.protocol.api.worker_api import JournalPart

TIMEOUT = 60


class Sites:
    def __init__(self, root):
        self.root, self.failed_names, self.requests = root, set(), []
        self.stores = {name: CopyStore(root / name) for name in ("west", "north")}
        self.copier = JournalCopier(list(self.stores), self.send_request)

    async def send_request(self, address, request):
        if address in self.failed_names:
            raise UnavailableError("no reply")
        self.requests.append(request)
        return self.stores[address].save_parts(request.parts)

    def create_journal(self, name, data):
        (self.root / name).mkdir(exist_ok=True)
        (self.root / name / "journal").write_bytes(data)
        return JournalCopy(self.root / name / "journal")

    def copy_journal(self, copy):
        future = asyncio.get_running_loop().create_future()
        self.copier.request_copy(copy, copy.path.stat().st_size, lambda: future.set_result(None))
        return future

    def read_copy(self, site, name="1-0-0"):
        return (self.root / site / name / "journal").read_bytes()


@pytest.fixture
async def sites(tmp_path, monkeypatch):
    monkeypatch.setattr(journal_copies, "MAX_REQUEST_SIZE", 100)
    monkeypatch.setattr(journal_copies, "RETRY_DELAY", 0.01)
    monkeypatch.setattr(journal_copies, "has_free_space", lambda root: True)
    task = asyncio.create_task((sites := Sites(tmp_path)).copier.run_forever())
    yield sites
    assert task.cancel(), task.exception()


async def test_one_request_serves_all_journals_and_a_large_one_goes_last(sites):
    large = sites.copy_journal(sites.create_journal("1-0-0", data := os.urandom(1000)))
    await asyncio.gather(
        *(sites.copy_journal(sites.create_journal(f"{job_id}-0-0", b"small")) for job_id in range(2, 9))
    )
    assert len(sites.requests[0].parts) == 8
    await large
    assert sites.read_copy("west") == data and sites.read_copy("west", "8-0-0") == b"small"


@pytest.mark.parametrize("fault", ["outage", "empty disk"])
async def test_copy_begins_again_after_the_loss_of_its_site(sites, fault):
    await sites.copy_journal(copy := sites.create_journal("1-0-0", data := os.urandom(250)))
    sites.failed_names.add("west") if fault == "outage" else (sites.root / "west/1-0-0/journal").unlink()
    copy.path.write_bytes(data + b"more")
    await sites.copy_journal(copy)
    assert sites.read_copy("north" if fault == "outage" else "west") == data + b"more"


async def test_task_waits_for_no_outage_of_all_sites_and_the_copy_follows(sites):
    sites.failed_names.update(sites.stores)
    await sites.copy_journal(copy := sites.create_journal("1-0-0", b"result"))
    assert sites.copy_journal(copy).done() and not sites.requests
    sites.failed_names.remove("north")
    async with asyncio.timeout(TIMEOUT):
        while not copy.copied_size:
            await asyncio.sleep(0.01)
    assert sites.read_copy("north") == b"result"


async def test_another_history_replaces_the_copy_and_a_restarted_sender_keeps_it(sites):
    await sites.copy_journal(sites.create_journal("1-0-0", b"a" * 150 + b"old" * 100))
    await sites.copy_journal(sites.create_journal("1-0-0", b"a" * 120))
    assert sites.read_copy("west") == b"a" * 150 + b"old" * 100
    await sites.copy_journal(sites.create_journal("1-0-0", b"a" * 150 + b"new"))
    assert sites.read_copy("west") == b"a" * 150 + b"new"


def test_store_refuses_an_invalid_name_and_keeps_the_reserve_of_its_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(journal_copies, "has_free_space", lambda root: True)
    with pytest.raises(UsageError, match="invalid attempt name"):
        CopyStore(tmp_path).save_parts([JournalPart("../1-0-0", 0, b"a")])
    monkeypatch.setattr(journal_copies, "has_free_space", lambda root: False)
    with pytest.raises(UnavailableError, match="keeps its space"):
        CopyStore(tmp_path).save_parts([JournalPart("1-0-0", 0, b"a")])
    assert not list(tmp_path.iterdir())
