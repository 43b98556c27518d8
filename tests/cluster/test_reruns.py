"""A task that runs again repeats no append, and loses none, unless its job is resumable."""

import sys

import pytest

import costage
from costage.testbed import wait_until
from tests.control_loss import recover_from_archive
from tests.known_bugs.conftest import topology  # noqa: F401
from tests.known_bugs.support import (
    TIMEOUT,
    archive_dataset,
    read_output,
    run_costage,
    save_output,
    submit_script,
    wait_for_job,
)
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

APPEND = (
    f"{sys.executable} -c 'import costage, sys\n"
    'with costage.open(sys.argv[1], "ab") as file: file.write(sys.argv[2].encode())\''
)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)


@pytest.fixture
def directory(tmp_path):
    """The output directory of the test, outside that of any job."""
    return f"/outputs/demo/{tmp_path.name}"


@pytest.fixture
def submit_job(testbed, tmp_path, directory):
    """A function that submits a script, which starts in `$directory` on the mount and has `$flags` for local files."""

    def submit(script, **options):
        (tmp_path / "source").mkdir()
        prefix = f": {{files}}; flags={tmp_path}; directory={directory}; mkdir -p $COSTAGE_MOUNT$directory"
        return submit_script(
            testbed, f"{prefix}; cd $COSTAGE_MOUNT$directory; {script}", tmp_path / "source", **options
        )

    return submit


def retry_job(testbed, job_id, **options):
    return testbed.run_function("east", lambda: costage.Client().get_job(job_id).retry(**options).wait(TIMEOUT))


def check_refused_retry(testbed, job_id):
    result = testbed.run_command("east", ["costage", "retry", str(job_id)], timeout=TIMEOUT)
    assert result.returncode and "--resumable" in result.stderr, result.stderr


@pytest.mark.parametrize(
    "script",
    [
        f"{APPEND} $directory/rows 1",
        "touch rows; printf 1 2> errors >> rows",
        "flock lock sh -c 'printf 1 >> rows'",
        "cat rows || true; printf 1 >> rows",
    ],
    ids=["library", "mount", "lock", "read"],
)
def test_rerun_does_not_append_to_the_file_of_its_earlier_run(testbed, tmp_path, submit_job, directory, script):
    job_id = submit_job(f"({script}) || true; test -e $flags/repaired")
    assert wait_for_job(testbed, job_id).reason_code == "worker_failed"
    (tmp_path / "repaired").touch()
    status = retry_job(testbed, job_id)
    assert status.state == "failed" and "--resumable" in status.reason
    assert read_output(testbed, f"{directory}/rows") == (b"1", True)


def test_resumable_task_continues_from_the_size_of_its_output(testbed, tmp_path, submit_job, directory):
    job_id = submit_job("touch rows; printf $(stat -c %s rows) >> rows; test -e $flags/repaired", resumable=True)
    assert wait_for_job(testbed, job_id).reason_code == "worker_failed"
    (tmp_path / "repaired").touch()
    assert retry_job(testbed, job_id).state == "completed"
    assert read_output(testbed, f"{directory}/rows") == (b"01", True)


@pytest.mark.parametrize("failing_index", [0, 1])
@pytest.mark.parametrize("is_in_job_directory", [False, True])
def test_tasks_that_share_a_file_run_again_only_to_resume(
    testbed, tmp_path, submit_job, directory, failing_index, is_in_job_directory
):
    path = "/outputs/demo/$COSTAGE_JOB_ID/rows" if is_in_job_directory else f"{directory}/rows"
    script = f"test -e done-{{index}} || {APPEND} {path} {{index}}; touch done-{{index}}"
    job_id = submit_job(f"{script}; test {{index}} != {failing_index} -o -e $flags/repaired", files_per_task=1)
    assert wait_for_job(testbed, job_id).completed_task_count == 1
    (tmp_path / "repaired").touch()
    check_refused_retry(testbed, job_id)
    assert retry_job(testbed, job_id, resumable=True).state == "completed"
    assert read_output(testbed, path.replace("$COSTAGE_JOB_ID", str(job_id))) in [(b"01", True), (b"10", True)]


def test_cancelled_task_does_not_repeat_its_append_to_an_older_log(testbed, tmp_path, submit_job, directory):
    save_output(testbed, f"{directory}/log", b"earlier")
    job_id = submit_job(f"printf 1 >> log; touch $flags/appended; sleep {TIMEOUT}")
    wait_until((tmp_path / "appended").exists, TIMEOUT)
    run_costage(testbed, "cancel", job_id)
    check_refused_retry(testbed, job_id)
    assert read_output(testbed, f"{directory}/log") == (b"earlier1", True)


def test_tasks_may_copy_equal_bytes_to_one_name(testbed, tmp_path, submit_job, directory):
    script = """set -C; exec 3> config; touch $flags/opened{index}
        until [ -e $flags/opened0 -a -e $flags/opened1 ]; do sleep 0.1; done
        echo 131 >&3; exec 3>&-; set +C; echo 131 > config
    """
    status = wait_for_job(testbed, submit_job(script, workers=2))
    assert status.state == "completed", status.reason
    assert read_output(testbed, f"{directory}/config") == (b"131\n", True)


@pytest.mark.parametrize(
    "command", ["cat $local > sum", "costage put $local $directory/sum", "costage put - $directory/sum < $local"]
)
def test_bytes_with_the_same_adler32_are_not_equal(testbed, submit_job, command):
    script = f"local=$TMPDIR/sum; echo $((131 + 81 * {{index}})) > $local; {command} || true"
    job_id = submit_job(script, files_per_task=1)
    assert wait_for_job(testbed, job_id).reason_code == "output_failed"


def test_retry_after_a_restore_does_not_repeat_an_append(testbed, tmp_path, submit_job, directory):
    script = (
        f"touch $flags/started; until test -e $flags/resumed; do sleep 0.1; done; {APPEND} $directory/rows {{index}}"
    )
    job_id = submit_job(script, files_per_task=1)
    wait_until((tmp_path / "started").exists, TIMEOUT)
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    (tmp_path / "resumed").touch()
    assert wait_for_job(testbed, job_id).state == "completed"
    recover_from_archive(testbed)
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    result = testbed.run_command("east", ["costage", "retry", str(job_id)], timeout=TIMEOUT)
    assert result.returncode and "completed" in result.stderr, result.stderr
    assert read_output(testbed, f"{directory}/rows") in [(b"01", True), (b"10", True)]
