"""The outputs of a job are a partial result if a recovery has lost its record."""

import pytest

import costage
from costage.testbed import ArchiveFile
from tests.cluster.test_restore import erase_control_state, run_admin_command, topology  # noqa: F401
from tests.cluster.test_whole_results import PATHS, TIMEOUT, read_outputs, save_output, submit_command


def test_outputs_of_a_job_whose_record_is_lost_are_a_partial_result(testbed, tmp_path):
    def run_job():
        save_output("/outputs/demo/20270108/0/calibration")
        script = "echo 0 | costage put - $COSTAGE_OUTPUT_DIRECTORY/part; exit 1"
        status = submit_command(script, tmp_path, workers=1).wait(TIMEOUT)
        assert status.state == "failed"
        return status.id

    def check_outputs():
        with pytest.raises(costage.ConflictError, match=f"a recovery lost the record of job {job_id}"):
            read_outputs(job_id)
        client = costage.Client(allow_incomplete=True)
        [entry] = client.list_complete_directory(f"/outputs/demo/{job_id}", recursive=True)
        assert costage.open(entry.path).read() == b"0\n"
        assert read_outputs(20270108) == [b"data"]

    testbed.archive_files(ArchiveFile(path, 1000) for path in PATHS)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    job_id = testbed.run_function("east", run_job)
    erase_control_state(testbed)
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    testbed.run_function("east", check_outputs)
