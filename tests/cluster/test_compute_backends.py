"""Jobs of real accounts, under real Slurm at east and under the local backend at west."""

import contextlib
import hashlib
import http.client
import json
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import psutil
import pytest

from benchmarks.pilots.slurm_cluster import NODE_CPU_COUNT, NODES, SlurmCluster
from costage.model.identity import Identity
from costage.protocol.api.pilot_api import HELLO_HEADER, PILOT_PATH, PILOT_VERSION, TICKET_VARIABLE, Hello, Ticket
from costage.protocol.auth.tls import create_client_context
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.cluster.conftest import run_testbed
from tests.programs import require_programs

needs_accounts = pytest.mark.skipif(
    os.geteuid() != 0 and not os.environ.get("CI"), reason="creating accounts needs root"
)
pytestmark = [
    require_programs("fusermount3", "/usr/bin/python3", "/usr/sbin/munged", "/usr/sbin/slurmctld", "/usr/sbin/slurmd"),
    needs_accounts,
]

REPOSITORY = Path(__file__).parents[2]
ALICE, BOB = (f"costage-{name}-{os.getpid()}" for name in ("alice", "bob"))
PATHS = [f"/data/run1/{index}.bin" for index in range(4)]
FILE_SIZE = 1_500_000
SLOT_COUNT = len(NODES) * NODE_CPU_COUNT
TIMEOUT = 90
# Without udev, /dev/fuse has mode 600, and only the account root can mount. In CI the tests then fail.
CAN_ACCOUNTS_MOUNT = os.path.exists("/dev/fuse") and os.stat("/dev/fuse").st_mode & 0o006 == 0o006
CAN_ACCOUNTS_MOUNT |= bool(os.environ.get("CI"))
# The trap shows that the grace period is real: a SIGKILL that closely follows the SIGTERM would leave no file.
WAITING_WORKER = (
    "cd $COSTAGE_SUBMIT_DIRECTORY; trap 'trap : TERM; sleep 1; sleep 0.5; touch stopped-{index}; exit 0' TERM; "
)
WAITING_WORKER += "echo $$ > started-{index}; until [ -e finish ]; do sleep 0.2; done"


@pytest.fixture(scope="module")
def root_directory():
    """Unlike pytest's directories and the checkout, this one is accessible to the accounts."""
    with tempfile.TemporaryDirectory(prefix="costage-test-", dir="/tmp") as path, contextlib.ExitStack() as stack:
        os.chmod(path, 0o755)
        for account in (ALICE, BOB):
            subprocess.run(["/usr/sbin/useradd", "--groups", "users", account], check=True)
            stack.callback(subprocess.run, ["/usr/sbin/userdel", "--force", account], check=True)
        yield Path(path)


@pytest.fixture(scope="module")
def python(root_directory):
    """An installation that the accounts can run."""
    uv, python = [sys.executable, "-m", "uv", "--quiet"], str(root_directory / "venv/bin/python")
    subprocess.run([*uv, "venv", "--python", "/usr/bin/python3", root_directory / "venv"], check=True)
    options = ["--python", python, "--compile-bytecode", "--constraint", REPOSITORY / "requirements.txt"]
    subprocess.run([*uv, "pip", "install", *options, REPOSITORY], check=True)
    return python


@pytest.fixture(scope="module")
def testbed(root_directory, python):
    (root_directory / "jobs").mkdir(mode=0o700)  # No account can enter it.
    (root_directory / "scratch").mkdir()
    (root_directory / "scratch").chmod(0o1777)
    slurm_options = {
        "scratch_directory": str(root_directory / "scratch"),
        "python": python,
        "partition": "costage",
        "job_directory": str(root_directory / "jobs"),
        "slurm_conf": str(root_directory / "slurm/slurm.conf"),
        "start_timeout": "20s",
    }
    sites = (
        Site("east", SLOT_COUNT, (Server(2),), compute_backend="slurm", compute_options=slurm_options),
        Site("west", 4, (Server(2),), compute_options={"python": python}),
    )
    topology = Topology(
        sites,
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        grace_period=5.0,
        config_overrides={"users": [{"name": "mapped", "account": BOB}, {"name": "operator", "account": "root"}]},
    )
    with run_testbed(root_directory / "testbed", topology) as testbed:
        testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in PATHS)
        yield testbed


@pytest.fixture(scope="module")
def slurm_cluster(testbed, root_directory):
    with contextlib.closing(SlurmCluster(testbed, "east", root_directory / "slurm")) as cluster:
        cluster.start_daemons()
        yield cluster


@pytest.fixture
def slurm(slurm_cluster):
    yield slurm_cluster
    remaining_jobs = slurm_cluster.list_jobs()
    for partition in ("costage", "other"):
        slurm_cluster.run_command("scancel", f"--partition={partition}")
    slurm_cluster.wait_until_idle()
    assert not remaining_jobs


class Submitter:
    def __init__(self, testbed, user, site, directory):
        self.directory = directory
        self._testbed, self._site = testbed, site
        self._environment = {
            "BEARER_TOKEN": testbed.issue_token(Identity(user)),
            "PATH": "/usr/bin:/bin",
            "TMPDIR": "/tmp",
        }

    def run_costage(self, *arguments, check=True):
        command = [sys.executable, "-m", "costage", *arguments]
        options = {"env": self._environment, "cwd": self.directory, "timeout": TIMEOUT, "check": check}
        return self._testbed.run_command(self._site, command, **options)

    def submit_job(self, options, script):
        arguments = ["/data/run1", "--site", self._site, "--rate", "1MB/s", *shlex.split(options)]
        return self.run_costage("submit", *arguments, "--", "sh", "-c", script).stdout.strip()

    def start_job(self, worker_count, options="", script=WAITING_WORKER):
        job_id = self.submit_job(f"--workers {worker_count} {options}", script)
        while len(self.read_files("started-*")) < worker_count:
            status = self.get_status(job_id)
            assert not status["ended_at"], status["reason"]
        return job_id

    def get_status(self, job_id):
        return json.loads(self.run_costage("status", job_id, "--json").stdout)

    def wait_for_end(self, job_id, state, reason_code=""):
        self.run_costage("wait", job_id, check=False)
        status = self.get_status(job_id)
        assert (status["state"], status["reason_code"]) == (state, reason_code), status["reason"]
        return status

    def read_files(self, pattern):
        return [path.read_text().strip() for path in sorted(self.directory.glob(pattern))]

    def has_live_workers(self):
        return any(Path("/proc", process_id, "exe").exists() for process_id in self.read_files("started-*"))


@pytest.fixture
def create_submitter(testbed, root_directory):
    def create_submitter(user, site):
        directory = Path(tempfile.mkdtemp(dir=root_directory))
        directory.chmod(0o777)
        return Submitter(testbed, user, site, directory)

    return create_submitter


@pytest.fixture
def alice(create_submitter):
    return create_submitter(ALICE, "east")


@pytest.fixture
def read_command(python):
    return "cat {files}" if CAN_ACCOUNTS_MOUNT else f"xargs {python} -m costage cat < $COSTAGE_FILE_LIST"


def test_slurm_tasks_read_through_their_mounts(slurm, create_submitter):
    submitter = create_submitter("operator", "east")
    submitter.wait_for_end(submitter.submit_job("--workers 2", "cat {files} | wc -c > size-{index}"), "completed")
    assert submitter.read_files("size-*") == [str(2 * FILE_SIZE)] * 2


def test_workers_start_together_as_the_submitter_with_mounts_and_outputs(testbed, slurm, alice, read_command):
    script = "echo $(id -un) $(id -Gn) $SLURM_CPUS_PER_TASK $SLURM_MEM_PER_CPU $SLURMD_NODENAME "
    script += "> $COSTAGE_SUBMIT_DIRECTORY/started-{index}; "
    script += "until [ -e $COSTAGE_SUBMIT_DIRECTORY/finish ]; do sleep 0.2; done; "
    script += f"{read_command} | sha256sum | tee sum"
    job_id = alice.start_job(4, "--cpus 2 --memory 1GiB --time 30m --output sum", script)
    assert slurm.list_jobs("%u %C %D %l") == [f"{ALICE} 8 2 40:00"]

    # The job's CPUs fill the partition, so the next job waits in the broker's queue, not in Slurm's.
    next_id = alice.submit_job("--workers 1", "true")
    wait_until(lambda: alice.get_status(next_id)["reason_code"] == "slots")
    (alice.directory / "finish").touch()
    alice.wait_for_end(job_id, "completed")
    alice.wait_for_end(next_id, "completed")

    assert alice.read_files("started-*") == [f"{ALICE} {ALICE} users 2 512 {node}" for node in sorted(NODES * 2)]
    expected = {f"{hashlib.sha256(generate_content(path, 0, FILE_SIZE)).hexdigest()}  -\n" for path in PATHS}
    assert {alice.run_costage("cat", f"/outputs/{ALICE}/{job_id}/{index}/sum").stdout for index in range(4)} == expected
    logs = alice.run_costage("logs", job_id).stdout
    assert all(line in logs for line in expected)

    def list_log_entries(pattern):
        lines = [line for path in testbed.directory.glob(f"logs/{pattern}") for line in path.read_text().splitlines()]
        return [entry for entry in map(json.loads, lines) if entry.get("job_id") == int(job_id)]

    assert [entry["state"] for entry in list_log_entries("broker-*")] == ["queued", "admitted", "running", "completed"]
    assert [entry["message"].split()[0] for entry in list_log_entries("agent-*")] == ["started", "attempt"]


def test_each_worker_of_a_job_with_tasks_has_its_own_allocation(slurm, alice, read_command):
    script = read_command + " | sha256sum > sum; cd $COSTAGE_SUBMIT_DIRECTORY; echo {index} >> runs; "
    script += "echo $SLURMD_NODENAME > started-{index}; until [ -e finish-{index} ]; do sleep 0.2; done"
    job_id = alice.start_job(2, "--files-per-task 1 --cpus 4 --output sum", script)
    assert slurm.list_jobs("%C") == ["4", "4"]
    (node,) = wait_until(lambda: list(filter(None, alice.read_files("started-0"))))
    slurm.run_command("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")
    for index in (1, 2, 3):
        (alice.directory / f"finish-{index}").touch()
    try:
        # The lost worker's next task may have started unreported, so it waits for the next attempt too.
        wait_until(lambda: alice.get_status(job_id)["completed_task_count"] >= 2, TIMEOUT)
    finally:
        slurm.run_command("scontrol", "update", f"NodeName={node}", "State=RESUME")
    wait_until(lambda: alice.read_files("runs")[0].count("0") == 2, TIMEOUT)
    wait_until(lambda: alice.get_status(job_id)["completed_task_count"] == 3, TIMEOUT)
    wait_until(lambda: slurm.list_jobs("%C") == ["4"], TIMEOUT)
    (alice.directory / "finish-0").touch()
    alice.wait_for_end(job_id, "completed")
    assert sorted(alice.read_files("runs")[0].split()) == ["0", "0", "1", "2", "3"]
    expected = [f"{hashlib.sha256(generate_content(path, 0, FILE_SIZE)).hexdigest()}  -" for path in PATHS]
    assert alice.run_costage("cat", f"/outputs/{ALICE}/{job_id}/*/sum").stdout.splitlines() == expected


def test_job_with_tasks_ends_at_scancel_or_if_no_worker_can_start(slurm, alice):
    job_id = alice.start_job(2, "--files-per-task 1")
    slurm.run_command("scancel", slurm.list_jobs()[0])
    alice.wait_for_end(job_id, "cancelled", "cancelled")
    job_id = alice.submit_job(f"--workers 3 --files-per-task 1 --cpus {NODE_CPU_COUNT + 1}", "true")
    assert "check --cpus and --memory" in alice.wait_for_end(job_id, "failed", "launch_failed")["reason"]


def test_array_runs_the_job_while_some_of_its_elements_are_pending(slurm, alice, root_directory):
    other_id = slurm.run_command("sbatch", "--parsable", "--ntasks=4", "-N1", "--output=/dev/null", "--wrap=sleep 300")
    job_id = alice.submit_job("--workers 2 --files-per-task 1 --cpus 4", "echo {index}; " + WAITING_WORKER)
    wait_until(lambda: alice.read_files("started-*"), TIMEOUT)
    wait_until(lambda: (status := alice.get_status(job_id))["state"] == "running" and not status["reason_code"])
    array_ids, states = zip(*map(str.split, slurm.list_jobs("%F %T")), strict=True)
    assert len(set(array_ids)) == 1 and sorted(states) == ["PENDING", "RUNNING"]
    (alice.directory / "finish").touch()
    alice.wait_for_end(job_id, "completed")
    assert alice.run_costage("logs", job_id).stdout.split() == ["0", "1", "2", "3"]
    assert not list((root_directory / "scratch").glob("*/token"))
    slurm.run_command("scancel", other_id.strip())


def test_job_waits_with_the_reason_while_slurm_refuses_submissions(slurm, alice):
    slurm.run_command("scontrol", "update", "PartitionName=costage", "State=DRAIN")
    try:
        job_id, cancelled_id = (alice.submit_job("--workers 2 --files-per-task 1", "true") for _ in range(2))
        for each in (job_id, cancelled_id):
            wait_until(lambda each=each: "inactive or drain" in alice.get_status(each)["reason"], TIMEOUT)
        assert alice.get_status(job_id)["state"] == "admitted"
        alice.run_costage("cancel", cancelled_id)
    finally:
        slurm.run_command("scontrol", "update", "PartitionName=costage", "State=UP")
    assert alice.wait_for_end(job_id, "completed")["attempt"] == 0
    assert alice.wait_for_end(cancelled_id, "cancelled", "cancelled")["completed_task_count"] == 0


@pytest.mark.parametrize("options", ["", "--files-per-task 1"], ids=["shares", "tasks"])
@pytest.mark.parametrize("name", ["venv/bin/python", "scratch"])
def test_path_that_a_compute_node_lacks_is_the_reason_of_the_failure(slurm, alice, root_directory, name, options):
    hidden_path = (path := root_directory / name).rename(root_directory / "hidden")
    try:
        job_id = alice.submit_job(f"--workers 2 {options}", "true")
        alice.run_costage("wait", job_id, check=False)
    finally:
        hidden_path.rename(path)
    status = alice.get_status(job_id)
    assert (status["state"], status["attempt"]) == ("failed", 0)
    assert str(path) in status["reason"] and "machine" not in status["reason"]


def test_ticket_is_hidden_from_other_users_and_opens_only_its_own_attempt(testbed, slurm, alice, create_submitter):
    def open_channel(attempt_name, secret, version=PILOT_VERSION):
        hello = msgspec.json.encode(Hello(version, attempt_name, 0, "another process")).decode()
        headers = {"Authorization": f"Bearer {secret}", HELLO_HEADER: hello}
        context = create_client_context(testbed.config.security_directory)
        connection = http.client.HTTPSConnection(tickets[0].address, context=context)
        connection.request("GET", PILOT_PATH, headers=headers)
        return connection.getresponse().status

    submitters = [alice, create_submitter(BOB, "east")]
    job_ids = [submitter.start_job(1) for submitter in submitters]
    workers = [psutil.Process(int(submitter.read_files("started-*")[0])) for submitter in submitters]
    tickets = [msgspec.json.decode(worker.parent().environ()[TICKET_VARIABLE], type=Ticket) for worker in workers]
    public_texts = [str(process.info) for process in psutil.process_iter(["cmdline"])]
    public_texts += [slurm.run_command("scontrol", "--details", "show", "job"), str(workers[0].environ())]
    assert not any(tickets[0].secret in text for text in public_texts)
    name, secret = tickets[0].attempt_name, tickets[0].secret
    requests = [
        (name, tickets[1].secret),
        (name, testbed.issue_token(Identity(ALICE))),
        (name, secret, 0),
        (name, secret),
    ]
    assert [testbed.run_function("east", open_channel, *each) for each in requests] == [401, 401, 400, 409]
    for submitter, job_id in zip(submitters, job_ids, strict=True):
        (submitter.directory / "finish").touch()
        submitter.wait_for_end(job_id, "completed")
    assert testbed.run_function("east", open_channel, name, secret) == 401


def test_failed_worker_does_not_stop_the_others(slurm, alice):
    job_id = alice.submit_job("--workers 2", "[ {index} = 0 ] && exit 3; sleep 1; touch finished")
    assert alice.wait_for_end(job_id, "failed", "worker_failed")["failed_worker_indexes"] == [0]
    assert alice.read_files("finished")


def test_request_that_no_node_satisfies_fails_with_the_cause(slurm, alice):
    job_id = alice.submit_job("--workers 2 --processes 1 --memory 3GB", "true")
    assert "check --cpus and --memory" in alice.wait_for_end(job_id, "failed", "launch_failed")["reason"]


def test_worker_that_exceeds_the_memory_of_every_node_is_refused(slurm, alice):
    result = alice.run_costage("submit", PATHS[0], "--site", "east", "--memory", "9TB", "--", "true", check=False)
    assert result.returncode and "but hosts have 4.19 GB at east" in result.stderr


def test_cancellation_reaches_slurm_after_the_grace_period(slurm, alice):
    script = WAITING_WORKER.replace("echo", "[ {index} = 1 ] && trap '' TERM; echo")
    job_id = alice.start_job(2, "--cpus 4", script)
    alice.run_costage("cancel", job_id)
    wait_until(lambda: not slurm.list_jobs(), TIMEOUT, 0.2)
    alice.wait_for_end(job_id, "cancelled", "cancelled")
    assert alice.read_files("stopped-0") and not alice.has_live_workers()


def test_scancel_cancels_the_job_although_its_workers_exit_with_0(slurm, alice):
    job_id = alice.start_job(
        2, script="trap 'exit 0' TERM; echo $$ > $COSTAGE_SUBMIT_DIRECTORY/started-{index}; sleep 300 & wait"
    )
    slurm.run_command("scancel", *slurm.list_jobs())
    assert "Slurm" in alice.wait_for_end(job_id, "cancelled", "cancelled")["reason"]
    assert not alice.has_live_workers()


def test_revocation_frees_the_allocation_for_another_users_job(slurm, alice, create_submitter):
    job_id = alice.start_job(2, "--cpus 4 --time 1s")
    bob = create_submitter(BOB, "east")
    bob.wait_for_end(bob.submit_job("--workers 1", "id -un > account"), "completed")
    alice.wait_for_end(job_id, "revoked", "time_limit")
    assert len(alice.read_files("stopped-*")) == 2
    assert bob.read_files("account") == [BOB]


def test_job_that_slurm_cannot_start_is_revoked_or_cancelled_and_never_runs(slurm, alice):
    slurm.run_command("sbatch", f"--ntasks={SLOT_COUNT}", "--output=/dev/null", "--wrap=sleep 300")
    revoked_id, cancelled_id = (
        alice.submit_job("--workers 1", "touch $COSTAGE_SUBMIT_DIRECTORY/started") for _ in range(2)
    )
    wait_until(lambda: len(slurm.list_jobs()) == 2, TIMEOUT, 0.2)
    alice.run_costage("cancel", cancelled_id)
    assert "Slurm did not start" in alice.wait_for_end(revoked_id, "revoked", "start_deadline")["reason"]
    assert not slurm.list_jobs() and not alice.read_files("started")


def test_node_failure_fails_the_job_and_its_retry_queues_until_the_node_returns(slurm, alice):
    job_id = alice.start_job(2, "--cpus 4")
    slurm.run_command("scontrol", "update", f"NodeName={NODES[1]}", "State=DOWN", "Reason=test")
    alice.wait_for_end(job_id, "failed", "node_failure")
    wait_until(lambda: not alice.has_live_workers())
    wait_until(lambda: "4 of 4 free" in alice.submit_job("--workers 2 --cpus 4 --dry-run", "true"))
    (alice.directory / "finish").touch()
    alice.run_costage("retry", job_id)
    alice.wait_for_end(alice.submit_job("--workers 1 --cpus 4", "true"), "completed")
    assert "needs 8 slots at east" in alice.get_status(job_id)["reason"] and not slurm.list_jobs()
    slurm.run_command("scontrol", "update", f"NodeName={NODES[1]}", "State=RESUME")
    alice.wait_for_end(job_id, "completed")


def test_jobs_run_once_across_restarts_of_the_agent_and_slurmctld(testbed, slurm, alice):
    running_id = alice.start_job(2, script="echo run >> $COSTAGE_SUBMIT_DIRECTORY/runs; " + WAITING_WORKER)
    slurm.stop_daemon("slurmctld")
    try:
        waiting_id = alice.submit_job("--workers 1", "echo run >> $COSTAGE_SUBMIT_DIRECTORY/runs")
        agent_log = Path(testbed.get_process("agent-east").log)
        wait_until(lambda: "sbatch failed" in agent_log.read_text().rpartition("started attempt")[2], TIMEOUT)
        testbed.faults.kill_process("agent-east")
        testbed.faults.restart_process("agent-east")
        testbed.wait_until_ready()
    finally:
        slurm.start_controller()
    alice.wait_for_end(waiting_id, "completed")

    # The job directories are not on the agent's disk.
    testbed.faults.erase_disk("agent-east")
    testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    alice.wait_for_end(alice.submit_job("--workers 1", "true"), "completed")
    assert alice.get_status(running_id)["state"] == "running"

    testbed.faults.kill_process("agent-east")
    (alice.directory / "finish").touch()
    wait_until(lambda: not alice.has_live_workers(), TIMEOUT, 0.2)
    testbed.faults.restart_process("agent-east")
    alice.wait_for_end(running_id, "completed")
    assert alice.read_files("runs") == ["run\nrun\nrun"]


def test_local_backend_runs_each_job_as_its_own_account(create_submitter, read_command):
    alice = create_submitter(ALICE, "west")
    files = "{files}" if CAN_ACCOUNTS_MOUNT else ""
    script = f"echo $BEARER_TOKEN_FILE $COSTAGE_FILE_LIST $TMPDIR {files} > $COSTAGE_SUBMIT_DIRECTORY/private-paths; "
    script += WAITING_WORKER + f"; cd -; (grep ^Uid /proc/self/status; id -Gn; {read_command} | wc -c) > result"
    job_id = alice.start_job(1, "--output result", script)
    (private_paths,) = alice.read_files("private-paths")
    for user in (BOB, "mapped"):
        other = create_submitter(user, "west")
        script = f"id -un > account; for path in {private_paths}; do [ -r $path ] && exit 1; done; exit 0"
        other.wait_for_end(other.submit_job("--workers 1", script), "completed")
        assert other.read_files("account") == [BOB]
    (alice.directory / "finish").touch()
    alice.wait_for_end(job_id, "completed")
    user_id = str((alice.directory / "private-paths").stat().st_uid)
    result = alice.run_costage("cat", f"/outputs/{ALICE}/{job_id}/0/result").stdout
    assert (alice.directory / "private-paths").owner() == ALICE
    assert result.split() == ["Uid:", *[user_id] * 4, ALICE, "users", str(len(PATHS) * FILE_SIZE)]


@pytest.mark.parametrize(("user", "cause"), [("root", "system or service"), ("no-account", "does not exist")])
def test_user_without_an_ordinary_account_runs_nothing(create_submitter, user, cause):
    submitter = create_submitter(user, "west")
    status = submitter.wait_for_end(
        submitter.submit_job("--workers 1", "touch $COSTAGE_SUBMIT_DIRECTORY/started"), "failed", "launch_failed"
    )
    assert cause in status["reason"] and not submitter.read_files("started")
