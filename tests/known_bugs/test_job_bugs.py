"""Jobs that complete with a wrong result, or fail with a right one."""

import sys

import pytest

from tests.known_bugs.support import (
    archive_dataset,
    check_promise,
    mark_known_bug,
    read_output,
    run_script,
    wait_for_job,
)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)


@mark_known_bug("T5-3")
def test_unclosed_append_fails_its_job_after_another_append_of_its_process(testbed, tmp_path):
    (tmp_path / "append.py").write_text(
        "import os, costage\n"
        "path = os.environ['COSTAGE_OUTPUT_DIRECTORY'] + '/rows'\n"
        "first, second = costage.open(path, 'ab'), costage.open(path, 'ab')\n"
        "first.write(b'1'), second.write(b'2'), second.close(), os._exit(0)\n"
    )
    status = run_script(testbed, f"{sys.executable} append.py", tmp_path)
    assert status.state == "completed" or status.reason_code == "output_failed", status.reason
    content, _ = read_output(testbed, f"/outputs/demo/{status.id}/0/rows")
    check_promise(status.state != "completed" or len(content) == 2, f"completed with the rows {content!r}")
