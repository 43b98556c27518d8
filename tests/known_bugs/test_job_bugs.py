"""Jobs that complete with a wrong result, or fail with a right one."""

import sys

import pytest

import costage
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


@mark_known_bug("K10")
def test_data_file_with_an_absolute_path_is_read_as_submitted(testbed, tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / "cuts.txt").write_text("submitted")
    script = f"until test -e {tmp_path}/edited; do sleep 0.1; done; sed s/^/cut=/ $0 > result"
    command = ["sh", "-ec", script, f"{source}/cuts.txt"]
    options = {"workers": 1, "rate": "1MB/s", "output": "result", "directory": source}
    job_id = testbed.run_function("east", lambda: costage.Client().submit("/data/run", command, **options).id)
    (source / "cuts.txt").write_text("edited")
    (tmp_path / "edited").touch()
    status = wait_for_job(testbed, job_id)
    content, _ = read_output(testbed, f"/outputs/demo/{job_id}/0/result")
    check_promise(status.state != "completed" or content == b"cut=submitted", f"completed with {content!r}")


@mark_known_bug("K26")
def test_script_reads_a_neighbor_of_the_submit_directory(testbed, tmp_path):
    (source := tmp_path / "source").mkdir()
    (tmp_path / "cuts.txt").write_text("1")
    status = run_script(testbed, "cp ../cuts.txt result", source, output="result")
    assert status.state == "completed" or status.reason_code == "worker_failed"
    check_promise(status.state == "completed", status.reason)
