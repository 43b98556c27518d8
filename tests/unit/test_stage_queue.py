"""Cancellations and outages repeat no tape read, and one refused path or request stops no other."""

import contextlib
import random
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from costage.model.config import TapeConfig
from costage.model.records import ClusterMap, FileInfo
from costage.mover import messages
from costage.mover.scheduler import DriveScheduler
from costage.protocol.api.mover_api import MoverOrders, RecallOrder
from costage.tape import staging
from costage.tape.drive import DriveFailedError, FileUnavailableError, TapeFile
from costage.tape.staging import LibraryOptions, StagedFile, StageQueue

FILES = [TapeFile(f"/data/{index}", 1, "", "", 0) for index in range(200)]
PATHS = {file.path for file in FILES}
RECALL_WINDOW = 86400.0


class Library:
    """Evicts a file with its last pin, and cancels by path."""

    def __init__(self):
        self.now, self.request_count = 1000.0, 0
        self.pins, self.pending, self.online, self.read_counts = defaultdict(set), set(), set(), Counter()
        self.is_refused = lambda action, request_id, paths: False
        self.queue = StageQueue(self, LibraryOptions())

    def check_call(self, *arguments):
        if self.is_refused(*arguments):
            raise DriveFailedError("status 500")

    def submit_request(self, paths):
        self.check_call("stage", "", paths)
        self.request_count += 1
        for path in paths:
            self.pins[path].add(str(self.request_count))
        self.pending |= set(paths) - self.online
        return str(self.request_count)

    def poll_request(self, request_id, paths):
        self.check_call("poll", request_id, paths)
        return [StagedFile(path, on_disk=path in self.online) for path in paths]

    def release_files(self, request_id, paths):
        self.check_call("release", request_id, paths)
        for path in paths:
            self.pins[path].discard(request_id)
        self.online = {path for path in self.online if self.pins[path]}

    def cancel_files(self, request_id, paths):
        self.release_files(request_id, paths)
        self.pending -= set(paths)

    def delete_request(self, request_id):
        self.check_call("release", request_id, [])

    def read_tape(self, paths=PATHS):
        self.read_counts.update(read_paths := self.pending & set(paths))
        self.online, self.pending = self.online | read_paths, self.pending - read_paths

    def run_updates(self, files, duration, interval=1):
        """Return the ready paths of the last update that succeeded."""
        ready_paths = set()
        for _ in range(duration // interval):
            self.now += interval
            with contextlib.suppress(DriveFailedError):
                ready_paths = self.queue.update_requests(files, RECALL_WINDOW)
        return ready_paths


@pytest.fixture
def library(monkeypatch):
    library = Library()
    monkeypatch.setattr(staging, "time", SimpleNamespace(monotonic=lambda: library.now))
    return library


def test_cancellation_keeps_the_files_that_the_library_has_read_since_the_latest_poll(library):
    library.run_updates(FILES, 200)
    library.read_tape(read_paths := {file.path for file in FILES[:5]})
    library.queue.cancel_files(FILES)
    assert library.run_updates([], 1) == read_paths and not library.pending
    library.run_updates([], 80_000, 1000)
    assert library.online == read_paths
    library.run_updates([], 10_000, 1000)
    assert not library.online


def test_repeated_cancellation_keeps_the_files_that_the_library_has_read_meanwhile(library):
    library.run_updates(FILES, 10)
    library.is_refused = lambda action, *arguments: action == "release"
    library.queue.cancel_files(FILES)
    library.run_updates([], 5)
    library.read_tape(read_paths := {file.path for file in FILES[:5]})
    library.is_refused = lambda *call: False
    assert library.run_updates([], 60) == library.online == read_paths and not library.pending


def test_scheduler_reads_a_withdrawn_file_that_is_online_and_returns_the_others():
    config = SimpleNamespace(recall_window=RECALL_WINDOW, server_lost_timeout=30.0, tape=TapeConfig("rest"))
    scheduler = DriveScheduler(config, SimpleNamespace(name="mover-0", spool_capacity=100), queue_depth=10)
    files = [FileInfo(index, f"/{index}", 1, index, "adler32:0") for index in range(2)]
    orders = [replace(RecallOrder(file, None, 0), is_withdrawn=True) for file in files]
    commands = scheduler.handle_orders(0, scheduler.build_report(0), MoverOrders(1, orders, ClusterMap({}, {})))
    assert commands == [messages.PrefetchFiles([], tuple(files))]
    scheduler.handle_event(0, messages.FilesPrefetched({"/1"}))
    (read,) = scheduler.handle_event(0, messages.CartridgeMounted(""))
    assert (read.entry.file, scheduler.build_report(0).returned_file_ids) == (files[1], (0,))


def test_outage_that_outlasts_the_withdrawal_delay_cancels_nothing(library):
    library.run_updates(FILES, 10)
    library.is_refused = lambda *call: True
    library.read_tape(file.path for file in FILES[:5])
    library.run_updates([], 3600, 30)
    library.is_refused = lambda *call: False
    library.run_updates([], 60, 30)
    assert (len(library.online), len(library.pending)) == (5, 195)


def test_outage_is_reported_and_does_not_split_a_batch(library):
    library.is_refused = lambda *call: True
    for _ in range(100):
        library.now += 31
        with pytest.raises(DriveFailedError):
            library.queue.update_requests(FILES, RECALL_WINDOW)
    library.is_refused = lambda *call: False
    library.run_updates(FILES, 100)
    assert library.pending == PATHS and library.request_count <= 2


def test_refused_path_is_deferred_alone(library):
    library.is_refused = lambda action, request_id, paths: action == "stage" and FILES[77].path in paths
    assert library.run_updates(FILES, 60) == {FILES[77].path}
    assert library.pending == PATHS - {FILES[77].path}
    with pytest.raises(FileUnavailableError, match="status 500"):
        library.queue.get_staged_entry(FILES[77])
    library.is_refused = lambda *call: False
    library.run_updates(FILES, 60)
    assert library.pending == PATHS


@pytest.mark.parametrize("actions", [("poll", "release"), ("release",)])
def test_broken_request_stops_no_file(library, actions):
    library.run_updates(FILES[:100], 10)
    library.is_refused = lambda action, request_id, paths: request_id == "1" and action in actions
    library.queue.cancel_files(FILES[:1])
    library.run_updates(FILES[1:], 10)
    library.read_tape()
    # The library has also read the cancelled file, which must be downloaded if a poll can show that.
    assert library.run_updates(FILES[1:], 400) == (PATHS - {FILES[0].path} if "poll" in actions else PATHS)
    assert set(library.read_counts.values()) == {1}


def test_expired_request_is_not_cancelled_while_its_successor_waits(library):
    library.run_updates(FILES, 10)
    library.pending.clear()
    library.run_updates(FILES, 7 * 3600, 600)
    assert library.pending == PATHS


@pytest.mark.parametrize("seed", range(5))
def test_service_that_fails_at_random_reads_each_file_once(library, seed):
    generator, unread = random.Random(seed), {}
    library.is_refused = lambda *call: generator.random() < 0.4
    for step in range(1500):
        unread |= {file.path: file for file in FILES[2 * step : 2 * step + 2]}
        library.read_tape(generator.sample(sorted(PATHS), 5))
        for path in library.run_updates(list(unread.values()), 1):
            with contextlib.suppress(FileUnavailableError):
                library.queue.get_staged_entry(unread[path]).is_finished = True
                assert unread.pop(path).path in library.online
    assert (unread, library.online, library.read_counts) == ({}, set(), Counter(PATHS))
