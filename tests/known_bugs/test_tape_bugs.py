"""Different faults that look the same to a mover."""

import contextlib

from costage.mover.ledger import Ledger
from costage.store.disk_marker import remove_marker
from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.test_tape import UNKNOWN_ERROR_SCRIPT, classify_read, open_script_drive


@mark_known_bug("K28")
def test_files_with_one_unknown_error_fail(tmp_path):
    drive = open_script_drive(tmp_path, UNKNOWN_ERROR_SCRIPT)
    (tmp_path / "c").write_text("x")
    outcomes = [classify_read(drive, f"/{name}", size=1) for name in "abc" * 4]
    check_promise("failed" in outcomes, outcomes)


@mark_known_bug("outside 9")
def test_lost_namespace_of_a_recall_command_fails_no_lone_file(tmp_path):
    drive = open_script_drive(tmp_path, 'cat "unmounted$1"')
    outcomes = [classify_read(drive, "/intact") for _ in range(3)]
    check_promise("deferred" in outcomes, outcomes)


@mark_known_bug("copies_lost")
def test_reboot_does_not_make_first_reads_count_as_lost_copies(tmp_path):
    with contextlib.closing(Ledger(tmp_path / "ledger.sqlite")) as ledger:
        ledger.start_marker()
        assert ledger.has_latest_read(ledger.list_entries())
    remove_marker(tmp_path)  # A reboot clears shared memory.
    with contextlib.closing(Ledger(tmp_path / "ledger.sqlite")) as ledger:
        check_promise(ledger.has_latest_read(ledger.list_entries()), "an intact ledger counts as possibly old")
