"""The public interfaces, behind the same methods."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import fsspec

import costage

COSTAGE_COMMAND = (sys.executable, "-m", "costage")


class CommandError(Exception):
    """Exit status 1, with a message and no traceback."""


def run_costage(*arguments, input=b""):
    result = subprocess.run([*COSTAGE_COMMAND, *map(str, arguments)], input=input, capture_output=True)
    message = result.stderr.decode(errors="replace").strip()[-900:]
    if result.returncode == 0:
        return result.stdout
    if result.returncode != 1 or b"Traceback" in result.stderr:
        raise RuntimeError(f"exit status {result.returncode}: {message}")
    raise (FileNotFoundError if "no such" in message.lower() else CommandError)(message)


def describe_metadata(size, checksum):
    return f"{size}:{checksum.rpartition(':')[2]}"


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

    def write_file(self, path, data):
        with self.open_file(path, "wb") as file:
            file.write(bytes(len(data) // 2) + data[len(data) // 2 :])
            file.seek(0)
            file.write(data[: len(data) // 2])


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

    def stat_file(self, path):
        entry = self._client.stat(path)
        return describe_metadata(entry.size, entry.checksum), entry.is_complete


class CommandInterface:
    def read_file(self, path):
        return run_costage("cat", path)

    def read_ranges(self, path, ranges):
        with tempfile.TemporaryDirectory() as directory:
            run_costage("get", path, Path(directory, "copy"))
            data = Path(directory, "copy").read_bytes()
        return [data[offset : offset + length] for offset, length in ranges]

    def write_file(self, path, data):
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(data)
            run_costage("put", "--overwrite", file.name, path)

    def remove_file(self, path):
        run_costage("rm", path)

    def stat_file(self, path):
        entry = json.loads(run_costage("stat", "--json", path))
        return describe_metadata(entry["size"], entry["checksum"]), entry["is_complete"]


class FsspecInterface(FileInterface):
    def _create_file_system(self):
        # An instance refuses range reads of an output that was replaced since it first read it.
        return fsspec.filesystem("costage", skip_instance_cache=True)

    def open_file(self, path, mode):
        return self._create_file_system().open(f"costage://{path}", mode)

    def read_ranges(self, path, ranges):
        starts, ends = [offset for offset, _ in ranges], [offset + length for offset, length in ranges]
        return self._create_file_system().cat_ranges([path] * len(ranges), starts, ends)

    def remove_file(self, path):
        self._create_file_system().rm_file(path)


INTERFACES = {"python": PythonInterface, "command": CommandInterface, "fsspec": FsspecInterface}
