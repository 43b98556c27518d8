"""Authentication, isolation between users and malformed input, on every port of a running cluster."""

import contextlib
import http.client
import importlib
import os
import pkgutil
import random
import socket
import ssl
import time
from pathlib import Path

import msgspec
import pytest

import costage
import costage.protocol.api
from costage.model.config import split_address
from costage.model.identity import Identity
from costage.model.jobs import JobSpec
from costage.protocol.api import job_api, stage_api, tape_api, upload_api, user_api, worker_api
from costage.protocol.auth import tls
from costage.protocol.block import frames as block
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.conditions import Condition
from costage.testbed import LinkConditions, Tape, Topology, User, wait_until
from tests.programs import pause_processes

CONTENT = random.Random(0).randbytes(3 * 2**20)
PRIVATE_PATH = "/outputs/alice/private/result"
INVALID_PATHS = [
    "/outputs/bob/../alice/private/result",
    "/outputs/bob/a\nb",
    "/outputs/bob/a\0",
    "../x",
    "/" + "x" * 5000,
]


@pytest.fixture(scope="module")
def topology():
    return Topology(
        users=(User("alice"), User("bob")),
        tape=Tape(mount_time=0.2, seek_time=0.01),
        default_link=LinkConditions(round_trip=0.002),
    )


@pytest.fixture(scope="module", autouse=True)
def archive(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    for name in ("public", "restricted", "renewed", "expired"):
        (directory / name).write_bytes(CONTENT)
    testbed.archive_directory(directory, "/data")
    testbed.run_command("east", ["costage", "put", "-", PRIVATE_PATH], input="secret", check=True)


def list_all_request_types():
    names = [module.name for module in pkgutil.iter_modules(costage.protocol.api.__path__)]
    return rpc_base.list_request_types(*(importlib.import_module(f"costage.protocol.api.{name}") for name in names))


def list_listening_addresses(testbed, *roles):
    """Ask the kernel, so that a port that the configuration does not name is tested too."""
    addresses = []
    for process in testbed.list_processes():
        if process.role not in roles:
            continue
        targets = {os.path.realpath(path).rpartition("/")[2] for path in Path(f"/proc/{process.pid}/fd").iterdir()}
        for line in Path(f"/proc/{process.pid}/net/tcp").read_text().splitlines()[1:]:
            fields = line.split()
            if fields[3] == "0A" and f"socket:[{fields[9]}]" in targets:
                host, port = fields[1].split(":")
                addresses.append((socket.inet_ntoa(bytes.fromhex(host)[::-1]), int(port, 16)))
    assert addresses
    return addresses


def send_http_request(address, method, path, body=b"", headers=()):
    context = costage.Client().session.get_ssl_context()
    with contextlib.closing(http.client.HTTPSConnection(*address, context=context, timeout=10)) as connection:
        connection.request(method, path, body, dict(headers))
        response = connection.getresponse()
        return response.status, response.read()


def send_until_closed(address, data):
    """Return all that the server sends; raise TimeoutError if it keeps the connection open."""
    reply = b""
    with socket.create_connection(address, timeout=5) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(data)
        while chunk := connection.recv(65536):
            reply += chunk
    return reply


def build_request_header(operation, body_length):
    return block.REQUEST_HEADER.pack(operation, 0, body_length, 1, 1, 1, 0, b"")


def read_file(path, **options):
    with costage.open(path, **options) as file:
        return file.read()


def test_control_ports_refuse_every_request_without_a_token(testbed):
    def collect_statuses(addresses):
        names = [request_type.__name__ for request_type in list_all_request_types()]
        assert "SubmitJob" in names
        return {
            send_http_request(address, "POST", f"/v3/{name}", b"\x80")[0] for address in addresses for name in names
        }

    addresses = list_listening_addresses(testbed, "broker", "agent", "mover")
    assert testbed.run_function("east", collect_statuses, addresses) == {401}


def test_etcd_refuses_a_client_without_the_service_certificate(testbed):
    def check_ports(addresses):
        for address in addresses:
            assert b"200 OK" not in send_until_closed(address, b"GET /version HTTP/1.0\r\n\r\n")
            with pytest.raises((ssl.SSLError, ConnectionError)):
                send_http_request(address, "POST", "/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}')

    testbed.run_function("east", check_ports, list_listening_addresses(testbed, "etcd"))


def test_block_servers_refuse_every_operation_before_authentication(testbed):
    def check_ports(servers):
        for server in servers:
            for operation, lengths in block.BODY_LENGTHS.items():
                hello = block.HELLO.pack(block.MAGIC, block.VERSION, b"east")
                request = build_request_header(operation, lengths[0]) + bytes(lengths[0])
                reply = send_until_closed(split_address(server.address), hello + request)
                _, metadata_length, _, data_length, *_ = block.REPLY_HEADER.unpack_from(reply)
                status, *_ = block.REPLY_HEADER.unpack_from(
                    reply, block.REPLY_HEADER.size + metadata_length + data_length
                )
                assert block.STATUS_ERRORS[status] is costage.AuthenticationError

    testbed.run_function("east", check_ports, [server for server in testbed.config.servers if server.site == "east"])


def test_user_needs_only_the_ca_certificate(testbed, tmp_path):
    security_directory = testbed.config.security_directory
    (tmp_path / tls.CA_CERTIFICATE_FILE).write_text(Path(security_directory, tls.CA_CERTIFICATE_FILE).read_text())
    (tmp_path / "costage.toml").write_text(testbed.config_path.read_text().replace(security_directory, str(tmp_path)))
    assert testbed.run_function("west", read_file, PRIVATE_PATH, config=tmp_path / "costage.toml") == b"secret"


def test_no_user_touches_anothers_outputs(testbed):
    def try_operations():
        client = costage.Client()
        client.open("/outputs/bob/own", "wb").close()
        for operation in (
            lambda: read_file(PRIVATE_PATH),
            lambda: client.stat(PRIVATE_PATH),
            lambda: client.stat("/outputs/alice/missing"),
            lambda: list(client.list_directory("/outputs/alice")),
            lambda: client.open(PRIVATE_PATH, "wb").close(),
            lambda: client.open("/outputs/alice/new", "xb").close(),
            lambda: client.remove_output(PRIVATE_PATH),
            lambda: client.rename_output(PRIVATE_PATH, "/outputs/bob/moved"),
            lambda: client.rename_output("/outputs/bob/own", PRIVATE_PATH, overwrite=True),
            lambda: client.submit(PRIVATE_PATH, ["true"]),
            lambda: client.submit("/outputs/alice/missing", ["true"]),
        ):
            with pytest.raises(costage.AccessDeniedError):
                operation()
        for pattern in ("/outputs/*/p*/*", "/*/alice/p*/*"):
            with pytest.raises(FileNotFoundError, match="no file matches"):
                client.stage(pattern)
        assert PRIVATE_PATH not in [entry.path for entry in client.list_directory("/", recursive=True)]

    testbed.run_function("east", try_operations, user="bob")
    assert testbed.run_function("east", read_file, PRIVATE_PATH) == b"secret"


def test_no_user_touches_anothers_jobs_or_datasets(testbed):
    def start_jobs():
        client = costage.Client()
        client.register_dataset("muons", "/data/public")
        job = client.submit("/data/public", ["sh", "-c", "echo secret; false"], name="private", workers=1)
        job.wait()
        return job.id, client.reserve("/data/public", workers=1, rate="1MB/s").id

    def try_operations(job_id, reservation_id):
        client = costage.Client()
        for request in (
            job_api.GetJob(str(job_id)),
            job_api.ReadLogs(job_id, {}),
            job_api.RetryJob(str(job_id)),
            job_api.CancelJob(str(reservation_id)),
            job_api.ReleaseReservation(str(reservation_id)),
            worker_api.IssueJobToken(reservation_id),
            user_api.RegisterDataset("muons", ("/data/restricted",)),
            user_api.RegisterDataset("muons", ()),
        ):
            with pytest.raises(costage.AccessDeniedError):
                client.session.call(request)
        with pytest.raises(costage.JobNotFoundError):
            client.get_job("private")
        assert "secret" not in str([job.last_status for job in client.list_jobs(include_finished=True)])

    job_id, reservation_id = testbed.run_function("east", start_jobs)
    testbed.run_function("east", try_operations, job_id, reservation_id, user="bob")
    assert testbed.call_agent("east", job_api.ReleaseReservation(str(reservation_id)), "alice").state == "completed"


def test_job_has_no_more_scopes_than_its_submitter(testbed):
    token = testbed.issue_token(
        Identity("bob", ("storage.read:/data/public", "storage.stage:/data/public", "compute.create", "compute.read"))
    )

    def run_job(dataset, script):
        command = ["costage", "run", dataset, "--workers", "1", "--", "sh", "-c", script]
        return testbed.run_command("east", command, env={"BEARER_TOKEN": token}, timeout=60)

    assert "access denied" in run_job("/data/restricted", "true").stderr
    result = run_job("/data/public", "env; costage cat /data/public | wc -c; costage cat /data/restricted | wc -c")
    assert result.stdout.split()[-2:] == [str(len(CONTENT)), "0"]
    assert "access denied" in result.stderr
    assert token not in result.stdout


def test_servers_refuse_invalid_paths_that_the_client_did_not_check(testbed):
    def send_requests():
        session = costage.Client().session
        requests = [
            job_api.SubmitJob(JobSpec(("/data/public",), ("true",), output_globs=(pattern,)), "east")
            for pattern in ("../result", "/result")
        ]
        for path in INVALID_PATHS:
            requests += [
                user_api.StatPath(path),
                user_api.ListDirectory(path),
                user_api.LocateFiles([path], "east"),
                upload_api.ReserveUpload(upload_api.UploadSpec("0", path, 0, True, "east")),
                user_api.RemoveOutput(path),
                user_api.RenameOutput("/outputs/bob/source", path, True),
                job_api.SubmitJob(JobSpec(("/" + path,), ("true",)), "east"),
            ]
        costage.open("/outputs/bob/source", "wb").close()
        for request in requests:
            with pytest.raises(costage.UsageError):
                pytest.fail(f"{request} returned {session.call(request)}")

    testbed.run_function("east", send_requests, user="bob")


def test_malformed_messages_are_refused_and_harm_no_other_connection(testbed):
    def send_messages(control_addresses, block_addresses):
        headers = rpc_base.build_headers(Path(os.environ["BEARER_TOKEN_FILE"]).read_text())
        generator = random.Random(0)
        hello = block.HELLO.pack(block.MAGIC, block.VERSION, b"east")
        with costage.open("/data/public") as file:
            assert file.read_ranges([(0, 10)]) == [CONTENT[:10]]
            for address in control_addresses:
                for body in (b"", b"\x81\xa1x" + b"\x91" * 10**6, b"\xdf\xff\xff\xff\xff", generator.randbytes(100)):
                    assert send_http_request(address, "POST", "/v3/GetJob", body, headers)[0] == 400
                _, reply = send_http_request(address, "POST", "/v3/GetJob", b"", headers | {"Content-Length": 2**40})
                assert b"exceeds the limit" in reply
                assert b"speaks version v3" in send_http_request(address, "POST", "/v1/GetJob", b"", headers)[1]
            for address in control_addresses + block_addresses:
                for data in (
                    generator.randbytes(1000),
                    block.HELLO.pack(block.MAGIC, block.VERSION + 1, b"east"),
                    hello + build_request_header(block.Operation.AUTHENTICATE, 2**32 - 1),
                ):
                    send_until_closed(address, data)
            assert file.read() == CONTENT

    addresses = list_listening_addresses(testbed, "broker", "agent"), list_listening_addresses(testbed, "blockserver")
    testbed.run_function("east", send_messages, *addresses)
    assert {process.state for process in testbed.list_processes()} == {"running"}


@pytest.mark.timing
def test_token_expiry_during_a_recall(testbed, tmp_path):
    """A renewed token file lets the read finish, an expired one fails it, and a job outlives either."""
    lifetime = 8
    for name in ("renewed", "expired"):
        (tmp_path / name).write_text(testbed.issue_token(Identity("alice"), lifetime))
    expiry_time = time.time() + lifetime + 1

    def submit_and_read(name):
        client = costage.Client()
        script = f"costage cat /data/{name} | wc -c"
        client.submit(f"/data/{name}", ["sh", "-c", script], name=name, workers=1, rate="1kB/s")
        (tmp_path / f"{name}.started").touch()
        return client.open(f"/data/{name}").read()

    with pause_processes(testbed, testbed.config.movers):
        calls = {
            name: testbed.start_function("east", submit_and_read, name, env={"BEARER_TOKEN_FILE": str(tmp_path / name)})
            for name in ("renewed", "expired")
        }
        wait_until(lambda: len(list(tmp_path.glob("*.started"))) == 2)
        (tmp_path / "renewed").write_text(testbed.issue_token(Identity("alice")))
        with pytest.raises(costage.AuthenticationError, match=r"expired at \d{4}-"):
            calls["expired"].wait_for_result(40)
        wait_until(lambda: time.time() > expiry_time)
    assert calls["renewed"].wait_for_result(60) == CONTENT
    testbed.run_command("east", ["costage", "wait", "expired", "renewed"], check=True, timeout=60)
    assert testbed.run_command("east", ["costage", "logs", "expired"]).stdout == f"{len(CONTENT)}\n"
    reads = [event for event in testbed.read_tape_log() if event.get("path") == "/data/renewed"]
    assert sum(event["length"] for event in reads) == len(CONTENT)


def generate_value(schema, generator):
    """Return a value that `schema` accepts, with a bias for boundary values and for names that exist."""
    match schema:
        case msgspec.inspect.Metadata(type=inner):
            return generate_value(inner, generator)
        case msgspec.inspect.UnionType(types=types):
            return generate_value(generator.choice(types), generator)
        case msgspec.inspect.StructType(cls=struct_type, fields=fields):
            chosen_fields = [field for field in fields if field.required or generator.random() < 0.3]
            return struct_type(**{field.name: generate_value(field.type, generator) for field in chosen_fields})
        case msgspec.inspect.CollectionType(item_type=item):
            return [generate_value(item, generator) for _ in range(generator.choice([0, 1, 1, 1, 3]))]
        case msgspec.inspect.TupleType(item_types=items):
            return tuple(generate_value(item, generator) for item in items)
        case msgspec.inspect.DictType(key_type=key, value_type=value):
            return {generate_value(key, generator): generate_value(value, generator)}
        case msgspec.inspect.EnumType(cls=values) | msgspec.inspect.LiteralType(values=values):
            return generator.choice(list(values))
    texts = ["", "/", "1", "9" * 30, "²", "'", "[", "east", "/data/public", "/outputs/bob", "/outputs/bob/f"]
    return generator.choice(
        {
            msgspec.inspect.StrType: texts + INVALID_PATHS,
            msgspec.inspect.IntType: [0, 1, 1, 2, -1, 2**31, 2**63 - 1, 2**64 - 1, -(2**63)],
            msgspec.inspect.FloatType: [0.0, 1.0, -1.0, 5e-324, 1e308, float("inf"), float("nan")],
            msgspec.inspect.BoolType: [False, True],
            msgspec.inspect.BytesType: [b"", b"\xff" * 16],
        }.get(type(schema), [None])
    )


def generate_requests(generator):
    for request_type in list_all_request_types():
        for _ in range(30):
            request = generate_value(msgspec.inspect.type_info(request_type), generator)
            yield msgspec.structs.replace(request, wait_seconds=0.0) if request.get_poll_timeout() > 0 else request
    # Random submissions fail at their dataset, so also change one field of a valid one at a time.
    valid_spec = JobSpec(("/data/public",), ("true",), worker_count=1)
    for field in msgspec.inspect.type_info(JobSpec).fields * 15:
        spec = msgspec.structs.replace(valid_spec, **{field.name: generate_value(field.type, generator)})
        yield job_api.SubmitJob(spec, "east", is_dry_run=True)


def test_fuzzed_requests_cause_no_internal_error_and_reach_no_privileged_handler(testbed):
    def list_defects(address):
        headers = rpc_base.build_headers(Path(os.environ["BEARER_TOKEN_FILE"]).read_text())
        user_types = rpc_base.list_request_types(user_api, stage_api, upload_api, job_api, worker_api)
        user_types.append(tape_api.ListArchiveRequests)
        defects = {}
        for request in generate_requests(random.Random(0)):
            name = type(request).__name__
            # With a random condition, the request would not reach its handler.
            if isinstance(request, rpc_base.ConditionalRequest):
                request = msgspec.structs.replace(request, condition=Condition())
                request.condition.renew(costage.Client().session.call(rpc_base.GetRevision()))
            status, _ = send_http_request(address, "POST", f"/v3/{name}", msgspec.msgpack.encode(request), headers)
            if status in (500, 503) or (status == 200 and type(request) not in user_types):
                defects[name, status] = repr(request)[:600]
        return defects

    agent = next(agent for agent in testbed.config.agents if agent.site == "east")
    defects = testbed.run_function("east", list_defects, split_address(agent.address), user="bob")
    assert not defects, str(defects)
    assert {process.state for process in testbed.list_processes()} == {"running"}
