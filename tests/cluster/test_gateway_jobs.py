"""Jobs that read through a gateway, and skip the files that they cannot read."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.interfaces import GatewayConnection, get_gateway_address
from tests.programs import pause_processes

TIMEOUT = 60
NOTICE_TIMEOUT = 30
READER = """
import contextlib, http.client, pathlib, sys, time, costage
from costage.testbed.interfaces import get_gateway_address

directory, source, path, timeout = pathlib.Path(sys.argv[1]), *sys.argv[2:5]
session = costage.Client().session

def read_file():
    if source == "library":
        return costage.open(path).read()
    address = source if ":" in source else get_gateway_address(session.config, source)
    connection = http.client.HTTPSConnection(address, context=session.get_ssl_context(), timeout=float(timeout))
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", path, headers={"Authorization": "Bearer " + session.token})
        connection.getresponse().read()

read_file()
(directory / ("started-" + source)).touch()
while not (directory / "continue").exists():
    time.sleep(0.02)
read_file()
"""


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 4, servers, gateway=True), Site("west", 0, servers, gateway=True)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    testbed.archive_files(ArchiveFile(path, 1000) for path in ("/data/a", "/data/cold"))


def submit_reader(testbed, directory, source, path="/data/a", timeout=TIMEOUT):
    command = [sys.executable, "-c", READER, str(directory), source, path, str(timeout)]
    return testbed.run_function("east", lambda: costage.Client().submit("/data/a", command, rate="1MB/s").id)


def wait_for_end(testbed, job_id, should_retry=False):
    def wait_for_job():
        job = costage.Client().get_job(job_id)
        if should_retry:
            job.retry()
        return job.wait(TIMEOUT)

    return testbed.run_function("east", wait_for_job)


def restart_gateway(testbed, site):
    def is_serving():
        try:
            return GatewayConnection().fetch_reply("HEAD", "/data/a").status == 200
        except OSError:
            return False

    testbed.faults.restart_process(f"gateway-{site}")
    testbed.run_function(site, wait_until, is_serving)


def check_read_error(status, cause):
    assert (status.state, status.reason_code) == ("failed", "read_error")
    assert cause in status.reason


def test_gateway_restart_fails_only_the_jobs_that_read_through_it(testbed, tmp_path):
    job_ids = {source: submit_reader(testbed, tmp_path, source) for source in ("west", "east", "library")}
    wait_until(lambda: len(list(tmp_path.glob("started-*"))) == 3, TIMEOUT)
    testbed.faults.kill_process("gateway-west")
    restart_gateway(testbed, "west")
    (tmp_path / "continue").touch()
    check_read_error(wait_for_end(testbed, job_ids["west"]), "gateway-west")
    assert wait_for_end(testbed, job_ids["east"]).state == "completed"
    assert wait_for_end(testbed, job_ids["library"]).state == "completed"

    testbed.faults.kill_process("gateway-west")
    try:
        check_read_error(wait_for_end(testbed, job_ids["west"], should_retry=True), "gateway-west")
    finally:
        restart_gateway(testbed, "west")
    assert wait_for_end(testbed, job_ids["west"], should_retry=True).state == "completed"


@pytest.mark.parametrize("site", ["east", "west"])
def test_gateway_that_is_down_from_the_start_fails_its_reader(testbed, tmp_path, site):
    (tmp_path / "continue").touch()
    address = testbed.run_function("east", lambda: get_gateway_address(costage.Client().session.config, site))
    testbed.faults.kill_process(f"gateway-{site}")
    try:
        job_id = submit_reader(testbed, tmp_path, site if site == "east" else address)
        assert wait_for_end(testbed, submit_reader(testbed, tmp_path, "library")).state == "completed"
        check_read_error(wait_for_end(testbed, job_id), f"gateway-{site}")
    finally:
        restart_gateway(testbed, site)


def submit_plain_reader(testbed, directory, sites, timeout=TIMEOUT):
    """Submit an HTTPS client that computes the address of each site's gateway, and waits for `continue`."""
    program = """if True:
        import contextlib, http.client, os, pathlib, ssl, sys, time
        directory, timeout = pathlib.Path(sys.argv[1]), float(sys.argv[2])
        headers = {"Authorization": "Bearer " + pathlib.Path(os.environ["BEARER_TOKEN_FILE"]).read_text()}
        (directory / "started").touch()
        while not (directory / "continue").exists():
            time.sleep(0.02)
        for text in sys.argv[3:]:
            context = ssl._create_unverified_context()
            connection = http.client.HTTPSConnection(text[::-1], context=context, timeout=timeout)
            with contextlib.suppress(OSError), contextlib.closing(connection):
                connection.request("GET", "/data/a", headers=headers)
                connection.getresponse().read()
        (directory / "finished").touch()
    """
    addresses = [gateway.address[::-1] for site in sites for gateway in testbed.config.gateways if gateway.site == site]
    directory.mkdir(exist_ok=True)
    command = [sys.executable, "-c", program, str(directory), str(timeout), *addresses]
    job_id = testbed.run_function("east", lambda: costage.Client().submit("/data/a", command, rate="1MB/s").id)
    wait_until((directory / "started").exists, TIMEOUT)
    return job_id


def test_refused_connection_to_a_computed_address_fails_its_job(testbed, tmp_path):
    (tmp_path / "continue").touch()
    testbed.faults.kill_process("gateway-west")
    try:
        check_read_error(wait_for_end(testbed, submit_reader(testbed, tmp_path, "west")), "gateway-west")
        job_id = submit_plain_reader(testbed, tmp_path, ["east", "west"])
        check_read_error(wait_for_end(testbed, job_id), "gateway-west")
        job_id = submit_plain_reader(testbed, tmp_path / "unaffected", ["east"])
        assert "gateway-west" in str(testbed.run_command("east", ["costage", "admin", "status"], user="admin"))
        (tmp_path / "unaffected/continue").touch()
        assert wait_for_end(testbed, job_id).state == "completed"
    finally:
        restart_gateway(testbed, "west")


def test_short_pause_fails_only_the_job_whose_request_timed_out(testbed, tmp_path):
    timeouts = {tmp_path / "long": TIMEOUT, tmp_path / "short": 3}
    job_ids = [submit_plain_reader(testbed, directory, ["west"], timeout) for directory, timeout in timeouts.items()]
    with pause_processes(testbed, [testbed.get_process("gateway-west")]):
        for directory in timeouts:
            (directory / "continue").touch()
        wait_until((tmp_path / "short/finished").exists, TIMEOUT)
    assert wait_for_end(testbed, job_ids[0]).state == "completed"
    check_read_error(wait_for_end(testbed, job_ids[1]), "timed out")


def test_timeout_during_the_body_fails_the_job(testbed, tmp_path):
    program = """if True:
        import contextlib, os, pathlib
        from costage.testbed import wait_until
        from costage.testbed.interfaces import GatewayConnection
        connection = GatewayConnection(60)
        connection.request("GET", "/data/long", headers={"Authorization": connection.authorization})
        response = connection.getresponse()
        os.chdir(os.environ["COSTAGE_SUBMIT_DIRECTORY"])
        pathlib.Path("started").touch()
        wait_until(pathlib.Path("continue").exists, 60)
        connection.sock.settimeout(2)
        with contextlib.suppress(TimeoutError):
            response.read()
    """
    testbed.archive_files([ArchiveFile("/data/long", 150 * 10**6)])
    command, options = (
        [sys.executable, "-c", program],
        {"rate": "1MB/s", "directory": tmp_path, "shared_directory": True},
    )
    job_id = testbed.run_function("east", lambda: costage.Client().submit("/data/long", command, **options).id)
    wait_until((tmp_path / "started").exists, TIMEOUT)
    with pause_processes(testbed, testbed.list_processes("blockserver")):
        (tmp_path / "continue").touch()
        check_read_error(wait_for_end(testbed, job_id), "/data/long")
    testbed.wait_until_ready()


@pytest.mark.parametrize("method", ["MOVE", "COPY"])
def test_refused_destination_fails_the_job_and_a_third_party_copy_does_not(testbed, method):
    program = """if True:
        import os, sys
        from costage.testbed.interfaces import GatewayConnection
        connection, path = GatewayConnection(), os.environ["COSTAGE_OUTPUT_DIRECTORY"] + "/temporary"
        requests = [(sys.argv[1], {"Destination": os.path.expandvars(each)}) for each in sys.argv[2:]]
        for method, headers in [("PUT", {}), *requests]:
            connection.request(method, path, b"", headers | {"Authorization": connection.authorization})
            connection.getresponse().read()
    """

    def run_job(*destinations):
        command = [sys.executable, "-c", program, method, *destinations]
        return costage.Client().submit("/data/a", command, rate="1MB/s").wait(TIMEOUT)

    status = testbed.run_function("east", run_job, "/outputs/other/result")
    assert (status.state, status.reason_code) == ("failed", "output_failed")
    assert "/outputs/other/result" in status.reason
    destinations = ["https://elsewhere.invalid/result", "$COSTAGE_OUTPUT_DIRECTORY/result"]
    assert testbed.run_function("east", run_job, *destinations).state == "completed"


def test_timeout_fails_the_job_and_a_missing_file_does_not(testbed, tmp_path):
    (tmp_path / "continue").touch()
    assert wait_for_end(testbed, submit_reader(testbed, tmp_path, "east", "/data/missing")).state == "completed"
    testbed.faults.fail_drive("drive-0", stalled=True)
    try:
        check_read_error(wait_for_end(testbed, submit_reader(testbed, tmp_path, "east", "/data/cold", 2)), "/data/cold")
    finally:
        testbed.faults.repair_drive("drive-0")


def reserve_workers(path, worker_count):
    return costage.Client().reserve(path, site="east", workers=worker_count, rate="10MB/s", time="10m")


def connect_worker(token):
    connection = GatewayConnection(NOTICE_TIMEOUT)
    connection.authorization = f"Bearer {token}"
    return connection


def test_workers_that_share_one_workers_rate_through_a_gateway_get_a_notice(testbed):
    def read_until_refused(token):
        connection, deadline = connect_worker(token), time.monotonic() + NOTICE_TIMEOUT
        while (reply := connection.fetch_reply("GET", "/data/large")).status == 200 and time.monotonic() < deadline:
            pass
        return reply.body[:1000]

    def run_workers(token):
        with ThreadPoolExecutor(6) as executor:
            return list(executor.map(read_until_refused, [token] * 6))

    testbed.archive_files([ArchiveFile("/data/large", 10**6)])
    token = testbed.run_function("east", lambda: reserve_workers("/data/large", 6).storage_options["token"])
    for server in (servers := testbed.list_processes("blockserver")):
        testbed.faults.slow_server(server.name, 0.015)
    try:
        assert all(b"is revoked" in body for body in testbed.run_function("east", run_workers, token))
    finally:
        for server in servers:
            testbed.faults.restore_server(server.name)


def test_reader_that_never_reaches_an_agent_gets_a_notice(testbed):
    def read_directly(options):
        with pytest.raises(costage.ReservationRevokedError, match="agent"):
            costage.open("/data/a", timeout=NOTICE_TIMEOUT, **options)

    first, second = testbed.run_function("east", lambda: [reserve_workers("/data/a", 1).storage_options for _ in "ab"])
    with pause_processes(testbed, testbed.list_processes("agent")):
        call = testbed.start_function("east", lambda: connect_worker(first["token"]).fetch_reply("GET", "/data/a").body)
        testbed.run_function("east", read_directly, second)
        assert b"is revoked" in call.wait_for_result(TIMEOUT)


def test_refused_read_fails_only_its_own_task(testbed, tmp_path):
    def run_job():
        with costage.open("/outputs/demo/incomplete", "wb") as file:
            file.write(b"part")
            file.fsync()
            file.abort()
        script = f"""cd $COSTAGE_SUBMIT_DIRECTORY
            touch continue started{{index}}; until [ -e started0 -a -e started1 ]; do sleep 0.05; done
            [ {{index}} = 1 ] || ({sys.executable} reader.py . east {file.name} {TIMEOUT}; touch refused)
            until [ -e refused ]; do sleep 0.05; done
        """
        token_expression = "pathlib.Path(os.environ['BEARER_TOKEN_FILE']).read_text()"
        (tmp_path / "reader.py").write_text("import os" + READER.replace("session.token", token_expression))
        options = {"workers": 2, "rate": "1MB/s", "directory": tmp_path}
        return costage.Client().submit("/data/a", ["sh", "-c", script], **options).wait(TIMEOUT)

    status = testbed.run_function("east", run_job)
    check_read_error(status, "/outputs/demo/incomplete")
    assert status.completed_task_count == 1


def test_rejected_certificate_fails_only_the_job_that_got_no_reply(testbed, tmp_path):
    program = f"""if True:
        import contextlib, http.client, ssl
        with contextlib.suppress(ssl.SSLCertVerificationError):
            http.client.HTTPSConnection({get_gateway_address(testbed.config, "west")!r}).request("GET", "/data/a")
    """
    other_id = submit_reader(testbed, tmp_path, address := get_gateway_address(testbed.config, "west"))
    wait_until((tmp_path / f"started-{address}").exists, TIMEOUT)
    command = [sys.executable, "-c", program]
    job_id = testbed.run_function("east", lambda: costage.Client().submit("/data/a", command, rate="1MB/s").id)
    status = wait_for_end(testbed, job_id)
    (tmp_path / "continue").touch()
    assert wait_for_end(testbed, other_id).state == "completed"
    check_read_error(status, "certificate")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reservation_completes_only_if_its_gateway_has_not_crashed(testbed, tmp_path, is_restarted):
    def hold_reservation():
        reservation = reserve_workers("/data/a", 1)
        assert connect_worker(reservation.storage_options["token"]).fetch_reply("GET", "/data/a").status == 200
        (tmp_path / "started").touch()
        wait_until((tmp_path / "continue").exists, TIMEOUT)
        return reservation.release().state

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "started").exists, TIMEOUT)
    if is_restarted:
        testbed.faults.kill_process("gateway-east")
        restart_gateway(testbed, "east")
    (tmp_path / "continue").touch()
    assert holder.wait_for_result(TIMEOUT) == ("failed" if is_restarted else "completed")
