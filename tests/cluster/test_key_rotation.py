"""The documented rotation of the keys and the certificate authority, under a running job."""

import ssl
import sys

import pytest

from costage.model.identity import Identity
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from tests.output_load import check_outputs, save_outputs, wait_for_etcd_member

FILE_SIZE = 3 * 2**20
READER = """
import os, pathlib, time, costage
from costage.testbed.tape_content import generate_content
paths = pathlib.Path(os.environ["COSTAGE_FILE_LIST"]).read_text().split()
files = [costage.open(path) for path in paths]
earlier_output, open_output = costage.open("/outputs/demo/earlier/1"), costage.open("/outputs/demo/open", "wb")
for step, path, file in zip(("start", "prepare", "activate", "retire"), paths, files):
    while not os.path.exists(step):
        time.sleep(0.1)
    assert file.read() == generate_content(path, 0, file.size)
    with costage.open(f"/outputs/demo/{step}", "wb") as output:
        output.write(bytes(2**21))
    assert costage.open(f"/outputs/demo/{step}").read() == bytes(2**21)
    pathlib.Path(f"{step}.done").touch()
with open_output:
    open_output.write(earlier_output.read())
"""


@pytest.fixture(scope="module")
def topology():
    sites = Site("archive", 0, (Server(1),)), Site("east", 1, (Server(1),)), Site("west")
    return Topology(
        sites, default_link=LinkConditions(round_trip=0.002), tape=Tape(drives=1, mount_time=0.1, seek_time=0.01)
    )


def restart_processes(testbed):
    for process in testbed.config.list_processes():
        testbed.faults.kill_process(process.name)
        testbed.faults.restart_process(process.name)
        if process in testbed.config.etcd:
            wait_for_etcd_member(testbed, process.site)


def test_running_and_queued_jobs_outlive_a_rotation(testbed, tmp_path):
    def run_costage(*arguments, exit_status=0, token=None, **variables):
        environment = {"BEARER_TOKEN": token or testbed.issue_token(Identity("demo")), **variables}
        result = testbed.run_command("east", ["costage", *arguments], cwd=tmp_path, env=environment, timeout=90)
        assert exit_status in (None, result.returncode), result.stdout + result.stderr
        return result.stdout + result.stderr

    def finish_step(step):
        restart_processes(testbed)
        wait_until(lambda: "warning" not in run_costage("admin", "status", exit_status=None), 90, 0.5)
        (tmp_path / step).touch()
        wait_until((tmp_path / f"{step}.done").exists, 90)

    directory, earlier_outputs = testbed.directory / "security", ["/outputs/demo/earlier/1"]
    old_token, old_keys = testbed.issue_token(Identity("demo")), load_cluster_keys(directory)
    old_authority = (directory / "ca.pem").read_text()
    testbed.archive_files(ArchiveFile(f"/data/run/{index}", FILE_SIZE) for index in range(4))
    testbed.run_function("east", save_outputs, earlier_outputs)
    submit = "submit", "/data/run", "--rate", "1MB/s", "--time", "1h", "--name"
    run_costage(*submit, "running", "--shared-directory", "--", sys.executable, "-c", READER)
    (tmp_path / "start").touch()
    wait_until((tmp_path / "start.done").exists, 90)
    run_costage(*submit, "queued", "--", "sh", "-c", "echo $PASSWORD > password", PASSWORD="secret")

    assert "is `prepare`" in run_costage("admin", "rotate-keys", "activate", exit_status=1)
    run_costage("admin", "rotate-keys", "prepare")
    refusal = run_costage("admin", "rotate-keys", "activate", exit_status=1)
    assert all(process.name in refusal for process in testbed.config.list_processes()), refusal
    finish_step("prepare")
    run_costage("admin", "rotate-keys", "activate")
    assert "latest step is `activate`" in run_costage("admin", "check")
    finish_step("activate")
    assert "1 running job" in run_costage("admin", "rotate-keys", "retire", exit_status=1)
    finish_step("retire")
    run_costage("wait", "running", "queued")
    assert (tmp_path / "password").read_text() == "secret\n"
    testbed.run_function("east", check_outputs, earlier_outputs)

    run_costage("admin", "rotate-keys", "retire")
    for process in testbed.config.agents:
        testbed.faults.kill_process(process.name)
        testbed.faults.restart_process(process.name)
    assert "invalid token" in run_costage("whoami", token=old_token, exit_status=1)
    assert "demo" in run_costage("whoami")
    keys = load_cluster_keys(directory)
    assert keys.content_key == old_keys.content_key and set(keys.signing_keys).isdisjoint(old_keys.signing_keys)
    (authority,) = ssl.create_default_context(cafile=directory / "ca.pem").get_ca_certs(binary_form=True)
    assert authority != ssl.PEM_cert_to_DER_cert(old_authority)
    assert (directory / "admin.log").read_text().count('"rotate-keys"') == 4
