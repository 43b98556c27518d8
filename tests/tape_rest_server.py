"""A mock of the WLCG Tape REST API v1 with its WebDAV door, in the dialect of EOS (CTA) or of dCache."""

import json
import re
import sys
import threading
import uuid
import zlib
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote

from costage.protocol.auth.tls import create_server_context


class TapeRestServer(ThreadingHTTPServer):
    """A requested file comes online at the second poll of its request, and goes offline when no request pins it.

    With a `CtaLibrary`, it comes online when that has read it.
    """

    def __init__(self, security_directory, contents, dialect="eos", port=0, library=None):
        super().__init__(("127.0.0.1", port), _Handler)
        self.socket = create_server_context(security_directory).wrap_socket(self.socket, server_side=True)
        self.url = f"https://127.0.0.1:{self.server_port}"
        self.endpoint = f"{self.url}/api/v1/"
        self.contents, self.dialect, self.token = contents, dialect, "first"
        self.requests, self.poll_counts, self.pins, self.submissions = {}, Counter(), set(), []
        self.unavailable_paths, self.truncated_paths, self.ranges = set(), set(), []
        self.supports_ranges, self.library, self.pending, self.lock = True, library, set(), threading.Lock()
        self.cancelled, self.missing_error = set(), "no such file"
        self.buffered_paths, self.corrupt_upload_count = set(), 0
        """An upload stays on the service's disks until a test clears `buffered_paths`."""
        self.intercept = lambda handler: False
        """Returns True after answering a request in place of the service."""
        self.stage_error, self.offline_status = "", 404
        """The error of every file in a poll's reply, and the status for the download of a file that is not on disk."""

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), OSError):  # A client may refuse a download after its headers.
            super().handle_error(request, client_address)

    def describe_file(self, request_id, path):
        if self.stage_error or path not in self.contents:
            fields = {"error": self.stage_error or self.missing_error, "onDisk": False, "state": "FAILED"}
        elif (request_id, path) in self.pending:
            fields = {"onDisk": False, "state": "STARTED"}
        elif (request_id, path) in self.cancelled:
            fields = {"onDisk": False, "state": "CANCELLED"}
        else:
            fields = {"onDisk": (request_id, path) in self.pins, "state": "COMPLETED"}
        del fields["state" if self.dialect == "eos" else "onDisk"]
        return {"path": path, **fields}

    def complete_recalls(self, keys):
        self.pins, self.pending = self.pins | keys, self.pending - keys

    def cancel_recalls(self, request_id, paths):
        self.pending -= {(request_id, path) for path in paths}
        for path in set(paths) - {path for _, path in self.pending} if self.library else ():
            self.library.cancel_file(path)

    def handle_api_call(self, method, route, body):
        if self.library:
            online_paths = {*self.library.advance_time(), *(path for _, path in self.pins)}
            self.complete_recalls({key for key in self.pending if key[1] in online_paths})
        match method, route:
            case "POST", ["stage", request_id, "cancel"] if request_id in self.requests:
                if not set(body["paths"]) <= set(self.requests[request_id]):
                    return 400, {"status": 400, "title": "A file is not in the request"}
                self.cancelled |= self.pending & {(request_id, path) for path in body["paths"]}
                self.cancel_recalls(request_id, body["paths"])
                return 200, None
            case "POST", ["stage", *chosen_id] if len(chosen_id) < 2:  # Only the mock lets a client choose the id.
                assert list(body) == ["files"] and all(
                    re.fullmatch(r"PT\d+S", f["diskLifetime"]) for f in body["files"]
                )
                request_id = "".join(chosen_id) or str(uuid.uuid4())
                self.requests[request_id] = [file["path"] for file in body["files"]]
                self.submissions.append(self.requests[request_id])
                paths = self.contents.keys() & self.requests[request_id]
                self.pending |= {(request_id, path) for path in paths}
                for path in paths - {path for _, path in self.pins} if self.library else ():
                    self.library.request_file(path)
                return 201, {"requestId": request_id}
            case "POST", ["archiveinfo"]:
                return 200, [
                    {"path": path, "locality": "DISK" if path in self.buffered_paths else "TAPE"}
                    if path in self.contents
                    else {"path": path, "error": self.missing_error}
                    for path in body["paths"]
                ]
            case "GET", ["stage", request_id] if request_id in self.requests:
                self.poll_counts[request_id] += 1
                paths = self.requests[request_id][::-1]
                if self.poll_counts[request_id] == 2 and not self.library:
                    self.complete_recalls({key for key in self.pending if key[0] == request_id})
                return 200, {"id": request_id, "files": [self.describe_file(request_id, path) for path in paths]}
            case "POST", ["release", request_id] if request_id in self.requests:
                self.pins -= {(request_id, path) for path in body["paths"]}
                return 200, None
            case "DELETE", ["stage", request_id] if request_id in self.requests:
                self.cancel_recalls(request_id, self.requests.pop(request_id))
                return 200, None
        return 404, {"status": 404, "title": "Not found"}


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def send_body(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def send_file(self, path):
        server = self.server
        if path in server.unavailable_paths:
            return self.send_body(503, b"the pool is down")
        if path not in {pinned_path for _, pinned_path in server.pins}:
            return self.send_body(server.offline_status, b"not on disk")
        server.ranges.append(self.headers["Range"])
        offset = int(self.headers.get("Range", "bytes=0-")[6:-1]) * server.supports_ranges
        status, body = 206 if offset else 200, server.contents[path][offset:]
        self.close_connection = path in server.truncated_paths
        server.truncated_paths.discard(path)
        headers = {"Content-Length": len(body), "Content-Type": "application/octet-stream"}
        self.send_body(status, body[:-10] if self.close_connection else body, **headers)

    def handle_expect_100(self):
        """The door redirects an upload before it has the body."""
        if self.path.endswith("?transfer=a%2Fb"):
            return self.wfile.write(b"HTTP/1.1 100 Continue\r\nConnection: Close\r\n\r\n")  # As XRootD sends it.
        self.close_connection = True
        if self.headers["Authorization"] != f"Bearer {self.server.token}":
            return self.send_body(403, b"no storage.create")
        return self.send_body(307, Location=f"{self.server.url}{self.path}?transfer=a%2Fb")

    def store_file(self, path, body):
        """Like EOS, it ignores `Digest`, and replaces an existing file."""
        server = self.server
        if len(body) < int(self.headers["Content-Length"]):
            return self.send_body(400)
        if server.corrupt_upload_count > 0:
            server.corrupt_upload_count, body = server.corrupt_upload_count - 1, body[::-1]
        server.contents[path] = body
        server.buffered_paths.add(path)
        return self.send_body(201)

    def change_name(self, path):
        server, new_path = (
            self.server,
            self.headers.get("Destination", "").removeprefix(self.server.url),
        )  # Like XRootD.
        if path not in server.contents or (new_path in server.contents and self.headers["Overwrite"] == "F"):
            return self.send_body(412 if path in server.contents else 404)
        content = server.contents.pop(path)
        if new_path:
            server.contents[new_path] = content
            server.buffered_paths.add(new_path)
        return self.send_body(201 if new_path else 204)

    def handle_request(self):
        server, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if server.intercept(self):
            return
        if self.path == "/.well-known/wlcg-tape-rest-api":
            endpoints = [{"uri": f"{server.url}/api/v0", "version": "v0.1"}, {"uri": server.endpoint, "version": "v1"}]
            self.send_body(200, json.dumps({"sitename": "mock", "endpoints": endpoints}).encode())
        elif self.command == "PUT":  # Only an empty upload arrives at the door.
            self.store_file(unquote(self.path.removesuffix("?transfer=a%2Fb")), body)
        elif self.path.endswith("?transfer"):
            self.send_file(unquote(self.path.removesuffix("?transfer")))
        elif self.headers["Authorization"] != f"Bearer {server.token}" and not self.connection.getpeercert():
            self.send_body(401, b"the token has expired")
        elif self.path.startswith("/api/v1/"):
            with server.lock:
                status, reply = server.handle_api_call(
                    self.command, self.path.split("/")[3:], json.loads(body or "null")
                )
            self.send_body(status, json.dumps(reply).encode() if reply else b"")
        elif self.command in ("MOVE", "DELETE"):
            self.change_name(unquote(self.path))
        else:
            self.send_body(307 if server.dialect == "eos" else 302, Location=f"{server.url}{self.path}?transfer")

    def do_HEAD(self):
        """The namespace answers, without a pool."""
        content = self.server.contents.get(unquote(self.path))
        headers = {"Content-Length": len(content or b"")}
        if content is not None and self.headers["Want-Digest"] == "adler32":
            headers["Digest"] = f"adler32={zlib.adler32(content):08x}"
        self.send_body(404 if content is None else 200, **headers)

    do_GET = do_POST = do_PUT = do_MOVE = do_DELETE = handle_request
