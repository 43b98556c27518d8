"""Each check accepts a correct history, and reports a doctored one."""

import itertools
import math
import subprocess
import sys

import pytest

from costage.model.striping import geometry as layout
from costage.model.striping.codes import compute_parities
from costage.model.striping.tags import tag_block
from tests.history.checks import find_violations
from tests.history.checks.disks import StoredBlock, list_complete_sites
from tests.history.checks.history import History
from tests.history.content import (
    BLOCK_SIZE,
    SECOND_PARITY,
    compute_expected_digest,
    compute_expected_metadata,
    find_intact_blocks,
    generate_content,
    get_block_size,
    get_key,
    get_size,
    list_labelled_blocks,
)
from tests.history.record import Event
from tests.history.scenario import CORRUPT_PATH, OUTPUT_DIRECTORY, Scenario
from tests.history.testbed_run import REPOSITORY

MIN_BLOCK_SIZE = get_block_size(1)
PATH = "/data/hot0/file0-1000000"
OUTPUT = f"{OUTPUT_DIRECTORY}/result"
SLOTS = {"archive": 0, "east": 1, "west": 1}
PROCESSES = {"mover-0": {"role": "mover", "site": "archive"}} | {
    name: {"role": role, "site": site}
    for site in SLOTS
    for role, name in (("agent", f"agent-{site}"), ("blockserver", f"server-{site}-0"))
}
SCENARIO = Scenario(0, 200, PROCESSES, SLOTS, recall_window=90, server_lost_timeout=30, round_trip=0.03)


class HistoryBuilder:
    def __init__(self):
        self.events, self.tape_reads, self.log_entries = [], [], []
        self.add_event("observer_start", 0, 0, process="observer", servers=[])
        for time in range(200):
            self.add_event("scan", time, time + 0.1, process="observer")

    def add_event(self, kind, start, end=None, **fields):
        event = Event({"process": "client", "site": "east", "interface": "python"}, kind=kind, start=start, **fields)
        self.events.append(event if end is None else Event(event, end=end))
        return self.events[-1]

    def add_fault(self, kind, start, end, *targets):
        other_side = [name for name in PROCESSES if name not in targets and kind == "partition"]
        fields = {"targets": targets, "arguments": targets, "other_side": other_side}
        self.add_event("fault", start, end, process="driver", fault=kind, applied_at=start, undone_at=end, **fields)

    def add_copy(self, name, site, start, end=None, operand_lists=None):
        operand_lists = operand_lists or [[index] for index in list_labelled_blocks(get_size(name))]
        fields = {"process": "observer", "server": f"server-{site}-0", "site": site, "file": name}
        self.add_event("piece", start, start, blocks=[(get_key(name), each) for each in operand_lists], **fields)
        if end is not None:
            self.add_event("piece", end, end, blocks=[], **fields)

    def add_write(self, version, start, sites=("east", "west"), **fields):
        for site in sites:
            self.add_copy(version, site, start + 0.5)
        return self.add_event("write", start, start + 1, path=OUTPUT, version=version, **fields)

    def add_output_read(self, version, start):
        result = {"digests": [compute_expected_digest(version)]} if version else {"error": "FileNotFoundError"}
        self.add_event("read", start, start + 1, path=OUTPUT, **result)

    def add_recall(self, time, cause=None, path=PATH):
        self.tape_reads.append(Event(time=time, drive="drive-0", path=path, offset=0, length=get_size(path)))
        if cause:
            self.log_entries.append(Event(start=time - 0.1, path=path, cause=cause))

    def add_submission(self, time, job=1, **fields):
        options = {"workers": 1}
        self.add_event("submit", time, time, name="a", job=job, options=options, behavior={"rate": 1e6}, **fields)

    def add_status(self, time, state, **fields):
        status = {"id": 1, "name": "a", "state": state, "site": "east", "attempt": 0, "notices": []}
        self.add_event("status", time, time, status=status | {"reason_code": "code", "reason": "2 of 3"} | fields)

    def add_worker(self, read_times, process="worker", **fields):
        """The worker's rate is 1 MB/s, and it reads 1 MB in each interval between `read_times`."""
        self.add_event("worker", read_times[0], read_times[-1], process=process, job=1, index=0, rate=1e6, **fields)
        for start, end in itertools.pairwise(read_times):
            self.add_event("read", start, end, process=process, path=PATH, digests=[compute_expected_digest(PATH)])

    def find_rules(self):
        events = sorted(self.events, key=lambda event: event.start)
        return {each.rule for _, each in find_violations(History(SCENARIO, events, self.tape_reads, self.log_entries))}


@pytest.fixture
def history():
    return HistoryBuilder()


def test_checks_import_nothing_from_costage():
    code = "import sys, tests.history.checks; assert 'costage' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], cwd=REPOSITORY, check=True)


def test_each_block_of_the_layout_has_a_label():
    for size in [*range(0, 18 * BLOCK_SIZE + 1, 4096), 10**9]:
        assert len(list_labelled_blocks(size)) == layout.count_blocks(size)


def test_blocks_and_parity_are_found_on_disk_only_when_intact():
    name = f"version-{MIN_BLOCK_SIZE + 1000}"
    first, second = generate_content(name, 0, MIN_BLOCK_SIZE), generate_content(name, MIN_BLOCK_SIZE)
    assert generate_content(name, MIN_BLOCK_SIZE - 3, 300) == first[-3:] + second[:297]
    parity = bytes(left ^ right for left, right in zip(first, second, strict=False)) + first[len(second) :]
    damaged = first[:-1] + bytes([first[-1] ^ 1])
    found = find_intact_blocks(b"header".join([b"", second, damaged, parity, second[:-1]]))
    assert found == [(get_key(name), [1]), (get_key(name), [0, 1])]


@pytest.mark.parametrize(
    ("received", "expected_rules"),
    [
        ((PATH, 500, 100), set()),
        ((PATH, 508, 100), {"wrong_data"}),
        ((PATH, 500, 99), {"wrong_data"}),
        (("/data/hot0/file1-1000000", 500, 100), {"wrong_data"}),
    ],
)
def test_read_content(history, received, expected_rules):
    history.add_event("read", 1, 2, path=PATH, ranges=[(500, 100)], digests=[compute_expected_digest(*received)])
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("received_count", "cached_count", "expected_rules"),
    [(2, 1, set()), (1, 1, {"wrong_data"}), (2, 2, {"delayed_read"})],
)
def test_directory_read(history, received_count, cached_count, expected_rules):
    paths = [PATH, "/data/hot0/file1-5000"]
    for path in paths[:cached_count]:
        history.add_copy(path, "east", 1)
    digests = list(map(compute_expected_digest, paths[:received_count]))
    history.add_event("read", 10, 50, path="/data/hot0", paths=paths, digests=digests)
    assert history.find_rules() == expected_rules


def test_corrupt_tape_file(history):
    history.add_event("read", 1, 9, path=CORRUPT_PATH, error="IntegrityError", message=CORRUPT_PATH)
    for time in range(1, 5):
        history.add_recall(time, "read_failed", CORRUPT_PATH)
    assert history.find_rules() == set()
    history.add_recall(5, "read_failed", CORRUPT_PATH)
    history.add_event("read", 1, 9, path=CORRUPT_PATH, error="IntegrityError", message="mismatch")
    history.add_event("read", 1, 9, path=CORRUPT_PATH, digests=[compute_expected_digest(CORRUPT_PATH)])
    assert history.find_rules() == {"unbounded_retries", "unnamed_file", "unverified_data"}


@pytest.mark.parametrize(
    ("version", "start", "expected_rules"),
    [
        ("new-500", 12, set()),
        ("old-500", 10.5, set()),
        ("new-500", 9.5, set()),
        ("old-500", 12, {"stale_output"}),
        ("old-500", 11.001, {"stale_output"}),
        (None, 12, {"missing_output"}),
        ("new-500", 5, {"unwritten_output"}),
        ("aborted-500", 12, {"unwritten_output"}),
    ],
)
def test_output_versions(history, version, start, expected_rules):
    history.add_write("old-500", 1)
    history.add_write("new-500", 10)
    history.add_output_read(version, start)
    assert history.find_rules() == expected_rules


def test_failed_write_is_permanent_once_observed(history):
    history.add_write("old-500", 1)
    history.add_fault("kill", 9, 12, "agent-east")
    history.add_write("new-500", 10, error="UnavailableError")
    history.add_output_read("old-500", 20)
    history.add_output_read("new-500", 30)
    assert history.find_rules() == set()
    history.add_output_read("old-500", 40)
    assert history.find_rules() == {"stale_output"}


@pytest.mark.parametrize(("is_complete", "expected_rules"), [(False, set()), (True, {"unwritten_output"})])
def test_fsynced_output_is_incomplete(history, is_complete, expected_rules):
    history.add_write("part-500", 1, is_partial=True)
    metadata = compute_expected_metadata("part-500")
    history.add_event("stat", 5, 6, path=OUTPUT, metadata=metadata, is_complete=is_complete)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("metadata", "expected_rules"),
    [("600:*", set()), ("*:*", set()), ("500:*", {"stale_output"}), ("60:*", {"unwritten_output"})],
)
def test_listing_without_checksums(history, metadata, expected_rules):
    history.add_write("old-500", 1)
    history.add_write("new-600", 10)
    history.add_event("list", 12, 13, path=OUTPUT_DIRECTORY, entries={OUTPUT: (metadata, None)})
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("operand_lists", "time", "expected_rules"),
    [
        ([[0], [1]], 1.5, set()),
        ([[0], [0, 1]], 1.5, set()),
        ([[0, 1]], 1.5, {"too_few_copies"}),
        ([[0], [1]], 2.5, {"too_few_copies"}),
    ],
)
def test_second_copy_precedes_acknowledgement(history, operand_lists, time, expected_rules):
    version = f"large-{2 * MIN_BLOCK_SIZE}"
    history.add_write(version, 1, sites=())
    history.add_copy(version, "east", 1.5, operand_lists=[[0], [1]])
    history.add_copy(version, "west", time, operand_lists=operand_lists)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("refusal_count", "expected_rules"), [(0, {"replaced_exclusive_output"}), (1, set()), (2, {"false_conflict"})]
)
def test_exclusive_creation(history, refusal_count, expected_rules):
    writes = [history.add_write(version, 1, is_exclusive=True) for version in ("first-500", "second-500")]
    for write in writes[:refusal_count]:
        write["error"] = "PathExistsError"
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("is_synced", "expected_rules"), [(True, set()), (False, {"unsynced_copy"})])
def test_power_loss_after_acknowledgement(history, is_synced, expected_rules):
    history.add_write("new-500", 1, sites=["east"])
    history.add_copy("new-500", "west", 1.5, None if is_synced else 8)
    history.add_fault("power-loss", 2.2, 8, "server-west-0")
    assert history.find_rules() == expected_rules


def test_renamed_output_keeps_its_old_name(history):
    history.add_write("new-500", 1)
    history.add_event("rename", 3, 4, path=f"{OUTPUT}2", old_path=OUTPUT, version="new-500")
    history.add_output_read("new-500", 5)
    assert history.find_rules() == {"stale_output"}


def test_isolated_site_acknowledges(history):
    history.add_fault("partition", 1, 9, "agent-east", "server-east-0")
    history.add_write("new-500", 2)
    assert history.find_rules() == {"isolated_acknowledgement"}


def test_final_disks(history):
    history.add_write("new-500", 1, sites=["east"])
    history.add_copy("new-500", "west", 1, 10)
    history.add_event("abort", 3, 4, path=OUTPUT, version="aborted-500")
    history.add_copy("aborted-500", "west", 3, 70)
    entries = {OUTPUT: (compute_expected_metadata("new-500"), True)}
    history.add_event("list", 50, 51, path=OUTPUT_DIRECTORY, entries=entries)
    history.add_event("disk_audit", 60, 60)
    assert history.find_rules() == {"not_rebuilt", "not_collected"}
    history.add_copy("new-500", "archive", 70)
    history.add_event("disk_audit", 80, 80)
    assert history.find_rules() == set()
    history.add_event("list", 90, 91, path=OUTPUT_DIRECTORY, entries={})
    assert history.find_rules() == {"missing_output"}


@pytest.mark.parametrize(("notice_time", "expected_rules"), [(27, set()), (29, {"starved_without_notice"})])
def test_starvation(history, notice_time, expected_rules):
    history.add_worker([*range(21), 32])
    history.add_event("notice", notice_time, notice_time, process="worker")
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("read_duration", "expected_rules"), [(1.05, set()), (1.3, {"shortfall_without_notice"})])
def test_shortfall(history, read_duration, expected_rules):
    history.add_worker([index * read_duration for index in range(70)])
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("change_history", "expected_rules"),
    [
        (lambda history: history.add_submission(2), set()),
        (lambda history: history.add_submission(2, job=2), {"duplicate_job"}),
        (lambda history: history.add_submission(2, is_oversized=True), {"not_refused"}),
        (lambda history: history.add_event("status", 2, 2, error="JobNotFoundError"), {"lost_job"}),
        (lambda history: history.add_event("list_jobs", 50, 50, statuses=[]), {"lost_job"}),
        (lambda history: history.add_status(2, "queued", reason="busy"), {"missing_reason"}),
        (lambda history: history.add_status(2, "admitted", start_deadline=5), {"missed_deadline"}),
        (lambda history: history.add_status(50, "running"), {"final_state_changed"}),
        (lambda history: history.add_status(15, "failed"), {"final_state_changed", "unexplained_failure"}),
        (lambda history: history.add_worker([10.5, 11], "worker2"), {"repeated_launch", "oversubscribed_slots"}),
        (lambda history: [event.pop("is_finished", None) for event in history.events], {"false_completion"}),
    ],
)
def test_jobs(history, change_history, expected_rules):
    history.add_submission(1)
    history.add_worker([10, 11, 12], is_finished=True)
    history.add_status(20, "completed", started_at=10)
    change_history(history)
    assert history.find_rules() - {"unexpected_status_error"} == expected_rules


@pytest.mark.parametrize(
    ("fault", "copy_end", "recall_time", "cause", "expected_rules"),
    [
        (None, 92, 95, None, set()),
        (None, None, 60, None, {"repeated_recall"}),
        (None, 20, 60, "copies_lost", {"repeated_recall"}),
        (("erase", 19, 25, "server-east-0"), 20, 60, "copies_lost", set()),
        (("erase", 19, 25, "server-east-0"), 20, 60, None, {"unlogged_recall"}),
        (("erase", 19, 25, "server-west-0"), None, 60, "copies_lost", {"repeated_recall"}),
        (("erase", 19, 25, "mover-0"), None, 60, "copies_lost", {"repeated_recall"}),
        (("pause", 40, 62, "server-east-0"), None, 60, "copies_lost", {"repeated_recall"}),
        (("pause", 20, 62, "server-east-0"), None, 60, "copies_lost", set()),
        (("corrupt-tape", 0, 5, PATH), None, 2, "read_failed", set()),
    ],
)
def test_second_recall(history, fault, copy_end, recall_time, cause, expected_rules):
    history.add_recall(1)
    history.add_copy(PATH, "east", 3, copy_end)
    if fault:
        history.add_fault(*fault)
    history.add_recall(recall_time, cause)
    assert history.find_rules() == expected_rules


def test_block_in_a_piece_of_another_file_is_no_copy(history):
    history.add_write("new-500", 1, sites=["east"])
    history.add_copy(PATH, "west", 0.5)
    history.add_copy("new-500", "west", 1.5)
    assert history.find_rules() == set()
    history.events[-1]["file"] = PATH
    assert history.find_rules() == {"too_few_copies"}


@pytest.mark.parametrize(
    ("paused_server", "end", "error", "expected_rules"),
    [
        ("server-west-0", 70, None, set()),
        ("server-east-0", 30, None, set()),
        ("server-east-0", 70, None, {"delayed_read"}),
        ("server-west-0", 30, "UnavailableError", {"failed_read"}),
        ("server-west-0", 30, "ReservationRevokedError", {"failed_read"}),
        ("server-west-0", math.inf, None, {"blocked_read"}),
    ],
)
def test_read_during_fault(history, paused_server, end, error, expected_rules):
    history.add_copy(PATH, "west", 1)
    history.add_fault("pause", 10, 70, paused_server)
    result = {"error": error} if error else {"digests": [compute_expected_digest(PATH)]}
    history.add_event("read", 11, None if end == math.inf else end, path=PATH, **result)
    assert history.find_rules() == expected_rules


def test_delayed_read_of_a_file_with_an_unlabelled_block(history):
    path = f"/data/edges/file0-{MIN_BLOCK_SIZE + 1}"
    history.add_copy(path, "west", 1)
    history.add_event("read", 11, 70, path=path, digests=[compute_expected_digest(path)])
    assert history.find_rules() == {"delayed_read"}
    history.add_fault("corrupt-disk", 2, 3, "server-west-0")
    assert history.find_rules() == set()


def test_swap_on_a_server_with_one_intact_block_permits_no_recall(history):
    path = "/data/hot0/file0-500"
    history.add_recall(1, path=path)
    history.add_copy(path, "east", 3)
    history.add_fault("corrupt-disk", 10, 30, "server-east-0")
    history.events[-1]["arguments"] = ["server-east-0", "--mode=swap"]
    history.add_recall(20, "copies_lost", path)
    assert history.find_rules() == {"repeated_recall"}


@pytest.mark.parametrize(
    "fields",
    [
        {"error": "AuthenticationError", "message": "the job is cancelled"},
        {"error": "PermissionError", "message": "", "interface": "mount"},
    ],
)
@pytest.mark.parametrize(
    ("job", "cancel_time", "state", "is_violation"),
    [(1, 11, "cancelled", False), (2, 11, "cancelled", True), (1, 13, "cancelled", True), (1, 11, "completed", True)],
)
def test_request_is_refused_only_after_its_jobs_cancellation(history, job, cancel_time, state, is_violation, fields):
    history.add_worker([10, 11])
    history.add_event("cancel", cancel_time, cancel_time + 0.1, job=job)
    history.add_submission(1)
    history.add_status(14, state, started_at=10)
    history.add_event("read", 11, 12, process="worker", path=PATH, **fields)
    history.add_event("write", 11, 12, process="worker", path=OUTPUT, version="a-1000", **fields)
    rules = {"failed_read", "unexpected_write_error"}
    assert history.find_rules() & rules == (rules if is_violation else set())


@pytest.mark.parametrize(
    ("error", "expected_rules"),
    [("AuthenticationError", set()), ("IntegrityError", {"failed_read"}), ("CostageTimeoutError", {"failed_read"})],
)
def test_read_after_the_loss_of_the_job_directory(history, error, expected_rules):
    history.add_worker([10, 11])
    history.add_fault("erase", 11, 20, "agent-east")
    history.add_event("read", 11, 12, process="worker", path=PATH, error=error)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("undone_at", "is_repaired", "expected_rules"),
    [(20, False, {"repeated_recall"}), (None, False, set()), (None, True, {"repeated_recall"})],
)
def test_swap_lasts_until_its_undo_or_a_repair(history, undone_at, is_repaired, expected_rules):
    history.add_recall(1)
    history.add_copy(PATH, "east", 3)
    history.add_copy(PATH, "west", 3, 41)
    history.add_fault("corrupt-disk", 10, 20, "server-east-0")
    history.events[-1].update(arguments=["server-east-0", "--mode=swap"], undone_at=undone_at)
    if is_repaired:
        history.add_copy(PATH, "east", 30)
    history.add_fault("erase", 40, 45, "server-west-0")
    history.add_recall(50, "copies_lost")
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize("first_index", [0, 6, 300])
def test_second_parity_block_is_found_on_disk(first_index):
    name, indexes = f"version-{400 * BLOCK_SIZE}", list(range(first_index, first_index + 3))
    blocks = [tag_block(1, index, generate_content(name, index * BLOCK_SIZE, BLOCK_SIZE)) for index in indexes]
    data = bytes(compute_parities(1, first_index // 3, blocks, 2)[1].data)
    assert find_intact_blocks(data) == [(get_key(name), [*indexes, SECOND_PARITY])]
    assert find_intact_blocks(data[:-1]) == []


@pytest.mark.parametrize(("last_operands", "expected"), [([0, 1, 2, SECOND_PARITY], ["east"]), ([0, 1, 2], [])])
def test_two_missing_blocks_need_both_parity_blocks(last_operands, expected):
    blocks = [StoredBlock("server", "east", frozenset(each), 0) for each in ([0], [0, 1, 2], last_operands)]
    assert list_complete_sites(f"version-{3 * MIN_BLOCK_SIZE}", blocks) == expected


@pytest.mark.parametrize(
    ("error", "end", "expected_rules"),
    [
        ("FileNotFoundError", 12, {"missing_output"}),
        ("UnavailableError", 9, {"missing_output"}),
        ("UnavailableError", 12, set()),
    ],
)
def test_removal_that_was_refused_or_has_ended_undoes_no_write(history, error, end, expected_rules):
    history.add_fault("pause", 1, 20, "agent-east")
    history.add_event("remove", 5, end, path=OUTPUT, error=error)
    history.add_write("first-1000", 10)
    history.add_output_read(None, 30)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("start", "expected_rules"), [(5, {"late_change"}), (9.5, set())])
def test_abandoned_write_replaces_only_a_concurrent_one(history, start, expected_rules):
    history.add_write("first-1000", start, error="AbandonedWriteError")
    history.add_write("second-1000", 10)
    history.add_output_read("first-1000", 30)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("result", "expected_rules"),
    [
        ({"error": "ConflictError", "message": "it is incomplete"}, set()),
        ({"error": "IntegrityError", "message": "wrong tag"}, {"unexpected_read_incomplete_error"}),
        ({}, {"unrequested_incomplete_output"}),
    ],
)
def test_incomplete_output_is_refused_by_default(history, result, expected_rules):
    history.add_event("read_incomplete", 1, 2, path=OUTPUT, **result)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("failed_site", "expected_rules"), [("archive", set()), ("east", {"not_rebuilt"})])
def test_copy_on_a_failed_disk_does_not_count(history, failed_site, expected_rules):
    history.add_write("first-1000", 1)
    entries = {OUTPUT: (compute_expected_metadata("first-1000"), True)}
    history.add_event("list", 5, 6, path=OUTPUT_DIRECTORY, entries=entries)
    history.add_event("disk_audit", 50, 50, failed_servers=[f"server-{failed_site}-0"])
    assert history.find_rules() == expected_rules


def test_copy_behind_one_cut_link_is_reachable_through_a_third_site(history):
    history.add_copy(PATH, "west", 12)
    history.add_fault("partition", 10, 70, "agent-east", "server-east-0")
    history.events[-1]["other_side"] = ["agent-west", "server-west-0"]
    history.add_event("read", 11, 70, path=PATH, digests=[compute_expected_digest(PATH)])
    assert history.find_rules() == {"delayed_read"}
    history.add_fault("kill", 10, 70, "server-archive-0")
    assert history.find_rules() == set()


@pytest.mark.parametrize(
    ("state", "indexes", "expected_rules"),
    [
        ("completed", [2, 0, 1], set()),
        ("completed", [0, 1], {"wrong_result"}),
        ("completed", [0, 1, 2, 2], {"wrong_result"}),
        ("failed", [0, 1], {"partial_result"}),
    ],
)
def test_job_result_has_each_input_once(history, state, indexes, expected_rules):
    paths = SCENARIO.list_files("/data/hot0")
    lines = [f"{paths[index]} {compute_expected_digest(paths[index])}" for index in indexes]
    history.add_event("job_result", 1, 2, dataset="/data/hot0", state=state, lines=lines)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("lines", "expected_rules"),
    [("a", set()), ("ab", set()), ("b", {"lost_append"}), ("aa", {"repeated_append"}), ("ac", {"repeated_append"})],
)
def test_each_acknowledged_append_is_kept_once(history, lines, expected_rules):
    history.add_event("append", 1, 2, path=OUTPUT, line="a")
    history.add_event("append", 1, 9, path=OUTPUT, line="b")
    history.add_event("read_lines", 3, 4, path=OUTPUT, lines=list(lines))
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("power_loss_time", "expected_rules"), [(1.5, set()), (5, {"repeated_recall"})])
def test_power_loss_at_a_mover_excuses_only_its_latest_reads(history, power_loss_time, expected_rules):
    history.add_recall(1)
    history.add_fault("power-loss", power_loss_time, 8, "mover-0")
    history.add_recall(10, "read_failed")
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("kind", "message", "expected_rules"),
    [
        ("kill", "ConnectionResetError()", set()),
        ("rollback", "ConnectionResetError()", set()),
        ("pause", "ConnectionResetError()", {"failed_read"}),
        ("kill", "503 unavailable", {"failed_read"}),
    ],
)
def test_only_the_crash_of_its_gateway_excuses_a_broken_connection(history, kind, message, expected_rules):
    history.add_fault(kind, 1, 5, "gateway-east")
    history.add_event("read", 0.5, 1.2, path=PATH, interface="https", error="GatewayError", message=message)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("end", "expected_rules"), [(8, {"failed_read"}), (20, set())])
def test_read_of_a_replaced_output_fails_only_after_its_lease(history, end, expected_rules):
    history.add_write("old-1000", 1)
    history.add_write("new-1000", 4)
    history.add_fault("pause", 3, end, "agent-east")
    history.add_event("read", 3, end, path=OUTPUT, error="VersionConflictError")
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("has_faults", "write_time", "expected_rules"),
    [(True, 1, set()), (True, 16, {"delayed_read"}), (False, 1, {"delayed_read"})],
)
def test_copy_is_unknown_to_readers_only_while_faults_may_prevent_commits(
    history, has_faults, write_time, expected_rules
):
    for start in range(8, 70, 4) if has_faults else ():
        history.add_fault("pause", start, start + 3, "etcd-east", "etcd-west")
    history.add_write("version-1000", write_time)
    history.add_copy(PATH, "west", 10)
    history.add_event("read", 9, 70, path=PATH, digests=[compute_expected_digest(PATH)])
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("audit_time", "expected_rules"), [(100, set()), (400, {"not_collected"})])
def test_version_that_was_open_during_a_fault_stays_for_its_lease(history, audit_time, expected_rules):
    history.add_write("old-1000", 1)
    history.add_event("read", 3, 9, path=OUTPUT, digests=[compute_expected_digest("old-1000")])
    history.add_fault("pause", 6, 8, "agent-east")
    history.add_event("remove", 10, 11, path=OUTPUT)
    history.add_event("list", 50, 51, path=OUTPUT_DIRECTORY, entries={})
    history.add_event("disk_audit", audit_time, audit_time)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(
    ("is_retried", "attempt", "is_violation"), [(True, 1, False), (True, 0, True), (False, 1, True)]
)
def test_only_a_retry_may_follow_a_final_state(history, is_retried, attempt, is_violation):
    history.add_submission(1)
    history.add_status(10, "failed")
    history.add_event("job_result", 11, 12, job=1, dataset="/data/hot0", state="failed", lines=[])
    if is_retried:
        history.add_event("job_retry", 13, 13, job=1, attempt=0)
    history.add_status(20, "completed", attempt=attempt)
    assert ("final_state_changed" in history.find_rules()) == is_violation


def add_control_loss(history, start, end):
    """The erasure takes one second."""
    history.add_fault("restore", start, end, "control-loss")
    history.add_fault("erase", start, start + 1, *(name for name in PROCESSES if name.startswith("agent")))


@pytest.mark.parametrize(
    ("submitted_at", "state", "is_violation"), [(1, "running", False), (1, "completed", True), (12, "cancelled", True)]
)
def test_replay_undoes_no_end_of_a_job(history, submitted_at, state, is_violation):
    history.add_submission(submitted_at)
    history.add_fault("backup", 10, 11)
    add_control_loss(history, 20, 28)
    history.add_status(15, state)
    history.add_status(30, "failed", reason_code="restored")
    assert ("final_state_changed" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("has_loss", "submitted_at", "is_violation"), [(True, 12, False), (True, 25, True), (False, 1, True)]
)
def test_only_a_job_from_before_a_loss_fails_as_restored(history, has_loss, submitted_at, is_violation):
    history.add_submission(submitted_at)
    history.add_fault("backup", 10, 11)
    add_control_loss(history, 20, 28) if has_loss else history.add_fault("restore", 20, 28)
    history.add_status(30, "failed", reason_code="restored")
    assert ("unexplained_failure" in history.find_rules()) == is_violation


@pytest.mark.parametrize(("kind", "is_violation"), [("pause", False), ("restore", True)])
def test_restore_ends_no_lease(history, kind, is_violation):
    history.add_write("old-1000", 1)
    history.add_write("new-1000", 4)
    history.add_fault(kind, 3, 20)
    history.add_event("read", 3, 20, path=OUTPUT, error="VersionConflictError")
    assert ("failed_read" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("kind", "end", "is_violation"), [("pause", 15, False), ("restore", 21, True), ("restore", 15, True)]
)
def test_restore_explains_no_late_status(history, kind, end, is_violation):
    history.add_submission(1)
    history.add_fault(kind, 9, end)
    history.add_status(20, "admitted", start_deadline=10)
    assert ("missed_deadline" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("kind", "reason_code", "is_violation"),
    [("pause", "code", False), ("restore", "restored", True), ("restore", "code", True)],
)
def test_restore_into_a_working_cluster_fails_no_digest_job(history, kind, reason_code, is_violation):
    history.add_submission(1, module="digest_worker")
    history.add_fault("backup", 3, 4)
    history.add_fault(kind, 9, 15)
    history.add_status(20, "failed", started_at=2, reason_code=reason_code)
    assert ("unexplained_failure" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("kind", "end", "is_violation"), [("pause", 15, False), ("restore", 21, True), ("restore", 15, True)]
)
def test_restore_explains_no_unavailable_request(history, kind, end, is_violation):
    history.add_fault(kind, 9, end)
    history.add_event("remove", 20, 50, path=OUTPUT, error="UnavailableError", message="no broker answers")
    assert ("unexpected_remove_error" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("task_index", "attempt", "expected_rules"),
    [(0, 1, set()), (1, 1, {"repeated_launch"}), (0, 0, {"repeated_launch"})],
)
def test_only_a_revoked_task_runs_again_in_a_later_attempt(history, task_index, attempt, expected_rules):
    history.add_submission(1)
    history.add_worker([10, 11])
    history.add_worker([13, 14], "worker2", is_finished=True)
    notices = [{"kind": "task_revoked", "task_index": task_index}]
    history.add_status(20, "completed", started_at=13, attempt=attempt, notices=notices)
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("seen_at", "expected_rules"), [(2, {"delayed_read"}), (12, set())])
def test_copy_counts_as_recorded_only_if_it_was_seen_before_the_outage(history, seen_at, expected_rules):
    history.add_copy(PATH, "west", 1)
    history.events[-1]["end"] = seen_at
    history.add_fault("pause", 10, 70, "server-east-0")
    history.add_event("read", 11, 70, path=PATH, digests=[compute_expected_digest(PATH)])
    assert history.find_rules() == expected_rules


@pytest.mark.parametrize(("fault_start", "end", "is_violation"), [(10, 45, False), (10, 30, True), (60, 45, True)])
def test_release_fails_its_reservation_only_after_a_long_outage(history, fault_start, end, is_violation):
    history.add_submission(1)
    history.add_fault("pause", fault_start, fault_start + 35, "agent-east")
    history.add_event("release", 11, end, job=1)
    history.add_status(50, "failed", reason="the agent of east is unreachable, and may know of a failed read")
    assert ("unexplained_failure" in history.find_rules()) == is_violation


@pytest.mark.parametrize(("reason_code", "is_violation"), [("restored", False), ("code", True)])
def test_reservation_that_a_replay_fails_is_refused(history, reason_code, is_violation):
    history.add_event("reserve", 1, 29, name="a", error="JobRefusedError", message="job 1 has failed")
    add_control_loss(history, 20, 28)
    history.add_status(30, "failed", reason_code=reason_code)
    assert ("unexpected_reserve_error" in history.find_rules()) == is_violation


@pytest.mark.parametrize(
    ("interface", "kind", "is_violation"), [("xroot", "kill", False), ("xroot", "pause", True), ("https", "kill", True)]
)
def test_xroot_client_repeats_a_removal_after_a_lost_connection(history, interface, kind, is_violation):
    history.add_write("a-1000", 1)
    history.add_fault(kind, 4, 6, "gateway-east")
    history.add_event("remove", 3, 7, path=OUTPUT, interface=interface, error="FileNotFoundError")
    history.add_output_read(None, 10)
    assert ("missing_output" in history.find_rules()) == is_violation
