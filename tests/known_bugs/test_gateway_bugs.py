"""HTTPS requests that no gateway receives."""

import sys

from tests.known_bugs.support import archive_dataset, check_promise, mark_known_bug, run_script


@mark_known_bug("L9")
def test_job_whose_client_rejects_the_certificate_does_not_complete(testbed, tmp_path):
    (tmp_path / "read.py").write_text(
        "import http.client, pathlib, ssl\n"
        "try:\n"
        f"    http.client.HTTPSConnection({testbed.config.gateways[0].address!r}).request('GET', '/data/run/0')\n"
        "except ssl.SSLCertVerificationError:\n"
        f"    pathlib.Path('{tmp_path}/skipped').touch()\n"
    )
    archive_dataset(testbed)
    status = run_script(testbed, f"{sys.executable} read.py", tmp_path)
    assert (tmp_path / "skipped").exists()
    check_promise(status.state != "completed", "completed without its input")
