"""The public interfaces, behind the same methods."""

import atexit
import http.client
import json
import os
import ssl
import stat
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from xml.etree import ElementTree

import fsspec

import costage

COSTAGE_COMMAND = (sys.executable, "-m", "costage")


class CommandError(Exception):
    """Exit status 1, with a message and no traceback."""


class AbortedWriteError(Exception):
    """Raised on purpose inside the `with` block of an output."""


class AbandonedWriteError(Exception):
    """The writer was killed, or closed its connection, before the acknowledgement."""


class GatewayError(Exception):
    """An HTTP error status, or a broken connection."""


def run_costage(*arguments, input=b"", cwd=None):
    result = subprocess.run([*COSTAGE_COMMAND, *map(str, arguments)], input=input, cwd=cwd, capture_output=True)
    message = result.stderr.decode(errors="replace").strip()[-900:]
    if result.returncode == 0:
        return result.stdout
    if result.returncode != 1 or b"Traceback" in result.stderr:
        raise RuntimeError(f"exit status {result.returncode}: {message}")
    if "exists" in message:
        raise FileExistsError(message)
    raise (FileNotFoundError if "no such" in message.lower() else CommandError)(message)


def run_cp(*arguments):
    if (result := subprocess.run(["cp", *arguments], capture_output=True, text=True)).returncode:
        raise CommandError(result.stderr)


def run_writer(command, data, timeout):
    """Kill the process after `timeout`. This does not wait for its exit, which a mount can delay."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        _, message = process.communicate(data, timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        raise AbandonedWriteError from None
    if process.returncode:
        raise CommandError(message.decode()[-900:])


def wait_for_agent():
    while True:
        with suppress(costage.UnavailableError):
            return costage.Client().get_identity()


def get_gateway_address():
    config = tomllib.loads(Path(os.environ["COSTAGE_CONFIG"]).read_text())
    return next(each["address"] for each in config["gateways"] if each["site"] == os.environ["COSTAGE_SITE"])


def describe_entry(size="*", checksum="*", is_complete=None, **_):
    """The defaults stand for fields that the interface does not report."""
    return f"{size}:{checksum.rpartition(':')[2]}", is_complete


class FileInterface:
    """An interface with file objects, which `open_file` returns."""

    def read_file(self, path):
        with self.open_file(path, "rb") as file:
            return file.read()

    def read_ranges(self, path, ranges):
        parts = []
        with self.open_file(path, "rb") as file:
            for offset, length in ranges:
                file.seek(offset)
                parts.append(file.read(length))
        return parts

    def write_file(self, path, data, is_exclusive=False):
        with self.open_file(path, "xb" if is_exclusive else "wb") as file:
            file.write(bytes(len(data) // 2) + data[len(data) // 2 :])
            file.seek(0)
            file.write(data[: len(data) // 2])

    def abort_write(self, path, data):
        with suppress(AbortedWriteError), self.open_file(path, "wb") as file:
            file.write(data)
            raise AbortedWriteError


class PythonInterface(FileInterface):
    def __init__(self, **storage_options):
        self._client = costage.Client(**storage_options)

    def open_file(self, path, mode):
        return self._client.open(path, mode)

    def read_ranges(self, path, ranges):
        if len(ranges) == 1:
            return super().read_ranges(path, ranges)
        with self.open_file(path, "rb") as file:
            return file.read_ranges(ranges)

    def remove_file(self, path):
        self._client.remove_output(path)

    def rename_file(self, path, new_path):
        self._client.rename_output(path, new_path)

    def stat_file(self, path):
        entry = self._client.stat(path)
        return describe_entry(entry.size, entry.checksum, entry.is_complete)

    def list_files(self, directory):
        entries = self._client.list_directory(directory, recursive=True)
        return {entry.path: describe_entry(entry.size, entry.checksum, entry.is_complete) for entry in entries}


class CommandInterface:
    def __init__(self, allow_incomplete=False):
        self._flags = ["--allow-incomplete"] * allow_incomplete

    def read_file(self, path):
        return run_costage("cat", *self._flags, path)

    def read_ranges(self, path, ranges):
        with tempfile.TemporaryDirectory() as directory:
            run_costage("get", path, Path(directory, "copy"))
            data = Path(directory, "copy").read_bytes()
        return [data[offset : offset + length] for offset, length in ranges]

    def write_file(self, path, data, is_exclusive=False):
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(data)
            run_costage("put", *["--overwrite"] * (not is_exclusive), file.name, path)

    def write_with_timeout(self, path, data, timeout):
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(data)
            run_writer([*COSTAGE_COMMAND, "put", "--overwrite", file.name, path], b"", timeout)

    def remove_file(self, path):
        run_costage("rm", path)

    def copy_file(self, path, new_path):
        with tempfile.TemporaryDirectory() as directory:
            run_costage("get", *self._flags, path, Path(directory, "copy"))
            run_costage("put", Path(directory, "copy"), new_path)

    def download_directory(self, directory, local_directory):
        run_costage("get", "--recursive", directory, local_directory)

    def stat_file(self, path):
        return describe_entry(**json.loads(run_costage("stat", "--json", path)))

    def list_files(self, directory):
        return {entry["path"]: describe_entry(**entry) for entry in json.loads(run_costage("ls", "--json", directory))}


class FsspecInterface(FileInterface):
    def __init__(self, **storage_options):
        self._storage_options = storage_options

    def _create_file_system(self):
        # An instance refuses range reads of an output that was replaced since it first read it.
        return fsspec.filesystem("costage", skip_instance_cache=True, **self._storage_options)

    def open_file(self, path, mode):
        return self._create_file_system().open(f"costage://{path}", mode)

    def read_ranges(self, path, ranges):
        starts, ends = [offset for offset, _ in ranges], [offset + length for offset, length in ranges]
        return self._create_file_system().cat_ranges([path] * len(ranges), starts, ends)

    def remove_file(self, path):
        self._create_file_system().rm_file(path)

    def rename_file(self, path, new_path):
        self._create_file_system().mv(path, new_path)

    def copy_file(self, path, new_path):
        self._create_file_system().copy(path, new_path)

    def download_directory(self, directory, local_directory):
        self._create_file_system().get(directory, local_directory, recursive=True)

    def stat_file(self, path):
        return describe_entry(**self._create_file_system().info(path))

    def list_files(self, directory):
        return {entry["name"]: describe_entry(**entry) for entry in self._create_file_system().ls(directory)}


class MountInterface(FileInterface):
    def __init__(self, mount_point=None, allow_incomplete=False):
        """Without the `mount_point` of a job, run `costage mount` until this process exits."""
        self._mount_point = mount_point or tempfile.mkdtemp(prefix="history-mount-")
        if mount_point is None:
            wait_for_agent()  # Like every command, `costage mount` gives up after 30 s without an answer.
            flags = ["--allow-incomplete"] * allow_incomplete
            process = subprocess.Popen([*COSTAGE_COMMAND, "mount", *flags, self._mount_point])
            atexit.register(lambda: (process.terminate(), process.wait()))
            while not os.path.ismount(self._mount_point):
                if process.poll() is not None:
                    raise RuntimeError(f"costage mount exited with status {process.returncode}")
                time.sleep(0.05)

    def open_file(self, path, mode):
        if "r" not in mode:
            os.makedirs(os.path.dirname(self._mount_point + path), exist_ok=True)
        file = open(self._mount_point + path, mode)  # noqa: SIM115
        # A worker reads its files repeatedly, and must depend on the cluster each time.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file

    def abort_write(self, path, data):
        os.makedirs(os.path.dirname(self._mount_point + path), exist_ok=True)
        code = (
            "import os, sys; f = open(sys.argv[1], 'wb', 0); f.write(sys.stdin.buffer.read()); os.kill(os.getpid(), 9)"
        )
        subprocess.run([sys.executable, "-S", "-c", code, self._mount_point + path], input=data)

    def write_with_timeout(self, path, data, timeout):
        code = "import os, sys; os.makedirs(os.path.dirname(sys.argv[1]), exist_ok=True); "
        code += "f = open(sys.argv[1], 'wb'); f.write(sys.stdin.buffer.read()); f.close()"
        run_writer([sys.executable, "-S", "-c", code, self._mount_point + path], data, timeout)

    def remove_file(self, path):
        os.unlink(self._mount_point + path)

    def rename_file(self, path, new_path):
        os.rename(self._mount_point + path, self._mount_point + new_path)

    def copy_file(self, path, new_path):
        run_cp(self._mount_point + path, self._mount_point + new_path)

    def download_directory(self, directory, local_directory):
        run_cp("--recursive", self._mount_point + directory, local_directory)

    def stat_file(self, path):
        status = os.stat(self._mount_point + path)
        return describe_entry(status.st_size, is_complete=not status.st_mode & stat.S_ISVTX)

    def list_files(self, directory):
        return {f"{directory}/{name}": describe_entry() for name in os.listdir(self._mount_point + directory)}


class HttpsInterface:
    def __init__(self, allow_incomplete=False):
        config = tomllib.loads(Path(os.environ["COSTAGE_CONFIG"]).read_text())
        self._address = get_gateway_address()
        self._context = ssl.create_default_context(cafile=Path(config["security_directory"], "ca.pem"))
        self._headers = {"Authorization": f"Bearer {Path(os.environ['BEARER_TOKEN_FILE']).read_text()}"}
        if allow_incomplete:
            self._headers["Costage-Allow-Incomplete"] = "true"

    def _send_request(self, method, path, body=None, timeout=None, **headers):
        """Return the reply's headers and body. Only a refused connection is retried: the gateway may be starting."""
        while True:
            connection = http.client.HTTPSConnection(self._address, timeout=timeout, context=self._context)
            with closing(connection):
                try:
                    connection.request(method, path, body, self._headers | headers)
                    response = connection.getresponse()
                    data = response.read()
                    break
                except ConnectionRefusedError:
                    time.sleep(0.2)
                except (OSError, http.client.HTTPException) as error:
                    raise (AbandonedWriteError if timeout else GatewayError)(repr(error)) from None
        if response.status == http.HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
            return response.headers, b""
        if response.status >= 300:
            error_class = {404: FileNotFoundError, 412: FileExistsError}.get(response.status, GatewayError)
            raise error_class(f"{response.status} {data.decode()}")
        return response.headers, data

    def read_file(self, path):
        return self._send_request("GET", path)[1]

    def read_ranges(self, path, ranges):
        return [
            self._send_request("GET", path, Range=f"bytes={start}-{start + count - 1}")[1] for start, count in ranges
        ]

    def write_file(self, path, data, is_exclusive=False):
        self._send_request("PUT", path, data, **({"If-None-Match": "*"} if is_exclusive else {}))

    def write_with_timeout(self, path, data, timeout):
        self._send_request("PUT", path, data, timeout)

    def abort_write(self, path, data):
        with (
            closing(http.client.HTTPSConnection(self._address, context=self._context)) as connection,
            suppress(OSError),
        ):
            connection.request("PUT", path, data, self._headers | {"Content-Length": str(len(data) + 1)})

    def remove_file(self, path):
        self._send_request("DELETE", path)

    def rename_file(self, path, new_path):
        self._send_request("MOVE", path, Destination=f"https://{self._address}{new_path}")

    def copy_file(self, path, new_path):
        self._send_request("COPY", path, Destination=f"https://{self._address}{new_path}")

    def stat_file(self, path):
        headers, _ = self._send_request("HEAD", path)
        checksum = headers["Digest"].removeprefix("adler32=")
        return describe_entry(headers["Content-Length"], checksum, json.loads(headers["Costage-Complete"]))

    def list_files(self, directory):
        responses = ElementTree.fromstring(self._send_request("PROPFIND", directory, Depth="1")[1])
        sizes = {each.findtext("{DAV:}href"): each.findtext(".//{DAV:}getcontentlength") for each in responses}
        return {path: describe_entry(size) for path, size in sizes.items() if path.rstrip("/") != directory}


class XrootInterface:
    """XRootD's own client, through the gateway. It cannot read incomplete outputs."""

    def __init__(self, allow_incomplete=False):
        # By default, the client waits for 120 s after a refused connection.
        os.environ.update(XRD_CONNECTIONWINDOW="2", XRD_CONNECTIONRETRY="1000", XRD_TIMEOUTRESOLUTION="1")
        os.environ.update(XRD_STREAMERRORWINDOW="0")
        from XRootD import client

        self._client, self._url = client, f"root://{get_gateway_address()}"

    @staticmethod
    def _check_reply(reply):
        status, result = reply
        if status.ok:
            return result
        error_class = {3011: FileNotFoundError, 3018: FileExistsError}.get(status.errno, GatewayError)
        raise error_class(f"{status.errno if status.errno >= 3000 else 'connection'} {status.message}")

    @contextmanager
    def _open_file(self, path, flag):
        file = self._client.File()
        self._check_reply(file.open(f"{self._url}/{path}", getattr(self._client.flags.OpenFlags, flag)))
        yield file
        self._check_reply(file.close())

    def read_file(self, path):
        with self._open_file(path, "READ") as file:
            return self._check_reply(file.read())

    def read_ranges(self, path, ranges):
        """The protocol refuses a vector element that exceeds 2 MiB - 16 bytes or the end of the file."""
        with self._open_file(path, "READ") as file:
            size = self._check_reply(file.stat()).size
            if all(length < 2**21 - 16 and offset + length <= size for offset, length in ranges):
                return [chunk.buffer for chunk in self._check_reply(file.vector_read(ranges))]
            return [self._check_reply(file.read(offset, length)) for offset, length in ranges]

    def write_file(self, path, data, is_exclusive=False):
        with self._open_file(path, "NEW" if is_exclusive else "DELETE") as file:
            middle = len(data) // 2
            for offset, part in ((middle, data[middle:]), (0, data[:middle])):
                if part:
                    self._check_reply(file.write(part, offset))

    def remove_file(self, path):
        self._check_reply(self._client.FileSystem(self._url).rm(path))

    def stat_file(self, path):
        return describe_entry(self._check_reply(self._client.FileSystem(self._url).stat(path)).size)

    def list_files(self, directory):
        reply = self._client.FileSystem(self._url).dirlist(directory, self._client.flags.DirListFlags.STAT)
        return {f"{directory}/{each.name}": describe_entry(each.statinfo.size) for each in self._check_reply(reply)}


INTERFACES = {
    "python": PythonInterface,
    "command": CommandInterface,
    "fsspec": FsspecInterface,
    "mount": MountInterface,
    "https": HttpsInterface,
}

ALL_INTERFACES = INTERFACES | {"xroot": XrootInterface}
