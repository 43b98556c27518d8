"""The HTTPS gateway: its protocols in detail, and davix, gfal2 and rclone against local files."""

import contextlib
import email
import http.server
import json
import random
import socket
import ssl
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote
from xml.etree import ElementTree

import pytest
from msgspec.structs import replace

import costage
from costage.model import segments
from costage.model.identity import Identity
from costage.protocol.auth.tls import create_server_context
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.archiving import register_entries
from costage.testbed.interfaces import GatewayConnection
from tests.programs import INTERFACE_TOPOLOGY, build_grid_environment, pause_processes, require_programs

SOURCE_PORT = 9443
DIGITS = b"0123456789" * 10
CONTENT = random.Random(0).randbytes(9 * 2**20 + 5)
UNUSUAL_NAME = "<a href=x> &%41?#\N{GREEK SMALL LETTER MU}"


@pytest.fixture(scope="module")
def topology():
    return replace(INTERFACE_TOPOLOGY, copy_sources=(f"127.*.1:{SOURCE_PORT}", "127.*.4:*"))


@pytest.fixture(scope="module", autouse=True)
def local_directory(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    for dataset in ("run1", "davix", "gfal2", "rclone"):
        (directory / dataset / "sub").mkdir(parents=True)
        (directory / dataset / "large").write_bytes(CONTENT)
        (directory / dataset / "digits").write_bytes(DIGITS)
        (directory / dataset / "sub" / UNUSUAL_NAME).write_bytes(b"Wikipedia")
    testbed.archive_directory(directory, "/data")
    return directory


@pytest.fixture
def run_requests(testbed):
    """Call a function at the gateway's site, with the `fetch_reply` of one connection."""
    return lambda function, **options: testbed.run_function(
        "east", lambda: function(GatewayConnection().fetch_reply), **options
    )


@pytest.fixture
def run_script(testbed, local_directory, tmp_path):
    variables = build_grid_environment(testbed, tmp_path) | {"LOCAL": str(local_directory)}
    return lambda script: (
        testbed.run_command(
            "east", ["bash", "-ec", script], env=variables, cwd=tmp_path, check=True, timeout=120
        ).stdout
    )


def split_parts(reply):
    message = email.message_from_bytes(f"Content-Type: {reply.headers['Content-Type']}\r\n\r\n".encode() + reply.body)
    assert (reply.status, message.defects) == (206, [])
    assert {tuple(part.keys()) for part in message.get_payload()} == {("Content-Type", "Content-Range")}
    return [(part["Content-Range"], part.get_payload(decode=True)) for part in message.get_payload()]


def test_ranges(run_requests):
    def check_ranges(send):
        def request_ranges(ranges, name="digits", **headers):
            return send("GET", f"/data/run1/{name}", headers={"Range": f"bytes={ranges}", **headers})

        bounds = {"0-0": (0, 0), "90-": (90, 99), "-10": (90, 99), "-200": (0, 99), "90-200": (90, 99)}
        for ranges, (first, last) in bounds.items():
            status, headers, body = request_ranges(ranges)
            assert (status, headers["Content-Range"]) == (206, f"bytes {first}-{last}/100")
            assert body == DIGITS[first : last + 1]
        status, headers, _ = request_ranges("100-")
        assert (status, headers["Content-Range"]) == (416, "bytes */100")
        assert split_parts(request_ranges("5-6, 0-1,200-")) == [("bytes 5-6/100", b"56"), ("bytes 0-1/100", b"01")]
        assert request_ranges(",".join(["0-0"] * 1025), "large").status == 400
        assert len(split_parts(request_ranges(",".join(["0-0"] * 1024), "large"))) == 1024
        parts = split_parts(request_ranges("1-2,7-8,10-4500000,3-4", "large"))
        assert [data for _, data in parts] == [CONTENT[1:3], CONTENT[7:9], CONTENT[10:4500001], CONTENT[3:5]]
        assert {request_ranges(ranges).status for ranges in ("", "5-4", "a-b", "-", "1-2-3")} == {400}
        assert request_ranges("0-0", **{"If-Range": '"old"'}).body == DIGITS
        assert request_ranges("0-0", **{"If-Match": '"old"'}).status == 412
        assert request_ranges("0-0", **{"If-None-Match": request_ranges("0-0").headers["ETag"]}).status == 304
        assert request_ranges(",".join(["1000000-1000001"] * 1000), "large").status == 400

    run_requests(check_ranges)


def test_put_checks_digests_and_names(run_requests):
    def check_uploads(send):
        path = "/outputs/demo/digests"
        for headers in ({"Digest": "adler32=11e60399"}, {"Content-MD5": "A" * 22 + "=="}, {"Content-Range": "bytes"}):
            assert send("PUT", path, b"Wikipedia", headers).status == 400
        assert send("HEAD", path).status == 404
        assert send("PUT", path, iter([b"Wiki", b"pedia"]), {"Digest": "crc32c=0,ADLER32=11E60398"}).status == 201
        assert send("PUT", path, b"other", {"If-None-Match": "*"}).status == 412
        headers = send("HEAD", path, headers={"Want-Digest": "md5;q=0.4,adler32"}).headers
        assert (headers["Digest"], headers["Repr-Digest"]) == ("adler32=11e60398", "adler=:EeYDmA==:")
        assert send("PUT", path, b"").headers["Digest"] == "adler32=00000001"
        assert send("GET", path)[::2] == (200, b"")
        assert send("PUT", path, b"", {"Content-Length": str(2**60)}).status == 413

    run_requests(check_uploads)


def test_short_body_saves_nothing(run_requests):
    def send_short_bodies(send):
        for framing in ("Content-Length: 9\r\n\r\nWiki", "Transfer-Encoding: chunked\r\n\r\n4\r\nWiki\r\n"):
            connection = GatewayConnection()
            head = f"PUT /outputs/demo/short HTTP/1.1\r\nHost: gateway\r\nAuthorization: {connection.authorization}"
            connection.send(f"{head}\r\n{framing}".encode())
            socket.socket.shutdown(connection.sock, socket.SHUT_WR)
            with contextlib.suppress(ConnectionError, ssl.SSLError):
                assert connection.sock.recv(1) == b""
            assert send("PUT", "/outputs/demo/later", b"Wiki").status == 201
        assert send("HEAD", "/outputs/demo/short").status == 404

    run_requests(send_short_bodies)


def test_webdav_keeps_names_as_text(run_requests):
    def check_methods(send):
        def list_urls(path, depth="1"):
            root = ElementTree.fromstring(send("PROPFIND", path, headers={"Depth": depth}).body)
            return [element.text for element in root.iter("{DAV:}href")]

        escaped_name = "%3Ca%20href%3Dx%3E%20%26%2541%3F%23%CE%BC"
        assert list_urls("/data/run1/sub", "0") == ["/data/run1/sub/"]
        assert b"&lt;a href=x&gt;" in send("GET", "/data/run1/sub").body
        assert send("PROPFIND", "/", headers={"Depth": "infinity"}).status == 403
        assert send("COPY", "/data/run1/sub", headers={"Destination": "/outputs/demo/copy"}).status == 201
        assert send("MKCOL", "/outputs/demo/copy").status == 405
        assert send("MOVE", "/outputs/demo/copy", headers={"Destination": "/outputs/demo/moved"}).status == 201
        assert list_urls("/outputs/demo/moved") == ["/outputs/demo/moved/", f"/outputs/demo/moved/{escaped_name}"]
        headers = {"Destination": f"/outputs/demo/moved/{escaped_name}", "Overwrite": "F"}
        assert send("COPY", "/data/run1/digits", headers=headers).status == 412
        assert send("GET", f"/outputs/demo/moved/{UNUSUAL_NAME}").body == b"Wikipedia"
        assert [send("DELETE", "/outputs/demo/moved").status for _ in range(2)] == [204, 404]

    run_requests(check_methods)


def test_every_method_needs_a_token_that_covers_the_path(run_requests):
    def check_refusals(send):
        destination = {"Destination": "/outputs/other/taken"}
        for method in ("GET", "HEAD", "PUT", "DELETE", "PROPFIND", "MKCOL", "MOVE", "COPY"):
            for authorization in ("", "Bearer invalid"):
                assert send(method, "/data/run1/digits", headers={"Authorization": authorization}).status == 401
            assert send(method, "/outputs/demo/private", headers=destination).status == 403
            assert send(method, "/outputs/other/../demo/private", headers=destination).status == 400
        assert send("POST", "/api/v1/archiveinfo", headers={"Authorization": ""}).status == 401
        assert send("PUT", "/outputs/other/own", b"own").status == 201
        for path, authorization, status in (
            ("other/own", None, 200),
            ("other/own", "x", 401),
            ("demo/private", None, 403),
        ):
            connection = GatewayConnection()
            connection.request("GET", f"/outputs/{path}?authz={quote(authorization or connection.authorization)}")
            assert connection.getresponse().status == status
        assert send("MOVE", "/outputs/other/own", headers={"Destination": "/outputs/demo/private"}).status == 403
        assert [send("DELETE", path).status for path in ("/", "/outputs", "/data/run1")] == [403] * 3

    run_requests(lambda send: send("PUT", "/outputs/demo/private", b"secret").status)
    run_requests(check_refusals, user="other")
    assert run_requests(lambda send: send("GET", "/outputs/demo/private").body) == b"secret"


def test_open_file_is_never_served_after_its_replacement_or_the_end_of_its_share(testbed):
    def check_reads():
        def read_file(token):
            reply = connections[0].fetch_reply("GET", path, headers={"Authorization": f"Bearer {token}"})
            return reply.body if reply.status == 200 else reply.status

        def read_continuously(connection):
            while not is_finished.is_set():
                min_version = versions[-1]
                assert int(connection.fetch_reply("GET", path).body) >= min_version

        def save_version(version):
            with client.open(path, "wb") as file:
                file.write(b"%d" % version)
            versions.append(version)

        client, path, versions, is_finished = costage.Client(), "/outputs/demo/kept_open", [], threading.Event()
        connections = [GatewayConnection() for _ in range(8)]
        save_version(0)
        with ThreadPoolExecutor(len(connections)) as executor:
            results = executor.map(read_continuously, connections)
            try:
                for version in range(1, 10):
                    save_version(version)
            finally:
                is_finished.set()
            list(results)
        client.share_output(path, user="other")
        assert [read_file(token) for token in other_tokens * 2] == [b"9"] * 4
        client.share_output(path, user="other", remove=True)
        assert [read_file(token) for token in other_tokens] == [403] * 2
        client.remove_output(path)
        assert read_file(client.session.token) == 404

    # The second may still see the file's name.
    scopes = ("storage.read:/",), ("storage.read:/", "storage.stage:/outputs/demo")
    other_tokens = [testbed.issue_token(Identity("other", each)) for each in scopes]
    testbed.run_function("east", check_reads)


def test_third_party_copy_pulls_only_whole_files_from_listed_sources(testbed, run_requests):
    def check_copies(send):
        class Source(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                requests.append((self.server.server_port, self.headers["Authorization"]))
                status, headers = replies[self.path.partition("?")[0]]
                self.send_response(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(DIGITS)

            def log_message(self, *_):
                pass

        def copy_file(source, **headers):
            headers = {"Source": source, "TransferHeaderAuthorization": "Bearer SOURCE"} | headers
            reply = send("COPY", "/outputs/demo/copied", headers=headers)
            assert b"SECRET" not in reply.body
            return reply.body.decode().splitlines()[-1] if reply.status == 202 else reply.status

        requests, context = [], create_server_context(security_directory)
        listed_url, unlisted_url = (f"https://{host}:{port}" for port in (SOURCE_PORT, SOURCE_PORT + 1))
        for port in (SOURCE_PORT, SOURCE_PORT + 1):
            server = http.server.HTTPServer((host, port), Source)
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, daemon=True).start()
        replies = {
            "/file": (200, {"Content-Length": 100, "Digest": f"adler32={zlib.adler32(DIGITS):08x}"}),
            "/moved": (302, {"Location": "/file"}),
            "/corrupt": (200, {"Content-Length": 100, "Digest": "adler32=00000001"}),
            "/short": (200, {"Content-Length": 101}),
            "/unmeasured": (200, {}),
            "/partial": (206, {"Content-Length": 100}),
            "/loop": (307, {"Location": "/loop"}),
            "/unlisted": (302, {"Location": f"{unlisted_url}/file?SECRET"}),
            "/plain": (302, {"Location": f"http://{host}:{SOURCE_PORT}/file"}),
        }
        refused_urls = (
            unlisted_url,
            f"http://{host}:{SOURCE_PORT}",
            f"{listed_url}@{host}:{SOURCE_PORT + 1}",
            "https://[",
        )
        assert [copy_file(f"{url}/file") for url in refused_urls] == [501] * len(refused_urls)
        assert not requests
        for name in list(replies)[2:]:
            assert copy_file(f"{listed_url}{name}?SECRET").startswith("failure: "), name
        assert copy_file(f"{listed_url}/file", **{"Repr-Digest": "adler=:AAAAAQ==:"}).startswith("failure: ")
        assert send("GET", "/outputs/demo/copied").status == 404
        assert copy_file(f"{listed_url}/moved") == "success: Created"
        assert send("GET", "/outputs/demo/copied").body == DIGITS
        assert copy_file(f"{listed_url}/file", Overwrite="F") == 412
        assert set(requests) == {(SOURCE_PORT, "Bearer SOURCE")}

    security_directory = testbed.config.security_directory
    host = next(agent.address for agent in testbed.config.agents if agent.site == "east").partition(":")[0]
    run_requests(check_copies)


def test_tape_rest_api(testbed, run_requests):
    paths = [f"/data/tape/{name}" for name in ("staged", "cancelled", "corrupt", "missing", "removed", "../invalid")]

    def post_paths(send, endpoint, selected_paths):
        return send("POST", f"/api/v1/{endpoint}", json.dumps({"paths": selected_paths}))

    def poll_request(send):
        reply = json.loads(send("GET", f"/api/v1/stage/{request_id}").body)
        return reply if "completedAt" in reply else None

    def start_request(send):
        for body in ("", "[]", '{"files": []}', '{"files": [{"path": 7}]}', "[" * 10**5):
            assert send("POST", "/api/v1/stage", body).status == 400
        files = [{"path": "/" + path, "diskLifetime": "PT1H"} for path in paths]
        status, headers, body = send("POST", "/api/v1/stage", json.dumps({"files": files}))
        request_id = json.loads(body)["requestId"]
        assert (status, headers["Location"].rpartition("/")[2]) == (201, request_id)
        assert post_paths(send, f"stage/{request_id}/cancel", [paths[0], "/data/other"]).status == 400
        assert post_paths(send, f"stage/{request_id}/cancel", [paths[1]]).status == 200
        return request_id

    def finish_request(send):
        files = wait_until(lambda: poll_request(send), timeout=90)["files"]
        localities = [item.get("locality") for item in json.loads(post_paths(send, "archiveinfo", paths).body)]
        assert localities[:3:2] + localities[3:] == ["DISK_AND_TAPE", "TAPE", None, None, None]
        partial_reply = post_paths(send, "archiveinfo", paths[:1] * 10_000 + paths)
        assert [item["path"] for item in json.loads(partial_reply.body)] == paths[:1]
        assert post_paths(send, f"release/{request_id}", paths[:1]).status == 200
        assert [send(method, f"/api/v1/stage/{request_id}").status for method in ("DELETE", "GET")] == [200, 404]
        return [(file["state"], file["path"] in file.get("error", "")) for file in files]

    testbed.archive_files(ArchiveFile(path, 1000) for path in [*paths[:3], paths[4]])
    testbed.faults.corrupt_tape(paths[2])
    with pause_processes(testbed, testbed.config.movers):
        request_id = run_requests(start_request)
        testbed.run_command("east", ["costage", "admin", "catalog", "remove", paths[4]], user="admin", check=True)
    testbed.faults.kill_process("gateway-east")
    testbed.faults.restart_process("gateway-east")
    testbed.wait_until_ready()
    assert run_requests(lambda send: send("DELETE", f"/api/v1/stage/{request_id}").status, user="other") == 404
    expected = [("COMPLETED", False), ("CANCELLED", False), *[("FAILED", True)] * 4]
    assert run_requests(finish_request) == expected


def test_oversized_file_of_a_stage_request_fails_alone(testbed, run_requests):
    def stage_files(send):
        body = json.dumps({"files": [{"path": path} for path in (entry.path, "/data/tape/small")]})
        url = f"/api/v1/stage/{json.loads(send('POST', '/api/v1/stage', body).body)['requestId']}"
        wait_until(lambda: "completedAt" in json.loads(send("GET", url).body), timeout=90)
        return [file["state"] for file in json.loads(send("GET", url).body)["files"]]

    entry = segments.ArchiveFile("/data/tape/oversized", 10**11, "adler32:00000001")
    testbed.archive_files([ArchiveFile("/data/tape/small", 1000)])
    testbed.run_function("east", register_entries, testbed.config, [entry], user="admin")
    assert run_requests(stage_files) == ["FAILED", "COMPLETED"]


@require_programs("davix-get", "openssl")
def test_davix(run_script):
    output = run_script("""
        run_davix() { davix-$1 --capath $X509_CERT_DIR -H "Authorization: Bearer $BEARER_TOKEN" "${@:2}"; }
        for copy in cold cached; do
            run_davix get $URL/data/davix/large $copy >&2
            cmp $copy $LOCAL/davix/large
        done
        run_davix mkdir $URL/outputs/demo/davix
        run_davix put cold $URL/outputs/demo/davix/first
        # davix-mv exits with 255 also after a success.
        run_davix mv $URL/outputs/demo/davix/first $URL/outputs/demo/davix/second || true
        costage cat /outputs/demo/davix/second | cmp - cold
        run_davix ls $URL/outputs/demo/davix
        run_davix rm $URL/outputs/demo/davix/second
        run_davix ls $URL/data/davix
    """)
    assert output.split() == ["second", "digits", "large", "sub"]


@require_programs("gfal-copy", "openssl")
def test_gfal2(run_script):
    output = run_script("""
        gfal-xattr $URL/data/gfal2/digits user.status
        gfal-bringonline --polling-timeout 60 $URL/data/gfal2/digits | tail -1 | cut -d' ' -f2
        gfal-xattr $URL/data/gfal2/digits user.status
        gfal-evict $URL/data/gfal2/digits
        for copy in cold cached; do
            gfal-copy --checksum adler32 $URL/data/gfal2/large $copy > /dev/null
            cmp $copy $LOCAL/gfal2/large
        done
        gfal-copy --parent --checksum adler32 cold $URL/outputs/demo/gfal2/large > /dev/null
        gfal-sum $URL/outputs/demo/gfal2/large adler32 | cut -d' ' -f2
        gfal-ls $URL/outputs/demo/gfal2
        gfal-copy --just-copy --copy-mode pull $URL/data/gfal2/large $URL/outputs/demo/pulled > /dev/null
        costage cat /outputs/demo/pulled | cmp - cold
        gfal-rm $URL/outputs/demo/gfal2/large | cut -f2
    """)
    checksum = f"{zlib.adler32(CONTENT):08x}"
    assert output.split() == ["NEARLINE", "READY", "ONLINE_AND_NEARLINE", checksum, "large", "DELETED"]


@require_programs("rclone", "openssl")
def test_rclone(run_script):
    output = run_script("""
        export RCLONE_WEBDAV_URL=$URL RCLONE_WEBDAV_BEARER_TOKEN=$BEARER_TOKEN RCLONE_CA_CERT=$X509_CERT_DIR/ca.pem
        export RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1 RCLONE_CONFIG=/dev/null
        for copy in cold cached; do
            rclone copy :webdav:/data/rclone $copy
            diff -r $copy $LOCAL/rclone
        done
        rclone copy cold :webdav:/outputs/demo/rclone/first
        rclone copy :webdav:/outputs/demo/rclone/first :webdav:/outputs/demo/rclone/second
        rclone move :webdav:/outputs/demo/rclone/second :webdav:/outputs/demo/rclone/third
        rclone purge :webdav:/outputs/demo/rclone/first
        costage get -r /outputs/demo/rclone/third .
        diff -r third $LOCAL/rclone
        rclone lsf :webdav:/outputs/demo/rclone
    """)
    assert output == "third/\n"


def test_stale_if_match_changes_nothing(run_requests):
    def send_conditional_requests(send):
        path = "/outputs/demo/conditional"
        assert send("PUT", path, b"first", {"If-Match": "*"}).status == 412
        assert send("PUT", path, b"first").status == 201
        headers = {"If-Match": send("HEAD", path).headers["ETag"], "Destination": f"{path}-moved"}
        assert send("PUT", path, b"second", headers).status == 201
        for method in ("PUT", "DELETE", "MOVE", "COPY"):
            assert send(method, path, b"", headers).status == 412
        assert send("GET", path).body == b"second"

    run_requests(send_conditional_requests)


def test_head_follows_a_catalog_correction_of_a_cached_file(testbed, run_requests):
    path = "/data/corrected"
    testbed.archive_files([ArchiveFile(path, 100)])
    assert run_requests(lambda send: [send(method, path).status for method in ("GET", "HEAD")]) == [200, 200]
    command, dump = ["costage", "admin", "catalog", "import", "-"], f"path,size,checksum\n{path},7,adler32:01020304\n"
    testbed.run_command("archive", command, user="admin", input=dump, check=True)
    headers = run_requests(lambda send: dict(send("HEAD", path).headers))
    assert (headers["Content-Length"], headers["Digest"]) == ("7", "adler32=01020304")


def test_listing_of_several_pages_is_whole(testbed, run_requests):
    paths = [f"/data/many/{index:05}" for index in range(20_000)]
    dump = "path,size,adler32,cartridge,position\n" + "".join(f"{path},1,00000001,T1,{path[-5:]}\n" for path in paths)
    testbed.run_command("east", ["costage", "admin", "catalog", "import", "-"], input=dump, user="admin", check=True)
    replies = run_requests(lambda send: [send(method, "/data/many").body for method in ("HEAD", "GET", "PROPFIND")])
    assert (replies[0], replies[1].count(b"<li>")) == (b"", len(paths))
    assert [href.text for href in ElementTree.fromstring(replies[2]).iter("{DAV:}href")] == ["/data/many/", *paths]
